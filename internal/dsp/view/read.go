// Package view reads a part of a stored signal as if it were a whole signal, so that
// methods, exports and plots need know nothing of --from, --duration and --band.
package view

import (
	"context"
	"math"
	"math/cmplx"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

// Reader fills dst with a box of a signal, in its plain coding.
type Reader = func(ctx context.Context, box signal.Box, dst []byte) error

// NewReader returns a reader of a view, given one of the stored signal. It is safe
// for concurrent use if that is.
func NewReader(v *recipe.View, stored Reader) Reader {
	t := newTables(v, 0)
	pool := sync.Pool{New: func() any { return &reader{view: v, tables: t, stored: stored, scratch: fft.Aligned[byte]} }}
	return func(ctx context.Context, box signal.Box, dst []byte) error {
		r := pool.Get().(*reader)
		defer pool.Put(r)
		return r.read(ctx, box, dst)
	}
}

// tables is what all readers of a narrowed view share.
type tables struct {
	forward, inverse *proof.Row
	bins             []bin
}

// bin says where a bin of the narrow band lies in each spectrum.
type bin struct {
	fromVec, fromLane, toVec, toLane int
	gain                             float64
}

func newTables(v *recipe.View, seed uint64) func() *tables {
	return sync.OnceValue(func() *tables {
		n := v.Narrowing
		t := &tables{forward: proof.NewRow(int(n.In), seed), inverse: proof.NewRow(int(n.Out), seed)}
		for k := -n.Out / 2; k < n.Out/2; k++ {
			b := bin{gain: n.Gain * recipe.NarrowWindow.At(float64(k)/float64(n.Out))}
			b.fromVec, b.fromLane = t.forward.Locate(int((n.Centre + k + n.In) % n.In))
			b.toVec, b.toLane = t.inverse.Locate(int((k + n.Out) % n.Out))
			t.bins = append(t.bins, b)
		}
		return t
	})
}

// reader reads a view on one goroutine. It narrows a band in blocks on a fixed grid,
// so a sample's bytes don't depend on the box that it is read in.
type reader struct {
	view    *recipe.View
	tables  func() *tables
	stored  Reader
	scratch func(bytes int) []byte

	raw          []byte
	wide, narrow []fft.Vec
	last         []block  // of each stream, since small reads often share one
	precise      *precise // made when it is first needed
}

type block struct {
	index   int64
	samples []complex64 // with both halos
}

// scratchBytes returns the memory that a reader of a narrowed view takes.
func scratchBytes(v *recipe.View) int64 {
	n := v.Narrowing
	return v.Stored.Coding.Plain().Bytes(n.In) + int64(fft.RowSize(int(n.In))+fft.RowSize(int(n.Out)))*fft.VecBytes + 8*n.Out*int64(v.Meta.Streams()) + preciseBytes(v)
}

func (r *reader) allocate() {
	n := r.view.Narrowing
	r.raw = r.scratch(int(r.view.Stored.Coding.Plain().Bytes(n.In)))
	r.wide = fft.Vecs(r.scratch(fft.RowSize(int(n.In)) * fft.VecBytes))
	r.narrow = fft.Vecs(r.scratch(fft.RowSize(int(n.Out)) * fft.VecBytes))
	for range r.view.Meta.Streams() {
		r.last = append(r.last, block{-1, signal.As[complex64](r.scratch(8 * int(n.Out)))})
	}
}

func (r *reader) read(ctx context.Context, box signal.Box, dst []byte) error {
	v, n := r.view, r.view.Narrowing
	if n == nil {
		return r.stored(ctx, v.Source(box), dst)
	}
	if r.raw == nil {
		r.allocate()
	}
	out := signal.As[complex64](dst)
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		b := &r.last[stream]
		for from, to := range box.Moved(0, v.First).Runs() {
			for from < to {
				if index := from / n.Hop(); index != b.index {
					if err := r.narrowBlock(ctx, stream, index, b.samples); err != nil {
						b.index = -1
						return err
					}
					b.index = index
				}
				copied := copy(out[:to-from], b.samples[n.Halo+from%n.Hop():n.Out-n.Halo])
				out, from = out[copied:], from+int64(copied)
			}
		}
	}
	return nil
}

func (r *reader) narrowBlock(ctx context.Context, stream int, index int64, dst []complex64) error {
	v, n, t := r.view, r.view.Narrowing, r.tables()
	coding := v.Stored.Coding.Plain()
	from, to := n.Block(index)
	box := signal.Box{Stream: v.Stream + stream, Streams: 1, From: from, To: to}.Clip(0, v.Stored.Samples)
	head, end := coding.Bytes(box.From-from), coding.Bytes(box.To-from)
	clear(r.raw[:head])
	clear(r.raw[end:])
	if err := r.stored(ctx, box, r.raw[head:end]); err != nil {
		return err
	}
	var energy float64
	var measure func(fft.Piece)
	if v.Stored.Coding.Wide() {
		measure = func(p fft.Piece) { energy += fft.Energy(p.Data) }
	}
	if err := t.forward.Forward(r.wide, r.raw, coding, measure); err != nil {
		return err
	}
	// The mixer's phase runs from the stored signal's first sample, not the block's.
	mixer := cmplx.Rect(1, -2*math.Pi*float64(from%n.In*n.Centre%n.In)/float64(n.In))
	clear(r.narrow)
	for _, b := range t.bins {
		src, dst := &r.wide[b.fromVec], &r.narrow[b.toVec]
		value := complex(b.gain*float64(src.Re[b.fromLane]), b.gain*float64(src.Im[b.fromLane])) * mixer
		dst.Re[b.toLane], dst.Im[b.toLane] = float32(real(value)), float32(imag(value))
	}
	if err := t.inverse.Inverse(dst, r.narrow, nil); err != nil || energy == 0 {
		return err
	}
	halo := coding.Bytes(n.Halo * n.In / n.Out)
	noise := zap.Quietest(signal.As[float32](dst[n.Halo:n.Out-n.Halo]), signal.As[float32](r.raw[halo:int64(len(r.raw))-halo]))
	if level := energy * n.Gain * n.Gain * float64(n.Out) / float64(2*n.In); level > zap.PrecisePower*noise {
		if r.precise == nil {
			r.precise = newPrecise(n)
		}
		r.precise.narrow(dst, r.raw, coding, t.bins, mixer)
	}
	return nil
}

// level returns the mean power of the stored samples that lie behind a box of one stream of a
// narrowed view, on the view's scale: what noise of that power would give its samples.
func (r *reader) level(ctx context.Context, box signal.Box) (float64, error) {
	const run = 2048 // real values that are summed together
	if r.raw == nil {
		r.allocate()
	}
	source, coding := r.view.Source(box), r.view.Stored.Coding.Plain()
	sums, each := make([]float64, 1), run/coding.Values()
	room := r.raw[:coding.Bytes(r.view.Narrowing.In/each*each)]
	for from := source.From; from < source.To; from += int64(len(room)) / coding.Bytes(1) {
		part := source.Clip(from, from+int64(len(room))/coding.Bytes(1))
		clear(room[coding.BoxBytes(part):])
		if err := r.stored(ctx, part, room[:coding.BoxBytes(part)]); err != nil {
			return 0, err
		}
		for values := range slices.Chunk(room, int(coding.Bytes(each))) {
			fft.AddEnergies(sums, values, coding, run)
		}
	}
	return sums[0] / float64(source.Len()) * 2 / float64(coding.Values()), nil
}
