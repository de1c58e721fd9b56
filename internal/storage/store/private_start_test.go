package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

func TestAPrivateCopyOfAFindingShowsOutsidersNoStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3).withProjects().withBands(), band(0)
		c.must(c.setProject(ann, "a", api.OwnerOnly))
		c.must(c.extracting(ann, "a", "burst", 0, 10)(c.ctx))
		for name, like := range map[string]string{"copy": "burst@1", "plain": "a@1"} {
			r := src.request(name, api.Distribution{})
			r.Like, r.Project = []string{like}, api.OwnerOnly
			c.send(src, r)
		}
		c.derive("result", "copy")
		c.must(c.extracting(ann, "copy", "part", 0, 10)(c.ctx))
		c.must(c.joining(ann, "join", "copy")(c.ctx))
		c.must(second(c.stores[0].Amend(c.ctx, ann, api.AmendRequest{Signal: "copy", FreqMHz: 5})))
		c.must(second(c.stores[0].Amend(c.ctx, ann, api.AmendRequest{Signal: "burst", Start: "2030-01-01T00:00:00Z"})))
		for _, name := range []string{"copy@1", "copy@2", "result", "part", "join", "burst@2", "plain"} {
			seen, err := access.NewViewer(c.stores[0], eve).Signal(c.ctx, c.record(name).Signal)
			c.must(err)
			recorded := seen.RecordingStart()
			hidden := seen.Withheld && seen.Start == signal.Time{} && (recorded == nil || *recorded == signal.Time{})
			if hidden != (name != "plain") {
				t.Errorf("an outsider sees that %s starts at %s, in a recording from %s", name, seen.Start, recorded)
			}
		}
	})
}
