package view

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// derotated runs, on a stored signal, a program that was built for the output of its Derotation.
type derotated struct {
	flow.Program
	*recipe.Derotation
	row   func() *proof.Row
	taper func() []float32 // by distance from the middle tap, with the scale of both inverse transforms
}

// Derotated is to a Derotation what Program is to a view.
func Derotated(d *recipe.Derotation, shape flow.Shape, build func(flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if d == nil {
		return build(shape)
	}
	p := derotated{Derotation: d, row: sync.OnceValue(func() *proof.Row { return proof.NewRow(int(d.Block), shape.Seed) })}
	p.taper = sync.OnceValue(func() []float32 {
		taper := make([]float32, d.Block/2+1)
		for i := range d.Halo() {
			taper[i] = float32(d.Taper(i) / float64(d.Block*d.Block))
		}
		return taper
	})
	if len(shape.Stored) > 0 && slices.ContainsFunc(shape.Stored[0], isStripe) {
		shape.Stored = slices.Clone(shape.Stored) // each stripe would filter every block again
		shape.Stored[0] = onGrid(d.Meta, d.Hop(), d.Block, d.Meta.Streams())
	}
	if shape.TaskMemory > 0 {
		if shape.TaskMemory -= p.scratchBytes(); shape.TaskMemory <= 0 {
			return nil, errs.Invalid.Errorf("so large an --rm or --feed-delay takes %d MiB, which is more than a task may have: give the nodes more memory", p.scratchBytes()>>20+1)
		}
	}
	var err error
	if p.Program, err = build(shape); err != nil {
		return nil, err
	}
	return p, nil
}

func isStripe(b signal.Box) bool { return b.Stride != 0 }

// onGrid cuts a signal into boxes of whole blocks, which have at most so many streams.
func onGrid(m signal.Meta, hop, block int64, streams int) (boxes []signal.Box) {
	streams = min(streams, m.Streams())
	for from, each := int64(0), hop*max(1, narrowPiece/block/int64(streams)); from < m.Samples; from += each {
		for stream := 0; stream < m.Streams(); stream += streams {
			boxes = append(boxes, signal.Box{Stream: stream, Streams: min(streams, m.Streams()-stream), From: from, To: min(from+each, m.Samples)})
		}
	}
	return boxes
}

func (p derotated) spectrumBytes() int { return fft.RowSize(int(p.Block)) * fft.VecBytes }

// readSamples returns the most of each stream that is read at a time.
func (p derotated) readSamples() int64 { return max(p.Block, 1<<16) }

// scratchBytes returns the memory of a derotator.
func (p derotated) scratchBytes() int64 {
	return 7*int64(p.spectrumBytes()) + 2*p.Stored.Coding.Plain().Bytes(p.readSamples()) + 2*8*p.Block
}

func (p derotated) Stages() []flow.Stage {
	const secondsPerBin = 2e-9 // of one polarisation, for the matrix and the copies
	stages := slices.Clone(p.Program.Stages())
	for i := range stages {
		if s := &stages[i]; s.ReadBytes > 0 {
			blocks := s.ReadBytes/p.Meta.Coding.Bytes(p.Hop()) + int64(s.Tasks)
			s.ReadBytes = blocks * p.Stored.Coding.Bytes(p.Hop())
			s.Seconds += float64(blocks) * (2*fft.Seconds(int(p.Block)) + secondsPerBin*float64(p.Block))
			s.Memory += p.scratchBytes()
		}
	}
	return stages
}

func (p derotated) Reads(task flow.Task) []flow.Read {
	return sourcesOf(p.Program.Reads(task), p.Source)
}

func (p derotated) Run(ctx context.Context, task flow.Task, outer flow.Env) (flow.Proof, error) {
	e := &derotator{Env: outer, p: p, source: outer, channel: -1}
	if p.FollowsPower {
		e.source = detect.FollowingPower(outer, p.Stored)
	}
	return p.Program.Run(ctx, task, e)
}

// derotator is a task's Env. It filters blocks on a fixed grid, so a sample's bytes don't depend on the box that it is read in.
type derotator struct {
	flow.Env
	p      derotated
	source flow.Env

	raw     []byte
	rawBox  signal.Box // what raw has
	spectra [2][]fft.Vec
	product []fft.Vec
	// response is that of a channel, and samples has both polarisations of one of its blocks.
	response [2][2][]fft.Vec
	samples  [2][]complex64
	channel  int
	block    int64
}

func (e *derotator) allocate() {
	e.raw = e.Scratch(int(2 * e.p.Stored.Coding.Plain().Bytes(e.p.readSamples())))
	for _, spectrum := range []*[]fft.Vec{&e.spectra[0], &e.spectra[1], &e.product, &e.response[0][0], &e.response[0][1], &e.response[1][0], &e.response[1][1]} {
		*spectrum = fft.Vecs(e.Scratch(e.p.spectrumBytes()))
		clear(*spectrum) // not every place is a bin's
	}
	for pol := range e.samples {
		e.samples[pol] = signal.As[complex64](e.Scratch(8 * int(e.p.Block)))
	}
}

// Free implements flow.Env.
func (e *derotator) Free() {
	e.Env.Free()
	e.raw, e.rawBox, e.channel = nil, signal.Box{}, -1
}

func (e *derotator) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if read.Input != 0 {
		return e.Env.Read(ctx, read, dst)
	} else if e.raw == nil {
		e.allocate()
	}
	box, hop, halo, size := read.Box, e.p.Hop(), e.p.Halo(), e.p.Meta.Coding.Bytes(1)
	for channel := box.Stream / 2; 2*channel < box.Stream+box.Streams; channel++ {
		for block := box.From / hop; block*hop < box.To; block++ {
			if err := e.filter(ctx, channel, block, e.p.Source(box).To); err != nil {
				e.channel, e.rawBox = -1, signal.Box{}
				return err
			}
			for pol, samples := range e.samples {
				made := signal.Box{Stream: 2*channel + pol, Streams: 1, From: block * hop, To: (block + 1) * hop}
				signal.Copy(dst, box, signal.As[byte](samples)[halo*size:], made, size)
			}
		}
	}
	return clearLost(ctx, e.p.Lost, box, dst, size)
}

// clearLost sets a box's samples, of some size, to zero in the gaps that are not swept, unless their reader is nil.
func clearLost(ctx context.Context, lost signal.GapReader, box signal.Box, dst []byte, size int64) error {
	if lost == nil {
		return nil
	}
	gaps, err := lost(ctx, box)
	for _, g := range gaps {
		if !g.Swept {
			g.Clear(dst, box, size)
		}
	}
	return err
}

// filter makes a block of a channel, unless it is at hand. It may read ahead as far as a stored sample.
func (e *derotator) filter(ctx context.Context, channel int, block, ahead int64) error {
	if channel == e.channel && block == e.block {
		return nil
	} else if channel != e.channel {
		if err := e.design(channel); err != nil {
			return err
		}
	}
	e.channel, e.block = channel, block
	row, coding, from := e.p.row(), e.p.Stored.Coding.Plain(), block*e.p.Hop()-e.p.Halo()
	whole := signal.Box{Stream: 2 * channel, Streams: 2, From: from, To: from + e.p.Block}
	stored := whole.Clip(0, e.p.Stored.Samples)
	if e.rawBox.Overlap(stored) < 2*stored.Len() {
		e.rawBox = stored
		e.rawBox.To = min(stored.From+e.p.readSamples(), ahead)
		if err := e.source.Read(ctx, flow.Read{Box: e.rawBox}, e.raw[:coding.BoxBytes(e.rawBox)]); err != nil {
			return err
		}
	}
	for pol, spectrum := range e.spectra {
		samples := signal.As[byte](e.samples[pol])[:coding.Bytes(e.p.Block)]
		if stored != whole {
			clear(samples)
		}
		signal.Copy(samples, signal.Box{Stream: whole.Stream + pol, Streams: 1, From: whole.From, To: whole.To}, e.raw, e.rawBox, coding.Bytes(1))
		if err := row.Forward(spectrum, samples, coding, nil); err != nil {
			return err
		}
	}
	for pol, samples := range e.samples {
		err := row.Build(samples, e.product, func(piece fft.Piece) {
			piece.Times(piece.Of(e.spectra[0]), piece.Of(e.response[pol][0]))
			addProducts(piece.Data, piece.Of(e.spectra[1]), piece.Of(e.response[pol][1]))
		})
		if err != nil {
			return err
		}
		for i, values := 0, signal.As[float32](samples); !coding.Complex && i < len(samples); i++ {
			values[i] = real(samples[i])
		}
	}
	return nil
}

func addProducts(sums, a, b []fft.Vec) {
	for i := range sums {
		sum, a, b := &sums[i], &a[i], &b[i]
		for lane := range fft.Lanes {
			sum.Re[lane] += a.Re[lane]*b.Re[lane] - a.Im[lane]*b.Im[lane]
			sum.Im[lane] += a.Re[lane]*b.Im[lane] + a.Im[lane]*b.Re[lane]
		}
	}
}

// design sets the response to that of a channel's tapered taps.
func (e *derotator) design(channel int) error {
	row, n, taps, taper := e.p.row(), int(e.p.Block), e.samples[0], e.p.taper()
	for k := -n / 2; k < n/2; k++ {
		vec, lane := row.Locate((k + n) % n)
		for out, values := range e.p.Response(channel, float64(k)/float64(n)) {
			for in, v := range values {
				bin := &e.response[out][in][vec]
				bin.Re[lane], bin.Im[lane] = float32(real(v)), float32(imag(v))
			}
		}
	}
	for _, response := range slices.Concat(e.response[0][:], e.response[1][:]) {
		if err := row.Inverse(taps, response, nil); err != nil {
			return err
		}
		for i, tap := range taps {
			scale := taper[min(i, n-i)]
			taps[i] = complex(real(tap)*scale, imag(tap)*scale)
		}
		if err := row.Forward(response, signal.As[byte](taps), signal.Complex64, nil); err != nil {
			return err
		}
	}
	return nil
}
