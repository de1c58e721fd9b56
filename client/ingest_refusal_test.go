package client_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestAnAppendOfNoBytesOpensNothing(t *testing.T) {
	t.Parallel()
	c, first := clustertest.Start(t, 3, 1).Client(), newNoise(1000, 1)
	first.ingest(t, c, "scan")
	meta := first.source().Meta
	meta.Samples = 0
	expect(t, second(c.Ingest(t.Context(), "scan", client.FromBytes(meta, nil), client.IngestOptions{Append: true})), client.ErrInvalid)
	expect(t, second(newNoise(1000, 2).appendTo(t, c, "scan")), nil)
}

func TestAnIngestRefusesAFoldOrDedispersionThatCannotBe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1).Client()
	for name, change := range map[string]func(*client.Meta){
		"negative.bins":      func(m *client.Meta) { m.Bins = -1 },
		"no.bins":            func(m *client.Meta) { m.Kind = client.Profile },
		"too.many.bins":      func(m *client.Meta) { m.Kind, m.Bins = client.Profile, 1<<30 },
		"no.constant":        func(m *client.Meta) { m.Kind, m.Dedispersed = client.Filterbank, &signal.Dedispersion{DM: 10} },
		"negative.reference": func(m *client.Meta) { m.Dedispersed = &signal.Dedispersion{DM: 10, ReferenceMHz: -1, Constant: 4149} },
	} {
		source := newNoise(1000, 1).source()
		change(&source.Meta)
		expect(t, second(c.Ingest(t.Context(), name, source, client.IngestOptions{})), client.ErrInvalid)
		expect(t, second(c.Info(t.Context(), name)), client.ErrNotFound)
	}
}

func TestOnlyASourceThatCanBeResumedIsOfferedThat(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1).Client()
	for name, fingerprint := range map[string]string{"file": "its content", "pipe": ""} {
		source := newNoise(1000, 1).source()
		source.Fingerprint = fingerprint
		source.Read = func([]byte, int64, int64) (int64, []client.Gap, error) { return 0, nil, io.ErrClosedPipe }
		said := fmt.Sprint(second(c.Ingest(t.Context(), name, source, client.IngestOptions{})))
		if !strings.Contains(said, "left open") || strings.Contains(said, "again to resume") != (name == "file") {
			t.Errorf("the %s ended with: %s", name, said)
		}
	}
}
