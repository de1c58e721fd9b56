package ingest

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestBatchesGrowWithTheSource(t *testing.T) {
	for _, c := range []struct{ source, batch int64 }{
		{0, 8 << 20}, {1000, 256 << 10}, {64 << 20, 1 << 20}, {512 << 20, 8 << 20}, {32 << 30, 8 << 20}, {64 << 30, 16 << 20}, {256 << 30, 64 << 20}, {1 << 50, 64 << 20},
	} {
		if got := 4 * batchSamples(signal.Meta{Coding: signal.ComplexInt8, NChan: 1, NPol: 2, Samples: c.source / 4}); got != c.batch {
			t.Errorf("a source of %d bytes has batches of %d, want %d", c.source, got, c.batch)
		}
	}
}
