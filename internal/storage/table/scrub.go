package table

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// scrubBytesPerSecond is the most that the scrubber reads from a node's disks.
const scrubBytesPerSecond = 16 << 20

// scrub reads every file, again and again, so that rot is found while the other
// copy is good. It reads a file each tick, or faster to finish in a day. Its
// order is random, so a node that often restarts still gets round to every file.
// It also puts each owner in doubt, in case a sweep notice was missed.
func (s *Store) scrub(ctx context.Context) {
	type holding struct {
		seg   *segment.Segment
		owner uint64
	}
	for sleep.For(ctx, lostPaces*s.pace) {
		var holdings []holding
		files := 1
		for _, seg := range s.segments {
			files += seg.Status().Files
			for _, owner := range seg.Owners() {
				holdings = append(holdings, holding{seg, owner})
			}
		}
		rand.Shuffle(len(holdings), func(i, j int) { holdings[i], holdings[j] = holdings[j], holdings[i] })
		share := min(scrubPaces*s.pace/time.Duration(files), s.pace)
		for _, h := range holdings {
			for name, size := range h.seg.Files(h.owner) {
				if !sleep.For(ctx, max(share, time.Duration(float64(size)/scrubBytesPerSecond*float64(time.Second)))) {
					return
				}
				_ = h.seg.Scrub(ctx, name, size) // the segment reports damage
			}
			s.doubted.add(h.owner)
		}
	}
}

// reportDamage marks as hurt the versions that need files which a read here
// found missing or rotten. A file that has merely moved is needed by none.
func (s *Store) reportDamage(ctx context.Context) (failure error) {
	byOwner := map[uint64]map[segment.Name]bool{}
	for _, name := range s.damaged.take(doubtsPerTick) {
		if byOwner[name.Owner] == nil {
			byOwner[name.Owner] = map[segment.Name]bool{}
		}
		byOwner[name.Owner][name] = true
	}
	for owner, names := range byOwner {
		if err := s.markHurt(ctx, owner, names); err != nil {
			failure = err
			for name := range names {
				s.damaged.add(name)
			}
		}
	}
	return failure
}

func (s *Store) markHurt(ctx context.Context, owner uint64, names map[segment.Name]bool) error {
	needed, err := s.needed(ctx, owner)
	if err != nil {
		return err
	}
	var ops []catalog.Op
	marked := map[signal.Ref]bool{}
	for c, refs := range needed {
		for _, ref := range refs {
			if names[c.File] && !marked[ref] {
				slog.Warn("a stored file is missing or damaged", "segment", c.Segment, "file", c.File, "signal", ref)
				marked[ref], ops = true, append(ops, catalog.Put(refKey(hurtPrefix, ref), nil))
			}
		}
	}
	if len(ops) == 0 {
		return nil
	}
	return s.commit(ctx, nil, ops...)
}
