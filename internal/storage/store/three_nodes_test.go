package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// A catalog of three members recovers only if two still have their logs, however many copies the rows have.
func TestThreeNodesAreNotSaidToSurviveTwoLosses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.run().awaitAudits()
	c.ingest("x", small(1), api.Distribution{Key: api.ByScan})
	c.soon(c.thrice)
	knownbug.Expect(t, "On three nodes, survives can say 2", c.survives("x", 1))
}
