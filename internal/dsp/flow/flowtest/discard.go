package flowtest

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// Discard returns a Writer for benchmarks, which packs a box and throws the bytes away.
func Discard(box signal.Box, form packed.Form) flow.Writer {
	d := &discard{}
	d.Writer = form.NewWriter(d, box)
	return d
}

type discard struct {
	*packed.Writer
	room []byte
}

func (d *discard) Next(n int) ([]byte, error) {
	d.room = slices.Grow(d.room[:0], n)
	return d.room[:n], nil
}

func (*discard) Close() error { return nil }
