package maintain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// repeatRest is how many times as long as its last walk a repeatCounter rests.
const repeatRest = 50

// repeatCounter finds the files of lost+found here that the margins count already, under a version's name or another of its own.
type repeatCounter struct {
	*Keeper
	// bytes has their sizes, by the shares that they are in.
	bytes atomic.Pointer[map[share]int64]

	walked map[share]segment.Digest // as they were before the last walk
	due    time.Time
}

// of returns the bytes of a share that are not to be counted.
func (c *repeatCounter) of(sh share) int64 {
	if bytes := c.bytes.Load(); bytes != nil {
		return (*bytes)[sh]
	}
	return 0
}

func (c *repeatCounter) step(ctx context.Context) error {
	if restored, err := c.restoredEntry(ctx); err != nil || restored.Rev == 0 || time.Until(c.due) > 0 {
		return err
	}
	groups, _, err := c.followGroups(ctx)
	if err != nil {
		return err
	}
	began, now := monotonic.Now(), map[share]segment.Digest{}
	for sh, has := range c.shares(groups) {
		now[sh] = has.digest
	}
	if maps.Equal(now, c.walked) {
		return nil
	}
	holdings, err := c.versions.FoundHoldings(ctx)
	if err != nil {
		return err
	}
	found := owners{}
	for _, h := range holdings {
		found[h.Owner] = true
	}
	c.bytes.Store(new(c.walk(groups, found)))
	if c.walked, c.due = now, monotonic.Now().Add(repeatRest*time.Since(began)); len(found) == 0 {
		c.due = began.Add(retryPaces * c.versions.Pace)
	}
	return nil
}

// walk goes through the files of lost+found's owners. Of a file's names, every disk picks the same to count: a version's, or else the one with most homes.
func (c *repeatCounter) walk(groups *placement.Groups, found owners) map[share]int64 {
	bytes := map[share]int64{}
	for id, seg := range c.files.Local() {
		for owner := range found {
			for _, e := range seg.Entries(owner) {
				own, err := placement.ParseGroup(e.Label.Group)
				counts := func(other segment.Entry) bool {
					g, err := placement.ParseGroup(other.Label.Group) // or it has no label yet
					return err == nil && (!found[other.Name.Owner] || cmp.Or(g.Further.Len()-own.Further.Len(), cmp.Compare(other.Name.Owner, owner)) > 0)
				}
				if err == nil && slices.ContainsFunc(seg.EntriesOf(e.Name), counts) {
					bytes[share{id, groups.Part(own, e.Label.Piece()).Group}] += e.Size
				}
			}
		}
	}
	return bytes
}
