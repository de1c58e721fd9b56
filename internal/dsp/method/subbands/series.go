package subbands

import (
	"context"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

const (
	batch = bank.Batch
	// windowFrames is the length of the bank's window.
	windowFrames = 20

	// A granule is the frames of a series that are checked, sealed and fetched together.
	granule      = 4 * batch
	granuleVecs  = granule / fft.Lanes
	granuleBytes = proof.SealBytes + granule/batch*bank.PackedBytes
)

// A source has the series of one stream.
type source interface {
	// frames returns n frames of a series from one on, both multiples of fft.Lanes. They are
	// copied to room, which has space for two granules more, and are followed by the rest of it.
	frames(room []fft.Vec, series int, from, n int64) ([]fft.Vec, error)
}

// splitter splits a task's input, and checks each granule.
type splitter struct {
	*bank.Splitter
	in    *input
	check bankCheck[[]byte]
}

func (p *program) newSplitter(ctx context.Context, env flow.Env, w window) (*splitter, error) {
	in, err := p.read(ctx, env, w)
	t := p.tables()
	s := &splitter{t.bank.NewSplitter(p.coding, env.Scratch(t.bank.SplitterBytes())), in, unchecked[[]byte]{}}
	if p.checksSplits(ctx) {
		s.check = new(t.split)
	}
	return s, err
}

// samples returns what the batch at a frame is made from, and enters them in the check.
func (s *splitter) samples(stream int, frame int64) []byte {
	samples := s.in.samples(stream, frame*int64(s.Step), int64(s.Reach()))
	s.check.Samples(samples)
	return samples
}

// seriesBytes returns the distance between the series in a split task's tile. An odd number
// of cache lines puts them in different sets of the caches.
func (c *cut) seriesBytes() int {
	const line = 64
	return (fft.CeilDiv(int(c.splitFrames/granule)*granuleBytes, line) | 1) * line
}

// runSplit keeps one tile for each polarisation. It holds each series in turn, packed.
func (p *program) runSplit(ctx context.Context, task int, env flow.Env) error {
	w := p.splitWindow(task)
	s, err := p.newSplitter(ctx, env, w)
	if err != nil {
		return err
	}
	sizes := make([]int, w.streams)
	for pol := range sizes {
		sizes[pol] = p.series() * p.seriesBytes()
	}
	packed := make([][]byte, p.series())
	check, checks := s.check.(*proof.Split)
	for pol, tile := range env.Keep(sizes) {
		for page := range slices.Chunk(tile, 4<<10) {
			page[0] = 0 // a new page that Fetch read first would fault again when it was written
		}
		for i := range int(p.splitFrames / granule) {
			frame := w.from/p.step + int64(i)*granule
			sealed := func(series int) []byte { return tile[series*p.seriesBytes()+i*granuleBytes:][:granuleBytes] }
			for series := range packed {
				packed[series] = sealed(series)[proof.SealBytes:]
				bank.Fetch(unsafe.Pointer(&sealed(series)[0]), granuleBytes)
			}
			for b := range granule / batch {
				s.SplitPacked(packed, b, s.samples(w.stream+pol, frame+int64(b)*batch))
			}
			for series := range packed {
				proof.Seal(sealed(series), splitStage, w.stream+pol, series, int(frame))
				if checks {
					check.Packed(series, packed[series])
				}
			}
			if err := s.check.Settle(); err != nil {
				return err
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetched is a source whose series were kept by split tasks.
type fetched struct {
	checks bool // the seals. Otherwise damage shows when the result is compared with a twin's.
	stream int
	runs   [][]stretch // by series
	// The splits have the frames from first to end. Any others are of padding, and are zero.
	first, end int64
}

// stretch is some consecutive granules of a series.
type stretch struct {
	from, frames int64
	sealed       []byte
}

// ask adds the parts that hold the frames of a sub-band, from which a task makes so many. Their bytes must then be given to take.
// The granules at each end are parts of their own, if the task beside this one needs them too.
func (f *fetched) ask(c *cut, parts []flow.Part, g *group, sub subband, made int64, before, after bool) []flow.Part {
	shared := func(first int64) (from, to int64) {
		return floorTo(first, granule), ceilTo(first+ceilTo(sub.overlap, fft.Lanes), granule)
	}
	start, body := shared(sub.first)
	tail, end := shared(sub.first + ceilTo(made, fft.Lanes))
	apart := body <= tail
	if !before || !apart {
		body = start
	}
	if !after || !apart {
		tail = end
	}
	for i, bounds := range [...][2]int64{{start, body}, {body, tail}, {tail, end}} {
		for from, to := max(bounds[0], f.first), min(bounds[1], f.end); from < to; {
			task, at := (from-f.first)/c.splitFrames, (from-f.first)%c.splitFrames
			n := min(to-from, c.splitFrames-at)
			parts = append(parts, flow.Part{
				Task: flow.Task{Stage: splitStage, Index: g.channel*c.splits + int(task)}, Tile: f.stream % c.Input.NPol,
				Offset: sub.series*c.seriesBytes() + int(at/granule)*granuleBytes, Bytes: int(n/granule) * granuleBytes, Shared: i != 1,
			})
			f.runs[sub.series], from = append(f.runs[sub.series], stretch{from: from, frames: n}), from+n
		}
	}
	return parts
}

// take takes the bytes of the parts that were asked for, in order of series, and returns the rest.
func (f *fetched) take(data [][]byte) [][]byte {
	for _, runs := range f.runs {
		for i := range runs {
			runs[i].sealed, data = data[0], data[1:]
		}
	}
	return data
}

func (f *fetched) frames(room []fft.Vec, series int, from, n int64) ([]fft.Vec, error) {
	first := floorTo(from, granule)
	if from < f.first || from+n > f.end {
		clear(room[:(ceilTo(from+n, granule)-first)/fft.Lanes])
	}
	for _, r := range f.runs[series] {
		at, end := max(first, r.from), min(ceilTo(from+n, granule), r.from+r.frames)
		if at >= end {
			continue
		}
		sealed := r.sealed[(at-r.from)/granule*granuleBytes : (end-r.from)/granule*granuleBytes]
		bank.Fetch(unsafe.Pointer(&sealed[0]), len(sealed))
		for ; at < end; at, sealed = at+granule, sealed[granuleBytes:] {
			if f.checks {
				if _, err := proof.Open(sealed[:granuleBytes], splitStage, f.stream, series, int(at)); err != nil {
					return nil, err
				}
			}
			fft.UnpackRun(room[(at-first)/fft.Lanes:][:granuleVecs], sealed[proof.SealBytes:])
		}
	}
	return room[(from-first)/fft.Lanes:], nil
}

// ring is a source that splits the task's own input as it is needed, and holds the latest frames.
type ring struct {
	*splitter
	series       [][]fft.Vec
	length       int64 // of each series
	stream       int
	origin, next int64 // the first frame that was split, and the first that has not been
}

// ringFrames returns how many frames a round can need, over all series and results.
func (c *cut) ringFrames() int64 {
	return ceilTo(c.hop+(c.head+c.tail+c.drift+2*c.halo())/c.step+3*batch+fft.Lanes, batch)
}

// ringVecs returns the distance between a ring's series.
func (c *cut) ringVecs() int { return int(c.ringFrames()/batch|1) * bank.BatchVecs }

func (c *cut) newRing(s *splitter, env flow.Env) *ring {
	return &ring{splitter: s, series: scratchRows(env, c.series(), c.ringVecs()), length: c.ringFrames()}
}

// begin starts on a stream, of which no frame before one will be needed.
func (r *ring) begin(stream int, frame int64) { r.stream, r.origin, r.next = stream, frame, frame }

// splitUntil makes all the frames before one.
func (r *ring) splitUntil(end int64) error {
	for r.next < end {
		at := (r.next - r.origin) % r.length
		n := min(granule, r.length-at, ceilTo(end-r.next, batch))
		for i := int64(0); i < n; i += batch {
			r.Split(r.series, int(at+i), r.samples(r.stream, r.next+i))
		}
		for s, series := range r.series {
			r.check.Series(s, series[at/fft.Lanes:][:n/fft.Lanes])
		}
		if err := r.check.Settle(); err != nil {
			return err
		}
		r.next += n
	}
	return nil
}

func (r *ring) frames(room []fft.Vec, series int, from, n int64) ([]fft.Vec, error) {
	if err := r.splitUntil(from + n); err != nil {
		return nil, err
	}
	if from < max(r.origin, r.next-r.length) {
		panic("subbands: frames have left the ring")
	}
	all, dst := r.series[series][:r.length/fft.Lanes], room[:n/fft.Lanes]
	copy(dst[copy(dst, all[(from-r.origin)%r.length/fft.Lanes:]):], all)
	return room, nil
}

// scratchRows returns some rows of working space, which lie end to end.
func scratchRows(env flow.Env, n, vecs int) [][]fft.Vec {
	all, rows := scratchVecs(env, n*vecs), make([][]fft.Vec, n)
	for i := range rows {
		rows[i] = all[i*vecs:][:vecs]
	}
	return rows
}
