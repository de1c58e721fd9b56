package zap

import (
	"context"
	"math"
	"math/cmplx"
	"slices"
	"sync"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	// A notch rings for haloBlocks on each side, and is applied by transforms of lengthBlocks.
	haloBlocks, lengthBlocks = 6, 128
	// readBytes bounds what is read for the filter at a time.
	readBytes = 2 << 20
)

// Read gives the cleaned input.
func (e env) Read(ctx context.Context, read flow.Read, dst []byte) error {
	m := e.marks
	if read.Input != 0 || !m.recipe.ZeroesBlanks() {
		return e.Env.Read(ctx, read, dst)
	}
	if err := e.readFiltered(ctx, read.Box, dst); err != nil {
		return err
	}
	blanks, err := m.blanks(ctx, read.Box)
	for _, g := range blanks {
		g.Clear(dst, read.Box, m.cleaned.Input.Coding.Plain().Bytes(1))
	}
	return err
}

func (e env) readFiltered(ctx context.Context, box signal.Box, dst []byte) error {
	m, f, source := e.marks, e.reader, e.Env
	if f.filter == nil {
		return source.Read(ctx, flow.Read{Box: box}, dst)
	}
	if m.recipe.FollowsPower() {
		source = detect.FollowingPower(source, f.input)
	}
	out, values := signal.As[float32](dst), f.coding.Values()
	most := (readBytes/f.coding.Bytes(1) - 2*f.halo) / f.hop() * f.hop()
	for from, end := range box.Runs() {
		for ; from < end; from += most {
			part := signal.Box{From: from, To: min(from+most, end)}
			streams := int(readBytes / f.coding.Bytes(part.Len()+2*f.halo))
			for part.Stream = box.Stream; part.Stream < box.Stream+box.Streams; part.Stream += streams {
				part.Streams = min(streams, box.Stream+box.Streams-part.Stream)
				notches, err := m.stopBands(ctx, part)
				if err != nil {
					return err
				}
				at := (int64(part.Stream-box.Stream)*box.Len() + box.Index(from)) * values
				if err := f.read(ctx, source, part, notches, out[at:], box.Len()*values); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// filter applies notches by overlap-save. It takes two real samples as one complex number.
type filter struct {
	input        signal.Meta
	coding       signal.Coding // of what is read
	pairs        signal.Coding // the same, as complex numbers
	silences     bool          // dropouts, unless a narrowed view already has
	wide         bool          // the stored samples are
	refuses      bool          // a carrier that leaks
	block        int64
	halo, length int64 // in recorded samples
	row          func() *proof.Row
	scale        func() []fft.Vec // 1/length for a piece
}

// reader is one task's filter.
type reader struct {
	*filter
	// Neighbouring cells mostly have the same stop bands.
	stops []recipe.Passband
	bins  []bin
	cuts  []complex64 // by bin
	// These are for refine.
	precise   *fourier.CmplxFFT
	numbers64 []complex128
	cuts64    []cut
}

func newFilter(r *recipe.Recipe, seed uint64) *filter {
	block, coding := r.Zap.Block, r.Input.Coding.Plain()
	f := &filter{input: r.Input, coding: coding, pairs: coding, block: block, halo: haloBlocks * block, length: lengthBlocks * block}
	stored, _ := r.Stored(r.Input.Range(0, 1))
	f.pairs.Complex, f.silences, f.wide, f.refuses = true, !r.Narrows(), stored.Coding.Wide(), r.RefusesDrowningCarriers()
	f.row = sync.OnceValue(func() *proof.Row { return proof.NewRow(f.numbers(), seed) })
	f.scale = sync.OnceValue(func() []fft.Vec {
		var v fft.Vec
		copy(v.Re[:], slices.Repeat([]float32{1 / float32(f.numbers())}, fft.Lanes))
		return fft.AlignedCopy(slices.Repeat([]fft.Vec{v}, fft.PieceVecs))
	})
	return f
}

// numbers returns the length of a transform in complex numbers.
func (f *filter) numbers() int { return int(f.length * f.coding.Values() / 2) }

func (f *filter) hop() int64 { return f.length - 2*f.halo }

func (f *filter) workBytes() int { return fft.RowSize(f.numbers())*fft.VecBytes + 2*8*f.numbers() }

// memory returns what a task holds while it reads.
func (f *filter) memory() int64 {
	if f == nil {
		return 0
	}
	const binBytes = 40
	return readBytes + int64(f.workBytes()) + binBytes*f.length + f.preciseBytes()
}

// charge adds the filter's costs to a stage that was described as reading float32s. It
// expects a notch in every cell of one channel.
func (f *filter) charge(s *flow.Stage) {
	if s.ReadBytes == 0 {
		return
	}
	numbers := float64(s.ReadBytes / 8)
	transforms := numbers / float64(f.hop()*f.coding.Values()/2) / float64(f.input.NChan)
	s.Seconds += 0.2e-9*numbers + 2.5*transforms*fft.Seconds(f.numbers())
	s.ReadBytes = s.ReadBytes / 32 * int64(f.input.Coding.Bits)
	s.Memory += f.memory()
}

// source returns the stored samples from which a box is made.
func (f *filter) source(box signal.Box) signal.Box {
	return signal.Box{Stream: box.Stream, Streams: box.Streams, From: max(0, box.From-f.halo), To: min(box.To+f.halo, f.input.Samples)}
}

// boxes returns those in which the cleaned input seems to be stored. They are the
// true ones, unless those are striped or so short that their halos would cost much.
func (f *filter) boxes(stored []signal.Box) (out []signal.Box) {
	in, length := f.input, 4*f.hop()
	if len(stored) == 0 || stored[0].Stride == 0 && stored[len(stored)/3].Len() >= min(2*f.hop(), in.Samples) {
		return stored
	}
	const usualSamples = 1 << 22
	streams := max(1, usualSamples/int(min(length, in.Samples))/in.NPol) * in.NPol
	for from := int64(0); from < in.Samples; from += length {
		for stream := 0; stream < in.Streams(); stream += streams {
			out = append(out, signal.Box{Stream: stream, Streams: min(streams, in.Streams()-stream), From: from, To: min(from+length, in.Samples)})
		}
	}
	return out
}

// read fills rows of out, which are some values apart, with a box that has these notches.
func (f *reader) read(ctx context.Context, env flow.Env, box signal.Box, notches []mark, out []float32, pitch int64) error {
	source, size, values := box, f.coding.Bytes(1), f.coding.Values()
	if len(notches) > 0 {
		source = f.source(box)
	}
	room := memory.Get(f.workBytes() + int(f.coding.BoxBytes(source)))
	defer room.Release()
	work, raw := room.Bytes[:f.workBytes()], room.Bytes[f.workBytes():]
	if err := env.Read(ctx, flow.Read{Box: source}, raw); err != nil {
		return err
	}
	if f.silences {
		if err := Silence(ctx, source, raw); err != nil {
			return err
		}
	}
	for i := range int64(box.Streams) {
		src, dst, done := raw[i*source.Len()*size:][:source.Len()*size], out[i*pitch:], box.From
		copyUpTo := func(to int64) {
			f.widen(dst[(done-box.From)*values:(to-box.From)*values], src[(done-source.From)*size:], work)
		}
		for rest := notches; len(rest) > 0; {
			n, same := rest[0], 1
			for same < len(rest) && rest[same].Channel == n.Channel && rest[same].From == n.From {
				same++
			}
			if n.Channel == (box.Stream+int(i))/f.input.NPol {
				copyUpTo(n.From)
				if err := f.apply(dst[(n.From-box.From)*values:(n.To-box.From)*values], src, (n.From-source.From)*size, rest[:same], work); err != nil {
					return err
				}
				done = n.To
			}
			rest = rest[same:]
		}
		copyUpTo(box.To)
	}
	return nil
}

// widen fills dst with the first values of src.
func (f *filter) widen(dst []float32, src, work []byte) {
	const each = 2 * fft.Lanes // values in a Vec
	for f.coding.Bits == 8 && len(dst) >= each {
		vecs := fft.Vecs(work)[:min(len(dst)/each, fft.PieceVecs)]
		fft.Load(vecs, src, f.pairs, fft.Lanes, fft.Lanes)
		fft.Store(signal.As[complex64](dst[:len(vecs)*each]), vecs, fft.Lanes, fft.Lanes)
		dst, src = dst[len(vecs)*each:], src[len(vecs)*each:]
	}
	f.coding.Decode(dst, src, 0)
}

// apply fills dst with filtered samples, from some byte of src on. Beyond its ends src is zero.
func (f *reader) apply(dst []float32, src []byte, at int64, notches []mark, work []byte) error {
	row, n := f.row(), f.numbers()
	y, padded, spectrum := signal.As[complex64](work[:8*n]), work[8*n:][:f.coding.Bytes(f.length)], fft.Vecs(work[16*n:])
	if !slices.EqualFunc(notches, f.stops, func(m mark, stop recipe.Passband) bool { return m.Stop == stop }) {
		f.stops, f.bins = f.stops[:0], f.bins[:0]
		for _, notch := range notches {
			f.stops, f.bins = append(f.stops, notch.Stop), f.appendBins(f.bins, notch.Stop)
		}
		f.cuts = slices.Grow(f.cuts[:0], len(f.bins))
	}
	bins, cuts := f.bins, f.cuts[:len(f.bins)]
	for at -= f.coding.Bytes(f.halo); len(dst) > 0; at += f.coding.Bytes(f.hop()) {
		x := src[max(at, 0):]
		if at < 0 || len(x) < len(padded) {
			clear(padded)
			copy(padded[max(-at, 0):], x)
			x = padded
		}
		var before, after, removed float64
		if err := row.Forward(spectrum, x, f.pairs, func(p fft.Piece) { before += fft.Energy(p.Data) }); err != nil {
			return err
		}
		for i, b := range bins {
			mirror := spectrum[b.mirror.vec].At(int(b.mirror.lane))
			cuts[i] = b.own*spectrum[b.vec].At(int(b.lane)) + b.other*complex(real(mirror), -imag(mirror))
		}
		for i, b := range bins {
			old := spectrum[b.vec].At(int(b.lane))
			spectrum[b.vec].Set(int(b.lane), old-cuts[i])
			removed += power(old) - power(old-cuts[i])
		}
		err := row.Inverse(y, spectrum, func(p fft.Piece) {
			after += fft.Energy(p.Data)
			p.Times(p.Data, f.scale())
		})
		if err != nil {
			return err
		}
		if !proof.Agree(complex(after+removed, 0), complex(before, 0), 4*before) {
			return proof.Failed("a spectrum's energy of %g was %g once its notches had taken %g", before, after, removed)
		}
		values := f.coding.Values()
		if f.wide {
			if err := f.refine(signal.As[float32](y), signal.As[float32](x), before/float64(2*n*n)); err != nil {
				return err
			}
		}
		dst = dst[copy(dst, signal.As[float32](y)[f.halo*values:(f.length-f.halo)*values]):]
	}
	return nil
}

func power(x complex64) float64 {
	return float64(real(x))*float64(real(x)) + float64(imag(x))*float64(imag(x))
}

type place struct{ vec, lane int32 }

// bin says what a notch takes from one bin Z[k] of a transform: own Z[k] + other conj(Z[-k]).
type bin struct {
	place
	mirror     place
	own, other complex64
}

// appendBins adds those that a stop band and its tapers touch.
func (f *filter) appendBins(bins []bin, stop recipe.Passband) []bin {
	n := f.numbers()
	locate := func(k int) place {
		vec, lane := f.row().Locate((k + n) % n)
		return place{int32(vec), int32(lane)}
	}
	f.eachBin(stop, func(k int, own, other complex128) {
		bins = append(bins, bin{locate(k), locate(-k), complex64(own), complex64(other)})
	})
	return bins
}

// eachBin gives visit each of those, with its number.
func (f *filter) eachBin(stop recipe.Passband, visit func(k int, own, other complex128)) {
	length, taper := float64(f.length), 1/float64(f.block)
	for k := int(math.Ceil(max(stop.Low-taper, -0.5) * length)); float64(k) < min(stop.High+taper, 0.5)*length; k++ {
		u := float64(k) / length
		own, other := complex(1-recipe.NotchGain(stop, taper, u), 0), complex(0, 0)
		if !f.coding.Complex {
			// Bin k of the real samples is (Z[k] (1 - iw) + conj(Z[-k]) (1 + iw)) / 2, and adds (1 + i/w) / 2 of itself to Z[k].
			w := cmplx.Rect(1, -2*math.Pi*u)
			own *= (1 + 1i/w) / 4
			own, other = own*(1-1i*w), own*(1+1i*w)
		}
		visit(k, own, other)
	}
}
