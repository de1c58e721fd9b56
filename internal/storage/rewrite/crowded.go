package rewrite

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file says when the spares must go early, for their room.

const crowdingPath = "/node/maintain/crowding"

// crowding counts the segments in use that are full, and those that are tight.
type crowding struct {
	Full  int `json:"full,omitempty"`
	Tight int `json:"tight,omitempty"`
}

func (c *crowding) count(full, tight bool) {
	if full {
		c.Full++
	} else if tight {
		c.Tight++
	}
}

func (c *crowding) isSevere(r *replica.Roster) bool {
	return c.Full > 0 || c.Tight > 0 && 4*c.Tight >= len(r.Sites)
}

func (rw *Rewriter) crowdingHere(context.Context, struct{}) (c crowding, _ error) {
	for id, seg := range rw.files.Local() {
		tight := seg.ExtraRoom() == 0 // which looks at the disk
		if status := seg.Status(); status.Failure == nil && rw.files.Roster().Works(rw.env.Site(id)) {
			c.count(status.Full, tight)
		}
	}
	return c, nil
}

// needsRoomOfSpares reports whether spares should be freed early, because a disk is full or a quarter of the disks are tight.
// Only a disk's own node withdraws its notice of that, so the notices may be stale. They only say which nodes to ask.
func (rw *Rewriter) needsRoomOfSpares(ctx context.Context) bool {
	r := rw.files.Roster()
	var noticed, found crowding
	var nodes []int
	for _, site := range r.Sites {
		if full, tight := r.Full[site.Segment], r.Tight[site.Segment]; full || tight {
			noticed.count(full, tight)
			nodes = append(nodes, site.Node)
		}
	}
	if !noticed.isSevere(r) {
		return false
	}
	if spares, _, err := rw.versions.Catalog.List(ctx, version.SparePrefix, catalog.ListOptions{Limit: 1, KeysOnly: true}); err != nil || len(spares) == 0 {
		return false
	}
	replies, _ := upkeep.AskSome[crowding](ctx, rw.env, upkeep.Union(nodes), crowdingPath, struct{}{})
	for _, c := range replies {
		found = crowding{found.Full + c.Full, found.Tight + c.Tight}
	}
	return found.isSevere(r)
}
