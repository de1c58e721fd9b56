package maintain

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// No version in the catalog lists the files in lost+found, so one that has rotted is replaced from any node that has its name.
// Any node may have it, and one that is out can't say. So a file is marked as ruined only once every segment has shown that it has
// no sound copy. None can then be given one, and no node that goes out later is waited for on that file's account.

const hopePath = "/node/maintain/hope"

// lostRotPaces is the time between tries. Each asks every node, and a file that was torn by a crash never has another copy.
const lostRotPaces = 15

// noteLostRot takes up a damaged file, if it is in lost+found.
func (k *Keeper) noteLostRot(name segment.Name) {
	for id, seg := range k.files.Local() {
		if seg.IsRotten(name) && seg.IsLost(name) {
			k.lostRot.add(replica.Copy{Site: k.site(id), File: name})
		}
	}
}

// mendLostRot keeps what it can't mend for the next time, since the other copy may only be away.
func (k *Keeper) mendLostRot(ctx context.Context) (failure error) {
	deleted := func(c replica.Copy) bool {
		seg := k.files.Local()[c.Segment]
		return !seg.IsLost(c.File) && seg.Works()
	}
	for rotten := range slices.Chunk(slices.DeleteFunc(k.lostRot.take(math.MaxInt), deleted), offerFiles) {
		var files []sought
		for _, c := range rotten {
			files = append(files, sought{c.File, anySize}) // rot may have changed its own
		}
		var doubted []replica.Copy
		for i, seen := range k.where(ctx, files) {
			c := rotten[i]
			if err := k.replaceLost(ctx, c, seen); err != nil {
				failure = err
				k.lostRot.add(c)
				if !k.files.Local()[c.Segment].IsRuined(c.File) {
					doubted = append(doubted, c)
				}
			}
		}
		failure = cmp.Or(k.markRuined(ctx, doubted), failure)
	}
	return failure
}

// hope is a node's answer about some files.
type hope struct {
	// Files is those of which it may have a sound copy.
	Files []segment.Name `json:"files,omitempty"`
	// Searched is the segments that this holds for.
	Searched []int `json:"searched,omitempty"`
}

func (k *Keeper) hopeHere(_ context.Context, names []segment.Name) (h hope, _ error) {
	for id, seg := range k.files.Local() {
		files := slices.DeleteFunc(slices.Clone(names), func(name segment.Name) bool {
			size, err := seg.Size(name)
			return errors.Is(err, fs.ErrNotExist) || err == nil && size == 0 || seg.IsRotten(name)
		})
		if seg.Works() { // a disk that has just gone seems to lack every file
			h.Files, h.Searched = append(h.Files, files...), append(h.Searched, id)
		}
	}
	return h, nil
}

// markRuined marks those of some rotten files that have no sound copy, if every segment that lost+found may need can be searched.
func (k *Keeper) markRuined(ctx context.Context, rotten []replica.Copy) error {
	if len(rotten) == 0 {
		return nil
	}
	var names []segment.Name
	for _, c := range rotten {
		names = append(names, c.File)
	}
	all, err := k.lostEveryone(ctx, nil)
	if err != nil {
		return err
	}
	replies, _ := askAll[hope](ctx, k, hopePath, names)
	hoped := map[segment.Name]bool{}
	for node, n := range k.files.Roster().Nodes {
		if n.State != member.Removed && len(without(without(n.Segments, all.spared.Segments...), replies[node].Searched...)) > 0 {
			return nil
		}
		for _, name := range replies[node].Files {
			hoped[name] = true
		}
	}
	for _, c := range rotten {
		k.files.Local()[c.Segment].SetRuined(c.File, !hoped[c.File])
	}
	return nil
}

func (k *Keeper) replaceLost(ctx context.Context, rotten replica.Copy, seen []sighting) error {
	seg := k.files.Local()[rotten.Segment]
	err := errs.Unavailable.Errorf("file %s in the lost+found of segment %d is damaged, and no other copy is within reach", rotten.File, rotten.Segment)
	for _, s := range seen {
		o := lostOffer{sought: sought{rotten.File, s.Size}, Sources: []replica.Copy{{Site: s.Site, File: rotten.File}}}
		if err = k.fetchLost(ctx, seg, o); err == nil {
			slog.Warn("replaced a damaged file in lost+found", "segment", rotten.Segment, "file", rotten.File)
			break
		} else if !errors.Is(err, errs.Corrupt) && ctx.Err() == nil { // that copy may be sound, as on an old disk that has returned
			seg.SetRuined(rotten.File, false)
		}
	}
	return err
}
