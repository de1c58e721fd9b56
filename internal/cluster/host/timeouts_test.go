package host_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestMembersRestartInTurnWhenTheClusterOutgrowsTheirTimeouts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.write(10)
	before := must(c.Raft().Cluster(t.Context()))
	var added []catalog.Op
	for _, n := range member.Layout(make([]member.Addrs, 300), 1)[3:] {
		added = append(added, catalog.PutJSON(fmt.Sprintf("member/node/%06d", n.ID), n))
	}
	must(c.Catalog().Commit(t.Context(), nil, added...))
	c.await("every member to be replaced", func() bool {
		c.write(1)
		now := must(c.Raft().Cluster(t.Context()))
		if now.Incarnation != before.Incarnation {
			t.Fatal("the catalog stopped, and had to be recovered")
		}
		return !slices.ContainsFunc(c.Roster().Nodes(), func(node int) bool { return !now.Votes(node) || now.Of(node)[0] == before.Of(node)[0] })
	})
	c.awaitWhole()
	c.verify()
}
