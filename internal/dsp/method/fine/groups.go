package fine

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// groupBytes bounds what a task reads of several input channels at once. It is 0 if it has only one.
func (c *cut) groupBytes() int64 {
	if c.inputs == 1 {
		return 0
	}
	return min(c.readBytes(), 8<<20)
}

// groupEnv reads a task's input channels several at a time. A stored piece has only a short row
// of each, and a read costs more for each piece that it touches than for that row's bytes.
type groupEnv struct {
	flow.Env
	all, held signal.Box
	size      int64 // of a sample
	streams   int   // in a group
	rows      []byte
}

// inGroups returns an Env that reads in groups, if a task's reads allow it, and otherwise env.
func (c *cut) inGroups(env flow.Env, reads []flow.Read) flow.Env {
	if len(reads) != 1 {
		return env
	}
	in, all := c.recipe.Input, reads[0].Box
	size := in.Coding.Plain().Bytes(1)
	streams := int(c.groupBytes()/(all.Len()*size)) / in.NPol * in.NPol
	if streams <= in.NPol {
		return env
	}
	return &groupEnv{Env: env, all: all, size: size, streams: streams, rows: env.Scratch(int(c.groupBytes()))}
}

func (e *groupEnv) Read(ctx context.Context, r flow.Read, dst []byte) error {
	within := func(box signal.Box) bool { return box.Overlap(r.Box) == r.Box.Len()*int64(r.Box.Streams) }
	if !within(e.held) {
		e.held = e.all
		e.held.Stream += (r.Box.Stream - e.all.Stream) / e.streams * e.streams
		e.held.Streams = min(e.streams, e.all.Stream+e.all.Streams-e.held.Stream)
		if !within(e.held) {
			e.held = signal.Box{}
			return e.Env.Read(ctx, r, dst)
		}
		if err := e.Env.Read(ctx, flow.Read{Box: e.held}, e.rows[:e.held.Len()*int64(e.held.Streams)*e.size]); err != nil {
			return err
		}
	}
	signal.Copy(dst, r.Box, e.rows, e.held, e.size)
	return nil
}
