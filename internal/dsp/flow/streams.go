package flow

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// WriterBytes is about what an open Writer takes besides its rows: a packer, a file's sums and parity, and the calls that copy it.
const WriterBytes = 96 << 10

// Streams stores a task's voltages, which are a box of each of some results. It opens a Writer
// only for its first samples, so that a task holds no memory or files while it fetches.
type Streams struct {
	open    func(result int) (Writer, error)
	free    func()
	writers []Writer // nil until then
	first   int      // the result of the first writer
}

// NewStreams returns the streams for a box of each result from the first on. A box may be empty.
func NewStreams(ctx context.Context, env Env, first int, boxes []signal.Box, form packed.Form) *Streams {
	open := func(result int) (Writer, error) { return env.Stream(ctx, result, boxes[result-first], form) }
	return &Streams{open, env.Free, make([]Writer, len(boxes)), first}
}

// Write takes the next samples of a result's box.
func (s *Streams) Write(result int, samples []complex64) (err error) {
	if len(samples) == 0 {
		return nil
	}
	w := &s.writers[result-s.first]
	if *w == nil {
		if *w, err = s.open(result); err != nil {
			return err
		}
	}
	return (*w).Write(samples)
}

// Close ends the task's work. It calls Env.Free, and returns once all the rows are durable.
func (s *Streams) Close() error {
	s.free()
	for _, w := range s.writers {
		if w == nil {
			continue
		}
		if err := w.Close(); err != nil {
			return err
		}
	}
	return nil
}
