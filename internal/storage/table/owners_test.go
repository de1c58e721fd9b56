//go:build !race

// Under the race detector, the largest commit takes about as long as the catalog allows one.

package table

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAppendsStopWhileARepairStillFitsInOneTransaction(t *testing.T) {
	c, src := newCluster(t, 3), small(1)
	c.ingest("raw", src, api.Distribution{})
	s := c.stores[0]
	for _, nodes := range []int{1000, 3} {
		l, err := s.resolve(c.ctx, "raw")
		c.must(err)
		// As many owners as appends can make, and half as many again from repairs.
		l.Name, l.listed = strings.Repeat("n", signal.MaxName), nil
		for owner := range uint64(maxOwners(nodes) * 3 / 2) {
			l.listed = append(l.listed, Piece{Copies: []Copy{{Site{Node: nodes - 1}, segment.Name{Owner: owner}}}})
		}
		c.commit(saveOps(l, nil)...)
		l.Name, l.Owners = "raw", l.Owners[:maxOwners(nodes)]
		c.commit(catalog.PutJSON(l.same.Key, l.version))
	}
	request := small(2).request("raw", api.Distribution{})
	request.Append = true
	_, err := s.BeginIngest(c.ctx, ann, request)
	if c.refused(errs.Invalid, err); !strings.Contains(err.Error(), "new name") {
		t.Errorf("the append was refused with %v", err)
	}
}
