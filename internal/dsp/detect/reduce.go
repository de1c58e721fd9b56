package detect

import (
	"context"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// mostFetched bounds the tiles that are asked for at once. Listing them can take more memory than they do.
const mostFetched = 1 << 15

// layout lists the cells in one tile. After its seal, the tile has their
// values as float32, group by group.
type layout struct {
	result, reducer int
	groups          span
	spans           []span
}

func (d *Detector) layout(p Part, reducer int) layout {
	result, cells := d.region(reducer)
	if cells = cells.clip(d.cellsOf(result, p)); cells.cells() == 0 {
		return layout{}
	}
	return layout{result, reducer, cells.groups, d.touched(result, d.covered(result, p), cells.samples)}
}

// runs yields the group and samples of each run of cells, in the tile's order.
func (l layout) runs() iter.Seq2[int64, span] {
	return func(yield func(int64, span) bool) {
		for group := l.groups.from; group < l.groups.to; group++ {
			for _, s := range l.spans {
				if !yield(group, s) {
					return
				}
			}
		}
	}
}

func (l layout) bytes(width int) int {
	var samples int64
	for _, s := range l.spans {
		samples += s.len()
	}
	if samples == 0 {
		return 0
	}
	return proof.SealBytes + 4*width*int(samples*l.groups.len())
}

// Run does one task of the last stage.
func (d *Detector) Run(ctx context.Context, reducer int, env flow.Env) (flow.Proof, error) {
	result, cells := d.region(reducer)
	row := cells.samples.len() * int64(d.width)
	sums := zeros(env, cells.groups.len()*row)
	for _, need := range d.Needs(reducer) {
		for end := need.To; need.From < end; need.From = need.To {
			need.To = min(end, need.From+mostFetched)
			if err := d.addTiles(ctx, env, sums, need, reducer); err != nil {
				return nil, err
			}
		}
	}
	var t tally
	samples := int(cells.samples.len())
	box := cells.box(d.Products)
	values, perGroup := box.Streams*samples, 0
	if d.storesWeights() {
		perGroup = samples
	}
	out := signal.As[float32](env.Scratch(4 * (values + int(cells.groups.len())*perGroup)))
	for i := range int(cells.groups.len()) {
		group := sums[int64(i)*row:][:row]
		weigh(&t, d.form(), mark(d.seed, result, int(cells.groups.from)+i, -1), cells.samples.from, group)
		means(d.recipe.Results[result].Detection, out[i*d.Products*samples:], out[values+i*perGroup:][:perGroup], group, d.width, d.Group)
	}
	return t.encode(), store(ctx, env, d.recipe, result, box, out)
}

// store writes the rows of a box. In out they may be followed by those of its weights.
func store(ctx context.Context, env flow.Env, r *recipe.Recipe, result int, box signal.Box, out []float32) error {
	values := box.Streams * int(box.Len())
	if len(out) > values {
		products := r.Results[result].Detection.Products
		m := finished{span{int64(box.Stream / products), int64((box.Stream + box.Streams) / products)}, span{box.From, box.To}, out[:values], out[values:]}
		whole, first := r.Whole()
		if err := clearUntrusted(ctx, whole, first+result, m); err != nil {
			return err
		}
		stored, weights := lowered(r.Results[result].Meta.WeightsOf(box), out[values:])
		switch {
		case stored.Stream == box.Stream+box.Streams && stored.Len() == box.Len(): // one file holds both
			box.Streams, values = box.Streams+stored.Streams, len(out)
		case stored.Len() > 0:
			if err := proof.Store(ctx, env, result, stored, signal.As[byte](weights)); err != nil {
				return err
			}
		}
	}
	return proof.Store(ctx, env, result, box, signal.As[byte](out[:values]))
}

// addTiles fetches what some tasks kept for a reducer, and adds it to the sums of its region.
func (d *Detector) addTiles(ctx context.Context, env flow.Env, sums []float64, need flow.Need, reducer int) error {
	var parts []flow.Part
	for task := need.From; task < need.To; task++ {
		if tile, ok := d.tileFor(d.part(task), reducer); ok {
			parts = append(parts, flow.Part{Task: flow.Task{Stage: need.Stage, Index: task}, Tile: tile, Bytes: flow.Rest})
		}
	}
	if len(parts) == 0 {
		return nil
	}
	tiles, err := env.Fetch(ctx, parts)
	for i := 0; err == nil && i < len(tiles); i++ {
		err = d.addTile(sums, tiles[i], parts[i].Index, reducer)
	}
	return err
}

func (d *Detector) addTile(sums []float64, tile []byte, task, reducer int) error {
	l := d.layout(d.part(task), reducer)
	if want := l.bytes(d.width); len(tile) != want {
		return proof.Failed("the power sums of task %d are %d bytes, not %d", task, len(tile), want)
	}
	if len(tile) == 0 {
		return nil
	}
	data, err := proof.Open(tile, int(d.seed), d.stage, task, reducer)
	if err != nil {
		return err
	}
	_, cells := d.region(reducer)
	values, width := signal.As[float32](data), int64(d.width)
	for group, s := range l.runs() {
		at := (group-cells.groups.from)*cells.samples.len() + s.from - cells.samples.from
		addTo(sums[at*width:], values[:s.len()*width])
		values = values[s.len()*width:]
	}
	return nil
}

// addTo adds values to the first sums.
func addTo(sums []float64, values []float32) {
	sums = sums[:len(values)]
	for i, v := range values {
		sums[i] += float64(v)
	}
}

// means turns a row of cells into its output streams and, unless there is no room for them, its
// weights. A cell that is wider than its products ends with the sum of its weights.
// Each cell sums a group of channels. Its outputs are 0 if too little is valid.
func means(d *recipe.Detection, out, weights []float32, cells []float64, width, group int) {
	n, whole := len(cells)/width, float64(group) // a profile's weights count frames
	if d.Fold == nil {
		whole *= float64(d.Average)
	}
	sign := 1.0
	if d.Conjugate {
		sign = -1
	}
	scale, weight, least := 1/whole, 1.0, d.LeastWeight()*whole
	for i := range n {
		cell := cells[i*width:][:width]
		if width > d.Products {
			if sum := cell[width-1]; sum < least {
				scale, weight = 0, 0
			} else {
				scale, weight = 1/sum, sum/whole
			}
		}
		if len(weights) > 0 {
			weights[i] = float32(weight)
		}
		if out[i] = float32(cell[0] * scale); d.Products == 4 {
			out[n+i], out[2*n+i], out[3*n+i] = float32(cell[1]*scale), float32(cell[2]*scale), float32(sign*cell[3]*scale)
		}
	}
}
