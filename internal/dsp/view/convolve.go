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
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// convolved runs, on a stored signal and its taps, a program that was built for the output of their Convolution.
type convolved struct {
	flow.Program
	*recipe.Convolution
	row func() *proof.Row
}

// Convolved is to a Convolution what Program is to a view.
func Convolved(c *recipe.Convolution, shape flow.Shape, build func(flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if c == nil {
		return build(shape)
	}
	p := convolved{Convolution: c, row: sync.OnceValue(func() *proof.Row { return proof.NewRow(int(c.Block), shape.Seed) })}
	if len(shape.Stored) > 0 && len(shape.Stored[0]) > 1 && (shape.Stored[0][0].Len() < c.Hop() || slices.ContainsFunc(shape.Stored[0], isStripe)) {
		shape.Stored = slices.Clone(shape.Stored) // each would filter its neighbours' blocks again
		shape.Stored[0] = onGrid(c.Meta, c.Hop(), c.Block, max(1, int(narrowPiece/c.Block)/c.Meta.NPol)*c.Meta.NPol)
	}
	if shape.TaskMemory > 0 {
		if shape.TaskMemory -= p.scratchBytes(); shape.TaskMemory <= 0 {
			return nil, errs.Invalid.Errorf("so many taps take %d MiB, which is more than a task may have: give the nodes more memory", p.scratchBytes()>>20+1)
		}
	}
	var err error
	if p.Program, err = build(shape); err != nil {
		return nil, err
	}
	return p, nil
}

func (p convolved) spectrumBytes() int { return fft.RowSize(int(p.Block)) * fft.VecBytes }

// readSamples returns the most of a stream that is read at a time, which is whole blocks.
func (p convolved) readSamples() int64 {
	return p.Halo + p.Hop()*max(1, min(1<<18, p.Stored.Samples+p.Hop())/p.Hop())
}

// scratchBytes returns the memory of a convolver.
func (p convolved) scratchBytes() int64 {
	return 2*int64(p.spectrumBytes()) + p.Stored.Coding.Plain().Bytes(p.readSamples()) + 8*p.Block
}

func (p convolved) Stages() []flow.Stage {
	const secondsPerBin = 1e-9 // for the product, the checks and the copies
	stages := slices.Clone(p.Program.Stages())
	for i := range stages {
		if s := &stages[i]; s.ReadBytes > 0 {
			// A task begins within a block, and transforms its taps.
			samples, tasks := s.ReadBytes/p.Meta.Coding.Bytes(1), int64(s.Tasks)
			s.ReadBytes = p.Stored.Coding.Bytes(samples+tasks*p.Block) + tasks*p.Taps.Coding.Bytes(p.Taps.Samples)
			s.Seconds += (float64(samples)/float64(p.Hop()) + 1.5*float64(tasks)) * (2*fft.Seconds(int(p.Block)) + secondsPerBin*float64(p.Block))
			s.Memory += p.scratchBytes()
		}
	}
	return stages
}

func (p convolved) Reads(task flow.Task) (reads []flow.Read) {
	first, end := p.Taps.Streams(), 0
	for _, read := range p.Program.Reads(task) {
		for _, box := range p.Sources(read.Box) {
			reads = append(reads, flow.Read{Box: box})
		}
		// Shared taps repeat from channel to channel.
		npol, last := p.Stored.NPol, read.Box.Stream+read.Box.Streams-1
		first, end = min(first, p.TapsOf(read.Box.Stream/npol*npol)), max(end, p.TapsOf(last/npol*npol+npol-1)+1)
	}
	if first < end {
		reads = append(reads, flow.Read{Input: 1, Box: signal.Box{Stream: first, Streams: end - first, To: p.Taps.Samples}})
	}
	return reads
}

func (p convolved) Run(ctx context.Context, task flow.Task, outer flow.Env) (flow.Proof, error) {
	e := &convolver{Env: outer, p: p, source: outer}
	if p.FollowsPower {
		e.source = detect.FollowingPower(outer, p.Stored)
	}
	return p.Program.Run(ctx, task, e)
}

// convolver is a task's Env. It filters blocks on a fixed grid, so a sample's bytes don't depend on the box that it is read in.
type convolver struct {
	flow.Env
	p      convolved
	source flow.Env

	raw, room      []byte // the second is the work's memory
	response, work []fft.Vec
	samples        []complex64
	// These say what raw and samples hold, and whose taps the response is. They are empty at first.
	rawBox, made, taps signal.Box
}

// Free implements flow.Env.
func (e *convolver) Free() {
	e.Env.Free()
	*e = convolver{Env: e.Env, p: e.p, source: e.source}
}

func (e *convolver) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if e.raw == nil {
		e.raw = e.Scratch(int(e.p.Stored.Coding.Plain().Bytes(e.p.readSamples())))
		e.room = e.Scratch(e.p.spectrumBytes())
		e.response, e.work = fft.Vecs(e.Scratch(e.p.spectrumBytes())), fft.Vecs(e.room)
		e.samples = signal.As[complex64](e.Scratch(8 * int(e.p.Block)))
	}
	box, hop, size := read.Box, e.p.Hop(), e.p.Meta.Coding.Bytes(1)
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		for from := box.From / hop * hop; from < box.To; from += hop {
			block := signal.Box{Stream: stream, Streams: 1, From: from, To: from + hop}
			if err := e.filter(ctx, block, fft.CeilDiv(box.To, hop)*hop); err != nil {
				e.rawBox, e.made, e.taps = signal.Box{}, signal.Box{}, signal.Box{}
				return err
			}
			signal.Copy(dst, box, signal.As[byte](e.samples)[e.p.Halo*size:], block, size)
		}
	}
	return clearLost(ctx, e.p.Lost, box, dst, size)
}

// filter makes a block, unless it is at hand. It may read ahead as far as a sample.
func (e *convolver) filter(ctx context.Context, block signal.Box, ahead int64) error {
	if block == e.made {
		return nil
	}
	if err := e.design(ctx, e.p.TapsOf(block.Stream)); err != nil {
		return err
	}
	coding, needed, row := e.p.Stored.Coding.Plain(), block, e.p.row()
	if needed.From -= e.p.Halo; e.rawBox.Overlap(needed) < e.p.Block {
		e.rawBox = needed
		e.rawBox.To = min(needed.From+e.p.readSamples(), ahead)
		if err := e.load(ctx, coding); err != nil {
			return err
		}
	}
	if flow.TwinChecks(ctx) {
		row = row.Unchecked()
	}
	e.made = block
	err := row.Filter(e.samples, e.raw[coding.Bytes(needed.From-e.rawBox.From):], coding, e.work, func(piece fft.Piece) { piece.Times(piece.Data, piece.Of(e.response)) })
	for i, values := 0, signal.As[float32](e.samples); !e.p.Meta.Coding.Complex && i < len(e.samples); i++ {
		values[i] = real(e.samples[i])
	}
	return err
}

// load reads rawBox. It is zero after the signal's end, and before its start too unless that wraps.
func (e *convolver) load(ctx context.Context, coding signal.Coding) error {
	box, n := e.rawBox, e.p.Stored.Samples
	raw := e.raw[:coding.BoxBytes(box)]
	if box.From < 0 || box.To > n {
		clear(raw)
	}
	for origin := int64(0); origin == 0 || e.p.Wraps && origin+n > box.From; origin -= n {
		part := box.Clip(origin, origin+n)
		dst := raw[coding.Bytes(part.From-box.From):][:coding.BoxBytes(part)]
		if origin < -n { // the taps are longer than the signal, and the lap after this one is whole
			copy(dst, raw[coding.Bytes(part.From+n-box.From):])
		} else if err := e.source.Read(ctx, flow.Read{Box: part.Moved(0, -origin)}, dst); err != nil {
			return err
		}
	}
	return nil
}

// design sets the response to that of a stream of the taps, with the scale of its inverse. It overwrites the samples.
func (e *convolver) design(ctx context.Context, stream int) error {
	box, coding := signal.Box{Stream: stream, Streams: 1, To: e.p.Taps.Samples}, e.p.Taps.Coding.Plain()
	if box == e.taps {
		return nil
	}
	e.taps = box
	raw := e.room[:coding.BoxBytes(box)]
	if err := e.Env.Read(ctx, flow.Read{Input: 1, Box: box}, raw); err != nil {
		return err
	}
	taps, scale := e.samples[:box.To], 1/float32(e.p.Block)
	weight.DecodeComplex(taps, raw, coding)
	for i, tap := range taps {
		taps[i] = complex(real(tap)*scale, imag(tap)*scale)
	}
	clear(e.samples[box.To:])
	return e.p.row().Forward(e.response, signal.As[byte](e.samples), signal.Complex64, nil)
}
