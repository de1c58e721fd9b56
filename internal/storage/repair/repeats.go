package repair

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// repeatRest is how many times as long as its last walk a repeatCounter rests.
const repeatRest = 50

// repeatCounter finds the files of lost+found on this node that are hard links to files which the margins count already.
type repeatCounter struct {
	versions *version.Store
	env      *upkeep.Env

	last atomic.Pointer[repeats]

	links int64 // linkChanges at the last step
	due   time.Time
}

// repeats is the outcome of a walk. It holds until a link comes or goes, or one of its shards does.
type repeats struct {
	bytes map[upkeep.Shard]int64 // not to be counted
	links int64                  // linkChanges before the walk
}

// linkChanges adds up those of this node's segments.
func linkChanges(files *replica.Store) (changes int64) {
	for _, seg := range files.Local() {
		changes += seg.LinkChanges()
	}
	return changes
}

// holds reports whether a walk is still right, given the shards that there are. It is false if r is nil.
func (r *repeats) holds(links int64, exists func(upkeep.Shard) bool) bool {
	if r == nil || r.links != links {
		return false
	}
	for sh := range r.bytes {
		if !exists(sh) {
			return false
		}
	}
	return true
}

// step walks once the links here have been still for a step. By then the other nodes have collected the same files.
func (c *repeatCounter) step(ctx context.Context) error {
	before := c.links
	if c.links = linkChanges(c.versions.Files); c.links != before || time.Until(c.due) > 0 {
		return nil
	}
	groups, _, err := c.env.FollowGroups(ctx)
	if err != nil {
		return err
	}
	shards := sync.OnceValue(func() map[upkeep.Shard]upkeep.ShardInfo { return maps.Collect(c.env.Shards(groups)) })
	if c.last.Load().holds(c.links, func(sh upkeep.Shard) bool { return shards()[sh].Digest.Files > 0 }) {
		return nil
	}
	holdings, err := c.versions.FoundHoldings(ctx)
	if err != nil {
		return err
	}
	began, found := monotonic.Now(), upkeep.Owners{}
	for _, h := range holdings {
		found[h.Owner] = true
	}
	if bytes, labelled := c.walk(groups, found); labelled {
		c.last.Store(&repeats{bytes, c.links})
	}
	if c.due = monotonic.Now().Add(repeatRest * time.Since(began)); len(found) == 0 {
		c.due = began.Add(upkeep.RetryPaces * c.versions.Pace)
	}
	return nil
}

// walk goes through the files of lost+found's owners. Of a file's names, every disk picks the same to count: a version's, or else the one with most homes.
// It gives up at a name that has no label yet, and so may be counted at any moment.
func (c *repeatCounter) walk(groups *placement.Groups, found upkeep.Owners) (bytes map[upkeep.Shard]int64, labelled bool) {
	bytes = map[upkeep.Shard]int64{}
	for id, seg := range c.versions.Files.Local() {
		for owner := range found {
			for _, e := range seg.Entries(owner) {
				own, unlabelled := placement.ParseGroup(e.Label.Group)
				counted := false
				for _, other := range seg.EntriesOf(e.Name) {
					if other.Name == e.Name || other.Name.Owner == segment.Unclaimed || other.Label == label.Old { // the last two are in no group
						continue
					}
					g, err := placement.ParseGroup(other.Label.Group)
					if err != nil && version.IsNote(other.Name) { // one that is not listed has no label for as long as its ingest stays open
						continue
					} else if cmp.Or(unlabelled, err) != nil {
						return nil, false
					}
					counted = counted || !found[other.Name.Owner] || cmp.Or(g.Further.Len()-own.Further.Len(), cmp.Compare(other.Name.Owner, owner)) > 0
				}
				if counted {
					bytes[upkeep.Shard{Segment: id, Group: groups.Part(own, e.Label.Piece()).Group}] += e.Size
				}
			}
		}
	}
	return bytes, true
}
