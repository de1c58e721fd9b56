package client_test

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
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
