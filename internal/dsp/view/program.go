package view

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

// narrowPiece is about how many stored samples of a stream lie behind each box in
// which a narrowed view seems to be stored.
const narrowPiece = 1 << 22

// program runs, on a stored signal, a program that was built for a view of it.
type program struct {
	flow.Program
	view   *recipe.View
	tables func() *tables
}

// Program builds a program for a view as if that were stored, and returns one that
// reads the signal that is. If the view is nil, it only builds the program.
func Program(v *recipe.View, shape flow.Shape, build func(flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if v == nil {
		return build(shape)
	}
	if len(shape.Stored) > 0 {
		shape.Stored = slices.Clone(shape.Stored)
		shape.Stored[0] = boxes(v, shape.Stored[0])
	}
	if v.Narrowing != nil && shape.TaskMemory > 0 {
		if scratchBytes(v) >= shape.TaskMemory {
			return nil, errs.Invalid.Errorf("so narrow a --band takes %d MiB, and a task may have %d MiB: give the nodes more memory, or take a wider band", scratchBytes(v)>>20+1, shape.TaskMemory>>20)
		}
		shape.TaskMemory -= scratchBytes(v)
	}
	inner, err := build(shape)
	if err != nil {
		return nil, err
	}
	return program{inner, v, newTables(v, shape.Seed)}, nil
}

// boxes returns those in which a view seems to be stored.
func boxes(v *recipe.View, stored []signal.Box) (out []signal.Box) {
	all := v.Meta.Range(0, v.Meta.Samples)
	if n := v.Narrowing; n != nil {
		each := n.Hop() * max(1, narrowPiece/n.In)
		for from := -(v.First % each); from < all.To; from += each {
			out = append(out, all.Clip(from, from+each))
		}
		return out
	}
	for _, box := range stored {
		box = box.Moved(-v.Stream, -v.First).Clip(0, all.To)
		first, end := box.SharedStreams(all)
		if box.Stream, box.Streams = first, end-first; box.Streams > 0 && box.Len() > 0 {
			out = append(out, box)
		}
	}
	return out
}

func (p program) Stages() []flow.Stage {
	stages, n := slices.Clone(p.Program.Stages()), p.view.Narrowing
	for i := range stages {
		if s := &stages[i]; n != nil && s.ReadBytes > 0 {
			blocks := s.ReadBytes/8/n.Hop() + int64(s.Tasks)
			s.ReadBytes = blocks * p.view.Stored.Coding.Bytes(n.In)
			s.Seconds += float64(blocks) * (fft.Seconds(int(n.In)) + 2*fft.Seconds(int(n.Out)))
			s.Memory += scratchBytes(p.view)
		}
	}
	return stages
}

func (p program) Reads(task flow.Task) []flow.Read {
	return sourcesOf(p.Program.Reads(task), p.view.Source)
}

// sourcesOf returns some reads with the stored boxes in place of the signal's.
func sourcesOf(reads []flow.Read, source func(signal.Box) signal.Box) []flow.Read {
	reads = slices.Clone(reads)
	for i, read := range reads {
		if read.Input == 0 {
			reads[i].Box = source(read.Box)
		}
	}
	return reads
}

func (p program) Run(ctx context.Context, task flow.Task, outer flow.Env) (flow.Proof, error) {
	source := outer
	if n := p.view.Narrowing; n != nil && n.FollowsPower {
		source = detect.FollowingPower(outer, p.view.Stored)
	}
	stored := func(ctx context.Context, box signal.Box, dst []byte) error {
		if err := source.Read(ctx, flow.Read{Box: box}, dst); err != nil || p.view.Narrowing == nil {
			return err
		}
		return zap.Silence(ctx, box.Moved(-p.view.Stream, 0), dst)
	}
	return p.Program.Run(ctx, task, env{outer, &reader{view: p.view, tables: p.tables, stored: stored, scratch: outer.Scratch}})
}

var _ zap.Narrowed = env{}

type env struct {
	flow.Env
	reader *reader
}

func (e env) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if read.Input != 0 {
		return e.Env.Read(ctx, read, dst)
	}
	return e.reader.read(ctx, read.Box, dst)
}

// ReadChannel implements zap.Narrowed.
func (e env) ReadChannel(ctx context.Context, box signal.Box, dst []byte) error {
	return e.Env.Read(ctx, flow.Read{Box: box.Moved(e.reader.view.Stream, 0)}, dst)
}

// ChannelLevel implements zap.Narrowed.
func (e env) ChannelLevel(ctx context.Context, box signal.Box) (float64, error) {
	return e.reader.level(ctx, box)
}
