package table

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Thousands of real appends take minutes, so the catalog is given their traces.
func TestAppendPastALimitIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(1)
	const latest = 1024
	c.commit(catalog.PutJSON(headPrefix+"x", head{Last: latest - 1}))
	c.ingest("x", src, api.Distribution{})
	l, err := c.stores[0].record(c.ctx, signal.Ref{Name: "x", Version: latest})
	c.must(err)
	more := small(2).request("x", api.Distribution{})
	more.Append = true
	refusedWith := func(remedy string, owners int, ops ...catalog.Op) {
		for len(l.Owners) < owners {
			l.Owners = append(l.Owners, uint64(len(l.Owners)))
		}
		c.commit(append(ops, catalog.PutJSON(refKey(versionPrefix, l.Ref()), l.version))...)
		_, err = c.stores[0].BeginIngest(c.ctx, ann, more)
		if c.refused(errs.Invalid, err); !strings.Contains(err.Error(), remedy) {
			t.Errorf("no %q in %q", remedy, err)
		}
	}
	var older, gone []catalog.Op
	for version := int64(1); version < latest; version++ {
		key := refKey(versionPrefix, signal.Ref{Name: "x", Version: version})
		older, gone = append(older, catalog.Put(key, nil)), append(gone, catalog.Delete(key))
	}
	refusedWith("drop older", maxShares/latest, older...)
	c.commit(gone...)
	c.must(c.stores[0].roomToAppend(c.ctx, l))
	refusedWith("as many appends", maxOwners(3))

	if info := c.ingest("x", src, api.Distribution{}); info.Version != latest || info.Open {
		t.Errorf("repeating the last ingest gave %+v", info)
	}
	c.must(c.reads("x", src))
	c.must(second(c.stores[0].Purge(c.ctx, ann, "x", 0)))
	c.chores()
	c.must(c.settled())
}

func TestAnAppendGivesTheCollectorLittleToDo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i := range uint64(6) {
		c.commit(catalog.DeletePrefix(unusedPrefix))
		src := newSource(i, signal.Int8, 1, 100)
		r := src.request("x", api.Distribution{})
		r.Append = i > 0
		c.send(src, r)
	}
	notices, _, err := c.stores[0].catalog.List(c.ctx, unusedPrefix, catalog.ListOptions{})
	c.must(err)
	var doubted []uint64
	if c.must(notices[0].Decode(&doubted)); len(notices) != 1 || len(doubted) != 2 {
		t.Errorf("%d notices, the first of %d owners", len(notices), len(doubted))
	}
	// No manifest need be read to see that the first ingest's files are all shared.
	first := c.peek("x@1").Pieces[0].Copies[0]
	var held []Copy
	for file := range c.onDisk() {
		if file.Node == first.Node && file.File.Owner == first.File.Owner {
			held = append(held, file)
		}
	}
	uses, _, err := c.stores[0].catalog.List(c.ctx, usesOf(first.File.Owner), catalog.ListOptions{})
	if c.must(err); len(uses) != 6 || !accountedFor(held, uses) || accountedFor(append(held, first), uses) {
		t.Errorf("files %v against uses %v", held, uses)
	}
}
