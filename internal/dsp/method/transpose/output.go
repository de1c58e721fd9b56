package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A sink takes one result's panel of each stream of the current unit, row by row.
// It ignores samples past the end of the result, and changes nothing.
type sink func(result int, panels [][]complex64) error

// output says where the panels of a step go.
type output struct {
	columns split
	// settledLater is set if the ledger will be shown the panels after they are stored.
	settledLater bool
	// join is not nil if they go to another exchange, to be made contiguous.
	join *cut
}

// newOutput returns an output that stores or detects these stripes.
func (p *program) newOutput(columns split) *output {
	p.stripes = columns
	return &output{columns: columns}
}

// addInverse appends the step that receives the results, and any that follows it.
// If polish is not nil, it turns each panel that is received into the result.
func (p *program) addInverse(x *exchange, polish func(t *task, panel []complex64)) {
	out, frame := p.newOutput(p.panels), frameOf(p.recipe)
	out.settledLater = polish == nil && !p.whole
	if !p.whole && (p.panels.total%frame != 0 || p.panels.width%frame != 0) {
		samples := 0
		for _, r := range p.recipe.Results {
			samples = max(samples, int(r.Samples))
		}
		out.join = &cut{split{x.series, x.series}, newSplit(samples, p.panels.parts(), frame), int64(samples), 8}
	}
	p.add("inverse", p.panels, func(t *task) func() error { return t.finishResults(x, out, polish) })
	if out.join != nil {
		joined := p.newOutput(out.join.columns)
		p.add("join", joined.columns, func(t *task) func() error { return t.joinResults(out, joined) })
	}
}

func (t *task) finishResults(x *exchange, out *output, polish func(*task, []complex64)) func() error {
	receive, put := t.receivePanels(x, t.width), t.deliver(out)
	panels := make([][]complex64, t.width)
	return func() (err error) {
		for result := range t.recipe.Results {
			for i := range panels {
				if panels[i], err = receive.get(result*t.width+i, i); err != nil {
					return err
				}
				if polish != nil {
					receive.settle(result*t.width+i, panels[i])
					polish(t, panels[i])
				}
			}
			if err := put(result, panels); err != nil {
				return err
			}
			for i := 0; i < len(panels) && polish == nil; i++ {
				receive.settle(result*t.width+i, panels[i])
			}
		}
		return nil
	}
}

// deliver declares a task's output.
func (t *task) deliver(out *output) sink {
	switch {
	case out.join != nil:
		return t.dealResults(out)
	case t.recipe.Results[0].Detection != nil:
		return t.detectResults(out.columns)
	}
	boxes := make([]signal.Box, len(t.recipe.Results))
	for i, r := range t.recipe.Results {
		boxes[i] = out.columns.stripe(t.part, r.Samples)
		t.bill.StoreBytes += r.Meta.Coding.Bytes(boxes[i].Len()) * int64(t.units*t.width)
	}
	if t.units > 1 {
		return t.storeGroup(boxes)
	}
	var parts []complex64 // room for real parts, if only they are stored
	if t.storesReal() {
		parts = t.numbers(int(boxes[0].Len()+1) / 2)
	}
	store := func(result int, box signal.Box, data []byte) error {
		if t.storesReal() {
			data = realParts(parts, signal.As[complex64](data))
		} else if out.settledLater {
			return t.env.Store(t.ctx, result, box, data)
		}
		return proof.Store(t.ctx, t.env, result, box, data)
	}
	return func(result int, panels [][]complex64) error {
		box := boxes[result]
		for i := 0; i < len(panels) && box.Len() > 0; i++ {
			box.Stream = t.stream(i)
			if err := store(result, box, signal.As[byte](panels[i][:box.Len()])); err != nil {
				return err
			}
		}
		return nil
	}
}

// storesReal reports whether only real parts are kept, of the job's one result.
func (t *task) storesReal() bool { return !t.recipe.Results[0].Meta.Coding.Complex }

// realParts packs the real parts of src into room, which may be src itself.
func realParts(room, src []complex64) []byte {
	parts := signal.As[float32](room)[:len(src)]
	for i, v := range src {
		parts[i] = real(v)
	}
	return signal.As[byte](parts)
}

// storeGroup saves up the whole streams of a group, to make one file a result.
func (t *task) storeGroup(boxes []signal.Box) sink {
	rows := make([][]complex64, len(boxes))
	for i := range boxes {
		boxes[i].Stream, boxes[i].Streams = t.stream(0), t.units*t.width
		rows[i] = t.numbers(boxes[i].Streams * int(boxes[i].Len()))
		t.spend(t.width*int(boxes[i].Len()), 8*copySeconds)
	}
	t.last = func() (flow.Proof, error) {
		for i, box := range boxes {
			data := signal.As[byte](rows[i])
			if t.storesReal() {
				data = realParts(rows[i], rows[i])
			}
			if err := proof.Store(t.ctx, t.env, i, box, data); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}
	return func(result int, panels [][]complex64) error {
		for i, panel := range panels {
			copy(nth(rows[result], t.stream(i)-boxes[result].Stream, int(boxes[result].Len())), panel)
		}
		return nil
	}
}

// joinBox returns what one task deals out to be joined. Its streams are the
// series of one unit.
func (o *output) joinBox(part int) signal.Box {
	box := o.columns.stripe(part, o.join.samples)
	box.Streams = o.join.streams.total
	return box
}

func (t *task) dealResults(out *output) sink {
	box := out.joinBox(t.part)
	tiles := t.keep(out.join.tiles(), 8*box.Streams*int(box.Len()), func() []int { return out.join.sizes(box) })
	t.spend(box.Streams*int(box.Len()), 8*copySeconds)
	return func(result int, panels [][]complex64) error {
		for i, panel := range panels {
			out.join.deal(tiles, box, result*t.width+i, signal.As[byte](panel))
		}
		return nil
	}
}

// joinResults is the fourth exchange: it makes a stretch of time from all the stripes.
func (t *task) joinResults(from, to *output) func() error {
	senders := from.columns.parts()
	need := flow.Need{Stage: t.id.Stage - 1, From: t.group * senders, To: (t.group + 1) * senders}
	collect := t.collect(from.join, 0, need, func(task int) signal.Box { return from.joinBox(task % senders) })
	_, samples := to.columns.span(t.part)
	panels, put := make([][]complex64, t.width), t.deliver(to)
	for i := range panels {
		panels[i] = t.numbers(samples)
	}
	return func() error {
		for result := range t.recipe.Results {
			for i, panel := range panels {
				if err := collect(signal.As[byte](panel), result*t.width+i); err != nil {
					return err
				}
			}
			if err := put(result, panels); err != nil {
				return err
			}
		}
		return nil
	}
}
