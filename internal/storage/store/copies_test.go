package store

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

func TestAnOriginalThatIsGivenAwayLeavesItsCopiesAsTheyWere(t *testing.T) {
	t.Parallel()
	give, show := api.SetRequest{Signal: "raw", Owner: "bob"}, api.SetRequest{Signal: "raw", Project: new(api.NoProject)}
	for _, copied := range []string{"live", "in the trash", "purged"} {
		t.Run(copied, func(t *testing.T) {
			t.Parallel()
			c := withCopy(t, "ann")
			c.derive("of-raw", "raw")
			c.derive("of-copy", "copy")
			if copied != "live" {
				c.must(second(c.stores[0].Drop(c.ctx, ann, "copy", 0)))
			}
			if copied == "purged" {
				c.must(second(c.stores[0].Purge(c.ctx, ann, "copy", 0)))
				c.chores()
			}
			c.must(c.set(ann, give))
			c.must(c.set(bob, show))
			if copied == "in the trash" {
				c.must(second(c.stores[0].Undrop(c.ctx, ann, "copy", "")))
			}
			c.expectReaders(eve, map[string]bool{"raw": true, "of-raw": true, "of-copy": false})
			if copied != "purged" {
				c.expectReaders(eve, map[string]bool{"copy": false})
			}
			c.must(c.set(ann, api.SetRequest{Signal: "copy@1", Project: show.Project}))
			c.expectReaders(eve, map[string]bool{"of-copy": true})
		})
	}
}

// An earlier release made no notes of copies, and gave an original away with the embargo that they share.
func TestAnOriginalThatAnEarlierReleaseGaveAwayHasNoHoldOnItsCopy(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"raw", "copy"} {
		c := withCopy(t, "ann")
		raw, err := c.stores[0].Resolve(c.ctx, "raw")
		c.must(err)
		copied, err := c.stores[0].Resolve(c.ctx, "copy")
		c.must(err)
		h, err := c.stores[0].Head(c.ctx, "raw")
		c.must(err)
		e := raw.Embargoes[0]
		raw.Owner, copied.Copy, h.Owner, e.Owner, e.Changed = "bob", "", "bob", "bob", raw.Created
		c.commit(raw.Put(), copied.Put(), h.Put(), catalog.DeletePrefix("table/copy/"),
			catalog.PutJSON("table/embargo/000000000001", e), catalog.PutJSON("table/embargo-last", 1))

		c.must(c.set(map[string]api.Caller{"raw": bob, "copy": ann}[first], api.SetRequest{Signal: first, Project: new(api.NoProject)}))
		c.expectReaders(eve, map[string]bool{"raw": first == "raw", "copy": first == "copy"})
	}
}

func TestGivingAwayAnOriginalDoesNotPublishACopyFromLostAndFound(t *testing.T) {
	t.Parallel()
	c := withCopy(t, "ann")
	c.must(c.set(ann, api.SetRequest{Signal: "raw", PublicFrom: new(inDays(-1))}))
	v, err := c.stores[0].Resolve(c.ctx, "copy")
	c.must(err)
	c.must(c.stores[0].Withhold(c.ctx, &v.Record))
	c.commit(v.Put())
	c.must(c.set(ann, api.SetRequest{Signal: "raw", Owner: "bob"}))
	c.expectReaders(eve, map[string]bool{"raw": true, "copy": false})
}

func TestAResultThatAnEarlierReleaseMadeFromACopyStaysWithIt(t *testing.T) {
	t.Parallel()
	c := withCopy(t, "ann")
	c.derive("result", "copy")
	result, err := c.stores[0].Resolve(c.ctx, "result")
	c.must(err)
	result.Sources = []string{"raw@1"} // without the copy's own lineage
	c.commit(result.Put())
	c.must(c.set(ann, api.SetRequest{Signal: "raw", Owner: "bob"}))
	c.must(c.set(bob, api.SetRequest{Signal: "raw", Project: new(api.NoProject)}))
	var broken error
	if c.mayRead(1, eve, "result") {
		broken = errors.New("the original's new owner has published it")
	}
	c.must(c.set(ann, api.SetRequest{Signal: "result", Project: new("ann")})) // the remedy
	c.expectReaders(eve, map[string]bool{"copy": false, "result": false})
	knownbug.Expect(t, "a result that an earlier release made from a copy", broken)
}
