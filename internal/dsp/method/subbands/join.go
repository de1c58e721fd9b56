package subbands

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// joinTask is one running task of the join stage.
type joinTask struct {
	*program
	part part
	out  *output

	plans   [][]subband // by result, for the channel in hand
	edges   [][][]byte  // by result and stream: the sealed runs of the edge series
	fetched []*fetched  // by polarisation, if there is a split stage
	rings   []*ring     // or else for each polarisation that goes together

	joiner   *bank.Joiner
	checks   bool // or else its twin does
	check    bankCheck[[]complex64]
	filtered [][]fft.Vec // by series: a batch of history, and then a round's frames
	room     []fft.Vec   // a block, before it is filtered
	extra    []fft.Vec   // a term of series 0
	edge     []complex64 // a round's part of the edge series
	samples  []complex64 // a batch, once it is joined
}

// filteredVecs returns the distance between the filtered series, an odd number of batches.
func (c *cut) filteredVecs() int { return int(c.block/batch|1) * bank.BatchVecs }

// edgeRoom returns how many samples of the edge series a round can need.
func (c *cut) edgeRoom() int64 { return (c.hop+batch)*c.step/c.factor + fft.Taps + 2*edgeRun + 1 }

func (p *program) runJoin(ctx context.Context, part part, env flow.Env, out *output) error {
	if part.from == part.to {
		return nil
	}
	t := &joinTask{program: p, part: part, out: out, checks: !flow.TwinChecks(ctx), plans: make([][]subband, len(p.Results)), edges: make([][][]byte, len(p.Results))}
	if err := t.gather(ctx, env); err != nil {
		return err
	}
	// Working space is taken only now, so that tasks which are still fetching hold none.
	b, edgeVecs := p.tables().bank, int(p.edgeBlock()/fft.Lanes)
	t.joiner, t.check = b.NewJoiner(env.Scratch(b.JoinerBytes())), unchecked[[]complex64]{}
	if t.checks {
		t.check = new(p.tables().join)
	}
	t.filtered, t.room = scratchRows(env, p.series(), p.filteredVecs()), scratchVecs(env, edgeVecs+2*granuleVecs)
	t.extra, t.edge, t.samples = scratchVecs(env, edgeVecs), scratch(env, p.edgeRoom()), scratch(env, batch*p.step)
	for stream := part.stream; stream < part.stream+part.streams; stream += p.together() {
		first := t.plan(stream / p.Input.NPol)
		for pol, ring := range t.rings {
			ring.begin(stream+pol, first)
		}
		for round := range p.rounds {
			for r, box := range part.All() {
				from := part.starts[r-part.Result] + round*p.hop*p.step
				box = box.Clip(from, from+p.hop*p.step)
				for pol := 0; pol < p.together() && box.Len() > 0; pol++ {
					if err := t.runRound(ctx, r, stream+pol, box); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// plan makes a channel's plans, and returns the first frame that any needs.
func (t *joinTask) plan(channel int) (first int64) {
	first = math.MaxInt64
	for r, box := range t.part.All() {
		if box.Len() == 0 {
			continue
		}
		if t.plans[r] == nil {
			t.plans[r] = make([]subband, t.series()+1)
		}
		t.subbands(t.plans[r], t.part.group, t.Results[r].Chirps.At(channel), t.origin(t.part.group, r, channel)+box.From)
		for i := range t.plans[r] {
			first = min(first, t.plans[r][i].first)
		}
	}
	return first
}

// gather gets the task's parts of the edge series, and either its series or its samples.
func (t *joinTask) gather(ctx context.Context, env flow.Env) error {
	var parts []flow.Part
	for r, box := range t.part.All() {
		from, to := t.fetchedRuns(box)
		for i := 0; i < box.Streams && box.Len() > 0; i++ {
			parts = append(parts, flow.Part{
				Task: flow.Task{Stage: edgeStage, Index: t.part.band*len(t.Results) + r}, Tile: box.Stream + i - t.bandStreams(t.part.band).Stream,
				Offset: from * edgeRunBytes, Bytes: (to - from) * edgeRunBytes,
			})
		}
	}
	if t.exchanged() {
		parts = t.askForSeries(parts)
	}
	data, err := env.Fetch(ctx, parts)
	if err != nil {
		return err
	}
	for r, box := range t.part.All() {
		if box.Len() > 0 {
			t.edges[r], data = data[:box.Streams], data[box.Streams:]
			if err := t.checkEdges(r, box); err != nil {
				return err
			}
		}
	}
	for _, f := range t.fetched {
		data = f.take(data)
	}
	if t.exchanged() {
		return nil
	}
	s, err := t.newSplitter(ctx, env, t.partWindow(t.part))
	for range t.together() {
		t.rings = append(t.rings, t.newRing(s, env))
	}
	return err
}

// checkEdges opens the seal of every run that was fetched for a box. The node keeps them for other tasks, so damage is best found at once.
func (t *joinTask) checkEdges(result int, box signal.Box) error {
	first, end := t.fetchedRuns(box)
	for i, runs := range t.edges[result] {
		for run := first; run < end; run++ {
			if _, err := proof.Open(runs[(run-first)*edgeRunBytes:][:edgeRunBytes], edgeStage, result, box.Stream+i, run); err != nil {
				return err
			}
		}
	}
	return nil
}

// askForSeries adds the parts of the splits that the task's one result needs.
func (t *joinTask) askForSeries(parts []flow.Part) []flow.Part {
	t.plan(t.part.channel)
	for r, plan := range t.plans {
		for pol := 0; pol < t.part.streams && plan != nil; pol++ {
			f := &fetched{checks: t.checks, stream: t.part.stream + pol, runs: make([][]stretch, t.series()), first: t.splitOrigin(t.part.group)}
			f.end = f.first + int64(t.splits)*t.splitFrames
			ask := func(sub subband) {
				box := t.part.Box(r)
				parts = f.ask(t.cut, parts, t.part.group, sub, fft.CeilDiv(box.Len(), t.step), box.From > 0, box.To < t.Results[r].Samples)
			}
			ask(plan[t.series()])
			for _, sub := range plan[:t.series()] {
				ask(sub)
			}
			t.fetched = append(t.fetched, f)
		}
	}
	return parts
}

// framesFor returns how many frames of a series it takes to make the samples of a box.
func (c *cut) framesFor(sub subband, box signal.Box) int64 {
	return ceilTo(fft.CeilDiv(box.Len(), c.step)+sub.overlap, fft.Lanes)
}

// runRound makes a box of one stream of a result.
func (t *joinTask) runRound(ctx context.Context, result, stream int, box signal.Box) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var from source
	if pol := stream % t.Input.NPol; t.exchanged() {
		from = t.fetched[pol]
	} else {
		from = t.rings[pol%t.together()]
	}
	batches := int(fft.CeilDiv(box.Len(), batch*t.step))
	vecs, done := (1+batches)*bank.BatchVecs, (box.From-t.part.Box(result).From)/t.step

	// Series 0 is the sum of the edge series and two halves.
	if err := t.interpolateEdge(t.filtered[0][:vecs], result, stream, box); err != nil {
		return err
	}
	t.check.Series(0, t.filtered[0][:vecs])
	for s, sub := range byFilter(t.plans[result]) {
		n, dst := t.framesFor(sub, box), t.filtered[sub.series]
		block, err := from.frames(t.room, sub.series, sub.first+done, n)
		if err != nil {
			return err
		}
		block = block[:sub.filter.Vecs()]
		clear(block[n/fft.Lanes:])
		if sub.series == 0 {
			if dst = t.extra; t.recorded == 2 {
				takeReal(block, s > 0)
			}
		}
		if !t.checks {
			sub.filter.DechirpUnchecked(dst, block, block, sub.phase)
		} else if err := sub.filter.Dechirp(dst, block, block, sub.phase); err != nil {
			return err
		}
		if t.check.Series(sub.series, dst[:vecs]); sub.series == 0 {
			addVecs(t.filtered[0], dst[:vecs])
		}
	}
	return t.join(result, stream, box)
}

// interpolateEdge fills dst with the edge series' part of a round, from its batch of history on.
func (t *joinTask) interpolateEdge(dst []fft.Vec, result, stream int, box signal.Box) error {
	first, _ := t.fetchedRuns(t.part.Box(result))
	from, to := t.edgeRuns(box)
	runs := t.edges[result][stream-t.part.stream][(from-first)*edgeRunBytes : (to-first)*edgeRunBytes]
	return proof.Repeat(func() ([]byte, error) {
		err := openEdge(t.edge, runs, result, stream, from)
		t.tables().interpolator.interpolate(dst, t.edge, int((box.From+t.edgeLead()-int64(from)*edgeRun*t.factor)/t.step)-batch)
		return fft.Bytes(dst), err
	})
}

// join adds up the filtered series, and hands on each batch of samples while it is in cache.
func (t *joinTask) join(result, stream int, box signal.Box) error {
	t.joiner.Join(nil, t.filtered, 0)
	for at, frame := box.From, batch; at < box.To; at, frame = at+int64(len(t.samples)), frame+batch {
		t.joiner.Join(t.samples, t.filtered, frame)
		made := t.samples[:min(box.To-at, int64(len(t.samples)))]
		if err := t.out.add(result, stream/t.Input.NPol, stream%t.Input.NPol, at, made); err != nil {
			return err
		}
		t.check.Samples(t.samples) // only now, so as to cover their wait
	}
	return t.check.Settle()
}

// takeReal leaves one of the two real series that series 0 of real samples holds.
func takeReal(series []fft.Vec, top bool) {
	for i := range series {
		if top {
			series[i].Re = series[i].Im
		}
		clear(series[i].Im[:])
	}
}

func addVecs(sums, terms []fft.Vec) {
	for i := range terms {
		for lane := range fft.Lanes {
			sums[i].Re[lane] += terms[i].Re[lane]
			sums[i].Im[lane] += terms[i].Im[lane]
		}
	}
}
