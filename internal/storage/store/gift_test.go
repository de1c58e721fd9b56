package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestAGivenJoinKeepsNothingOfItsReceiversInTheTrash(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).withProjects().withBands()
	give := api.SetRequest{Signal: "view", Owner: "ann"}
	c.must(c.joining(bob, "view", "a", "b")(c.ctx))
	c.refused(errs.Denied, c.set(bob, give))
	c.must(second(c.stores[0].Drop(c.ctx, ann, "a", 0)))
	c.refused(errs.Denied, c.set(bob, give))
	c.must(c.purging("a")(c.ctx))
}
