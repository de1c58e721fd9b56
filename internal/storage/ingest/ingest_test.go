package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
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

func TestShortBatchesWithNoLengthAreRefusedForThat(t *testing.T) {
	r := api.IngestRequest{Meta: signal.Meta{Coding: signal.ComplexInt8, NChan: 1, NPol: 2}, MostBatchSamples: 4096}
	if err := checkShortBatches(r); err == nil || !strings.Contains(err.Error(), "unknown length") || !strings.Contains(err.Error(), "at least 131072") {
		t.Errorf("the refusal is %v", err)
	}
	longer, known := r, r
	longer.MostBatchSamples, known.Meta.Samples = 131072, 1<<20
	for _, advised := range []api.IngestRequest{longer, known} {
		if err := checkShortBatches(advised); err != nil {
			t.Error(err)
		}
	}
}

func TestTooShortBatchesAreRefusedWithTheLeastThatServes(t *testing.T) {
	for samples, least := range map[int64]int64{1000: 8, 1 << 20: 256, 1<<20 + 256: 512, 1 << 30: 131072} {
		r := api.IngestRequest{Meta: signal.Meta{Coding: signal.ComplexInt8, NChan: 1, NPol: 2, Samples: samples}, MostBatchSamples: least / 2}
		if err := checkShortBatches(r); err == nil || !strings.Contains(err.Error(), fmt.Sprint("ask for at least ", least, ".")) {
			t.Errorf("for %d samples, the refusal is %v", samples, err)
		}
		if r.MostBatchSamples = least; checkShortBatches(r) != nil {
			t.Errorf("for %d samples, %d is refused too", samples, least)
		}
	}
}

func TestAnAppendInMidTurnMustSayWhereItBegins(t *testing.T) {
	base := &version.Record{Signal: api.Signal{Meta: signal.Meta{Kind: signal.Profile, Bins: 8, Samples: 11, Rate: 1}}}
	if err := checkProfileFollows(base, api.IngestRequest{}, 11); err == nil || !strings.Contains(err.Error(), "upgrade the client") {
		t.Errorf("with no first bin, got %v", err)
	}
	if err := checkProfileFollows(base, api.IngestRequest{FirstBin: new(3)}, 11); err != nil {
		t.Error(err)
	}
}
