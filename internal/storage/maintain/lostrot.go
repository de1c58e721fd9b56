package maintain

import (
	"context"
	"log/slog"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// No version in the catalog lists the files in lost+found, so one that has rotted is replaced from any node that has its name.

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
		for i, seen := range k.where(ctx, files) {
			if err := k.replaceLost(ctx, rotten[i], seen); err != nil {
				failure = err
				k.lostRot.add(rotten[i])
			}
		}
	}
	return failure
}

func (k *Keeper) replaceLost(ctx context.Context, rotten replica.Copy, seen []sighting) error {
	err := errs.Unavailable.Errorf("file %s in the lost+found of segment %d is damaged, and no other copy is within reach", rotten.File, rotten.Segment)
	for _, s := range seen {
		o := lostOffer{sought: sought{rotten.File, s.Size}, Sources: []replica.Copy{{Site: s.Site, File: rotten.File}}}
		if err = k.fetchLost(ctx, k.files.Local()[rotten.Segment], o); err == nil {
			slog.Warn("replaced a damaged file in lost+found", "segment", rotten.Segment, "file", rotten.File)
			break
		}
	}
	return err
}
