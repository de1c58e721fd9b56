package reference_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// BenchmarkChannels times the reference for each sample of the input. Run it with -cpu 1.
func BenchmarkChannels(b *testing.B) {
	for _, c := range []struct{ nchan, channels int }{{1, 1}, {1, 256}, {1, 16384}, {16384, 16384}} {
		for _, samples := range []int64{1 << 22, 4_000_000} {
			b.Run(fmt.Sprint(c.nchan, "to", c.channels, "/", samples), func(b *testing.B) {
				m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples / int64(c.nchan), NChan: c.nchan, NPol: 1, FreqMHz: 1400, BWMHz: 64, Rate: 64e6 / float64(c.nchan)}
				data := make([]byte, 2*samples)
				_, _ = rand.NewChaCha8([32]byte{}).Read(data)
				read := func(_ context.Context, box signal.Box, dst []byte) error {
					signal.Copy(dst, box, data, m.Range(0, m.Samples), 2)
					return nil
				}
				r, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{10}, Output: signal.Filterbank, Channels: c.channels}, m, nil)
				for err == nil && b.Loop() {
					_, err = reference.Compute(b.Context(), r, 0, read, nil)
				}
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(samples), "ns/sample")
			})
		}
	}
}
