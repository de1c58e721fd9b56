package store

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestAnOpenIngestsNotesKeepTwoCopiesWhenANodeIsRemoved(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 5), small(1)
	in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
	c.must(err)
	c.must(src.put(c.ctx, c.stores[0], in, 0))
	holders := func() (nodes []int) {
		for id, disk := range c.disks {
			c.must(disk.Walk("", func(text string) {
				if name := new(segment.Name); name.UnmarshalText([]byte(text)) == nil && version.IsNote(*name) {
					nodes = append(nodes, id/perNode)
				}
			}))
		}
		return nodes
	}
	before := holders()
	if len(before) != replica.Copies {
		t.Fatalf("the note is on nodes %v", before)
	}
	c.run().drainAndRemove(before[1]) // never node 0, which is asked
	var broken error
	if after := holders(); len(after) < replica.Copies {
		broken = fmt.Errorf("the note was on nodes %v, and is left on %v", before, after)
	}
	knownbug.Expect(t, "An open ingest's notes are not repaired", broken)
}
