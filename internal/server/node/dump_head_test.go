package node

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestASignalThatWasStoredWithNegativeBinsCanBeDumped(t *testing.T) {
	var stored read.Snapshot
	stored.Name, stored.Count, stored.Ingest = "odd", 1, &version.Ingest{Source: "file", BatchSamples: 1000}
	stored.Meta = signal.Meta{Kind: signal.Voltage, Coding: signal.Int8, NChan: 1, NPol: 1, Samples: 1000, Rate: 1e6, Bins: -1}
	if head, err := headOf(&stored, "cluster"); err != nil || head.Signal.Bins != 0 {
		t.Errorf("got %d bins and %v", head.Signal.Bins, err)
	}
}
