package table

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// Thousands of real appends take minutes, so the record is given their owners.
func TestAppendPastTheLimitIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(1)
	c.ingest("x", src, api.Distribution{})
	l, err := c.stores[0].record(c.ctx, signal.Ref{Name: "x", Version: 1})
	c.must(err)
	for len(l.Owners) < maxOwners(3) {
		l.Owners = append(l.Owners, uint64(len(l.Owners)))
	}
	c.commit(catalog.PutJSON(refKey(versionPrefix, l.Ref()), l.version))

	more := small(2).request("x", api.Distribution{})
	more.Append = true
	_, err = c.stores[0].BeginIngest(c.ctx, ann, more)
	if c.refused(errs.Invalid, err); !strings.Contains(err.Error(), "a new name") {
		t.Errorf("no remedy in %q", err)
	}
	if info := c.ingest("x", src, api.Distribution{}); info.Version != 1 || info.Open {
		t.Errorf("repeating the last ingest gave %+v", info)
	}
	c.must(c.reads("x", src))
	c.must(second(c.stores[0].Drop(c.ctx, ann, "x", 0)))
	c.chores()
	c.must(c.settled())
}
