package blocks

import (
	"cmp"
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

func scratch(env flow.Env, samples int) []complex64 {
	return signal.As[complex64](env.Scratch(8 * samples))
}

func spectrum(env flow.Env, r *proof.Row) []fft.Vec {
	return fft.Vecs(env.Scratch(r.Size() * fft.VecBytes))
}

// response sets a piece to the same piece of a spectrum, filtered.
type response func(piece fft.Piece, from []fft.Vec)

// blockTask is one running task of the block stage.
type blockTask struct {
	*program
	part part
	env  flow.Env

	boxes  []signal.Box // of the input
	rows   [][]byte     // for each box
	padded []byte       // a block that is not all in one box

	series      [][]byte    // this task's part of each result's edge series
	blockSeries []complex64 // one block's part of that
	sliverBins  []complex64 // and its transform
	sliverWork  []fft.Vec

	work     []fft.Vec
	kept     [][]fft.Vec         // the block's spectrum for each polarisation, if there are several results
	tables   []chirpTable        // for each result, if they are tabulated
	filtered [2][]complex64      // a block, for each polarisation
	voltages [][]complex64       // to store, for each result; nil if direct or detected
	power    *detect.Accumulator // nil unless detected
}

// chirpTable holds the chirp that was last used.
type chirpTable struct {
	channel  int
	spectrum []fft.Vec
}

func (p *program) runBlocks(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	t := &blockTask{program: p, part: p.part(task.Index), env: env}
	if err := t.gather(ctx, task); err != nil {
		return nil, err
	}
	t.work = spectrum(env, p.blockRow())
	for range p.spectra() - 1 {
		t.kept = append(t.kept, spectrum(env, p.blockRow()))
	}
	for pol := range p.together() {
		t.filtered[pol] = scratch(env, int(p.block))
	}
	for p.tabulated() && len(t.tables) < len(p.Results) {
		t.tables = append(t.tables, chirpTable{-1, spectrum(env, p.blockRow())})
	}
	if p.detected() {
		t.power = p.detector.Begin(task.Index, env)
	} else if !p.direct() {
		for _, box := range t.part.Boxes {
			t.voltages = append(t.voltages, scratch(env, box.Streams*int(box.Len())))
		}
	}

	for stream := t.part.stream; stream < t.part.stream+t.part.streams; stream += p.together() {
		from, to := t.times(stream / p.Input.NPol)
		for at := from; at < to; at += p.advance {
			if err := t.runBlock(ctx, stream, at); err != nil {
				return nil, err
			}
		}
	}

	if p.detected() {
		return t.power.Finish(ctx)
	}
	for r, voltages := range t.voltages {
		if len(voltages) > 0 {
			if err := proof.Store(ctx, env, r, t.part.Boxes[r], signal.As[byte](voltages)); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// gather gets the task's samples and its part of the edge series.
func (t *blockTask) gather(ctx context.Context, task flow.Task) error {
	t.boxes = t.inputBoxes(t.part)
	for _, box := range t.boxes {
		rows := t.env.Scratch(box.Streams * int(box.Len()*t.sampleBytes))
		if err := t.env.Read(ctx, flow.Read{Box: box}, rows); err != nil {
			return err
		}
		t.rows = append(t.rows, rows)
	}
	if t.whole() {
		return nil
	}
	t.blockSeries, t.sliverBins = scratch(t.env, int(t.block/t.factor)), scratch(t.env, int(t.block/t.factor))
	t.sliverWork = spectrum(t.env, t.blockSliverRow())
	need := t.Needs(task)[0]
	tiles, err := flow.FetchTiles(ctx, t.env, need)
	if err != nil {
		return err
	}
	t.series = make([][]byte, len(tiles))
	for r, tile := range tiles {
		if t.series[r], err = proof.Open(tile, edgeStage, need.From+r, task.Index); err != nil {
			return err
		}
	}
	return nil
}

// times returns those at which the task needs a channel's filtered samples, from
// the start of a block's exact output on.
func (t *blockTask) times(channel int) (from, to int64) {
	if t.whole() {
		return 0, t.Length
	}
	from, to = math.MaxInt64, math.MinInt64
	for r, box := range t.part.Boxes {
		if origin := t.origin(t.part.group, r, channel); box.Len() > 0 {
			from, to = min(from, origin+box.From), max(to, origin+box.To-t.frame+1)
		}
	}
	return floorTo(from, t.align()), to
}

// runBlock makes the frames that start in the advance samples from a time on, for
// the polarisations that go together with a stream.
func (t *blockTask) runBlock(ctx context.Context, stream int, at int64) error {
	channel, start, fresh := stream/t.Input.NPol, at-t.lead, true
	for r, box := range t.part.Boxes {
		if err := ctx.Err(); err != nil {
			return err
		}
		origin := t.origin(t.part.group, r, channel)
		first := floorTo(at-origin+t.frame-1, t.frame)
		made := box.Clip(first, floorTo(at+t.advance-origin+t.frame-1, t.frame))
		if made.Len() == 0 {
			continue
		}
		var y [2][]complex64
		for pol := range t.together() {
			if err := t.filter(stream, pol, r, start, fresh); err != nil {
				return err
			}
			y[pol] = t.filtered[pol][made.From+origin-start:][:made.Len()]
		}
		fresh = false
		switch {
		case t.detected():
			t.power.Add(r, channel, made.From, y[0], y[1])
		case t.direct():
			if err := proof.Store(ctx, t.env, r, made, signal.As[byte](y[0])); err != nil {
				return err
			}
		default:
			copy(t.voltages[r][int64(stream-box.Stream)*box.Len()+made.From-box.From:], y[0])
		}
	}
	return nil
}

// filter makes one result's block of one polarisation. Results share the forward
// transform, which is done when the block is fresh.
func (t *blockTask) filter(stream, pol, result int, start int64, fresh bool) error {
	row, coding := t.blockRow(), t.Input.Coding.Plain()
	chirp, product := t.chirp((stream+pol)/t.Input.NPol, result, start)
	h, err := t.response(chirp, stream+pol, result, start)
	if err != nil {
		return err
	}
	if t.kept == nil {
		err := row.Filter(t.filtered[pol], t.samples(stream+pol, start), coding, t.work, func(piece fft.Piece) { h(piece, piece.Data) })
		return cmp.Or(err, product.Err())
	}
	if fresh {
		if err := row.Forward(t.kept[pol], t.samples(stream+pol, start), coding, nil); err != nil {
			return err
		}
	}
	err = row.Build(t.filtered[pol], t.work, func(piece fft.Piece) { h(piece, piece.Of(t.kept[pol])) })
	return cmp.Or(err, product.Err())
}

// samples returns a block of a stream from a time on. Where the task has not read
// it, it is zero: those times are padding, or too late to matter.
func (t *blockTask) samples(stream int, start int64) []byte {
	size := t.sampleBytes
	start -= floorTo(start, t.Length)
	row := func(i int) []byte { return t.rows[i][int64(stream-t.part.stream)*t.boxes[i].Len()*size:] }
	for i, box := range t.boxes {
		if box.From <= start && start+t.block <= box.To {
			return row(i)[(start-box.From)*size:][:t.block*size]
		}
	}
	if t.padded == nil {
		t.padded = t.env.Scratch(int(t.block * size))
	}
	clear(t.padded)
	for ; start+t.block > 0; start -= t.Length {
		for i, box := range t.boxes {
			if part := box.Clip(start, start+t.block); part.Len() > 0 {
				copy(t.padded[(part.From-start)*size:], row(i)[(part.From-box.From)*size:][:part.Len()*size])
			}
		}
	}
	return t.padded
}

// chirp returns a channel's chirp for the block that starts at a time, and the check of its product.
func (t *blockTask) chirp(channel, result int, start int64) (response, *proof.Product) {
	own := t.Results[result].Chirps[channel]
	if !t.whole() {
		own.Shift = 0
	}
	chirp := unshifted(own, t.block)
	chirp.Shift = own.Shift
	bin := proof.Rand(t.Seed, channel, result, int(start)).Int64N(t.block)
	product := t.blockRow().NewProduct(int(bin), own.At(bin, t.block)/complex(float64(t.block), 0))
	if t.tables == nil {
		return func(piece fft.Piece, from []fft.Vec) {
			product.Do(piece, from, func() { piece.Chirp(from, chirp) })
		}, product
	}
	table := &t.tables[result]
	stale := table.channel != channel
	table.channel = channel
	return func(piece fft.Piece, from []fft.Vec) {
		if stale {
			piece.Tabulate(table.spectrum, chirp)
		}
		product.Do(piece, from, func() { piece.Times(from, piece.Of(table.spectrum)) })
	}, product
}

// response returns the filter for a block that starts at a time. It is good until
// the next call.
func (t *blockTask) response(chirp response, stream, result int, start int64) (response, error) {
	if t.whole() {
		return chirp, nil
	}
	bins, tapers := t.sliverBins, t.blockTapers()
	clear(t.blockSeries[copy(t.blockSeries, t.seriesRow(t.series[result], t.part, stream)[(start-t.part.from)/t.factor:]):])
	err := t.blockSliverRow().Forward(t.sliverWork, signal.As[byte](t.blockSeries), signal.Complex64, func(piece fft.Piece) { piece.Store(bins) })
	first := (int(t.block) - len(bins)) / 2
	return func(piece fft.Piece, from []fft.Vec) {
		chirp(piece, from)
		piece.Each(first, first+len(bins), func(bin int, v *fft.Vec, lane int) {
			x, taper := bins[bin-first], tapers[bin-first]
			v.Re[lane] = v.Re[lane]*taper.own + real(x)*taper.series
			v.Im[lane] = v.Im[lane]*taper.own + imag(x)*taper.series
		})
	}, err
}
