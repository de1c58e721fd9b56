package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

const sizePath = "/node/maintain/size"

// sizeRequest asks for the size of a shard, and unless Grain is 0 for its slices.
type sizeRequest struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Grain   int64           `json:"grain,omitempty"`
	// Labelled asks that every committed file be counted.
	Labelled bool `json:"labelled,omitempty"`
}

type shardSize struct {
	segment.Digest
	Slices []placement.Slice `json:"slices,omitempty"`
}

func (rep *Repairer) askSize(ctx context.Context, site replica.Site, g placement.Group, grain int64) (size shardSize, err error) {
	err = rep.peers.Call(ctx, site.Node, sizePath, sizeRequest{Segment: site.Segment, Group: g, Grain: grain}, &size)
	return size, err
}

func (rep *Repairer) sizeHere(ctx context.Context, r sizeRequest) (shardSize, error) {
	if rep.files.Local()[r.Segment] == nil {
		return shardSize{}, errs.NotFound.Errorf("node %d has no segment %d", rep.versions.Node, r.Segment)
	}
	if r.Labelled {
		if ungrouped, err := rep.collector.LabelAll(ctx); err != nil || len(ungrouped) > 0 {
			return shardSize{}, cmp.Or(err, errs.Unavailable.Errorf("node %d has files whose groups it can't tell yet", rep.versions.Node))
		}
	}
	return rep.sizeOf(upkeep.Shard{Segment: r.Segment, Group: r.Group}, r.Grain), nil
}

func (rep *Repairer) sizeOf(sh upkeep.Shard, grain int64) shardSize {
	size := shardSize{Digest: rep.env.DigestOf(sh)}
	if grain > 0 {
		size.Slices = rep.slicesOf(sh, grain)
	}
	return size
}

func (rep *Repairer) slicesOf(sh upkeep.Shard, grain int64) []placement.Slice {
	var files []placement.Slice
	for entries := range rep.env.BatchesOf(sh) {
		for _, e := range entries {
			files = append(files, placement.Slice{From: e.Label.Piece(), Bytes: e.Size, Room: e.Room(), Role: label.RoleOf(e)})
		}
	}
	return placement.Gather(files, grain)
}

// sizeOfGroup returns the size of the largest among a shard and the shards on its group's homes. One home may have only some of the files,
// which would fit where all do not. short says that some home lacks files, or does not answer.
func (rep *Repairer) sizeOfGroup(ctx context.Context, sh upkeep.Shard, homes placement.Slots, grain int64) (largest shardSize, short bool) {
	own, roster := rep.sizeOf(sh, grain), rep.files.Roster()
	sizes := make([]shardSize, homes.Len())
	largest = own
	for slot, home := range homes.All() {
		if home == rep.env.Site(sh.Segment) {
			sizes[slot] = own
		} else if !roster.Failed[home.Segment] && roster.IsLive(home.Node) && rep.files.Reachable(roster, home.Node) {
			sizes[slot], _ = rep.askSize(ctx, home, sh.Group, grain) // one that does not answer counts as empty
		}
		if sizes[slot].Bytes > largest.Bytes {
			largest = sizes[slot]
		}
	}
	return largest, slices.ContainsFunc(sizes, func(size shardSize) bool {
		if sh.Group.K > 0 { // the files of one stripe differ in size
			return size.Files < max(own.Files, largest.Files)
		}
		return size.Bytes < largest.Bytes
	})
}
