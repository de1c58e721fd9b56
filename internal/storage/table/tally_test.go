package table

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestSpareFilesGoWhateverTheirNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.commit(Register("job"))
	results := []Result{c.result("job", "a", tiny(1), 0, 1, 2), c.result("job", "b", tiny(2), 0, 1, 2)}
	for _, serial := range []uint64{1, 1<<16 - 1} { // their low bits add up to nothing
		c.must(c.stores[0].put(c.ctx, segment.Job, Copy{File: segment.Name{Owner: ownerID("job"), Serial: serial}}, []byte("spare")))
	}
	c.must(second(c.publish("job", results...)))
	c.commit(Release("job"))
	c.chores()
	c.must(c.settled())
}

func TestFilesAreAccountedForOnlyIfNoneIsSpare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		held := make([]Copy, rapid.IntRange(1, 5).Draw(t, "files"))
		shared := rapid.Bool().Draw(t, "shared")
		uses := make([]catalog.Entry, rapid.IntRange(1, 4).Draw(t, "versions"))
		most, spare := 1, false
		if shared {
			most = len(uses)
		}
		for i := range held {
			users := rapid.SliceOfNDistinct(rapid.IntRange(0, len(uses)-1), 0, most, rapid.ID).Draw(t, "users")
			for _, v := range users {
				uses[v].Value = tallies(uses[v].Value).add(held[i].Node, shared)
			}
			spare = spare || len(users) == 0
		}
		if got := accountedFor(held, uses); got && spare || !got && !spare && !shared {
			t.Fatalf("accounted for: %v, with a spare file: %v", got, spare)
		}
	})
}
