package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

func TestAnotherClustersPrivateDumpStaysShutToAProjectOfTheSameName(t *testing.T) {
	t.Parallel()
	there, here := newCluster(t, 2).withProjects(), newCluster(t, 2).withProjects()
	there.ingestTo("raw", "eve")
	head, pieces := there.dumpHere("raw")
	head.Cluster = "elsewhere"
	here.loadWith(root, api.LoadOptions{Name: "loaded", Owner: "ann"}, head, pieces)
	here.expectReaders(ann, map[string]bool{"loaded": true})
	here.expectReaders(bob, map[string]bool{"loaded": false})
	var broken error
	if here.mayRead(0, eve, "loaded") {
		broken = errors.New("a member of this cluster's project reads it, though nobody said that the two projects are one")
	}
	knownbug.Expect(t, "Another cluster's private dump opens to a project of the same name", broken)
}
