package replica

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// scrubPaces is the time allowed for a round of a segment with many files: six days, which leaves one to spare in a week.
const scrubPaces = 6 * 24 * 60 * 60 / 2

// restPaces is the pause before each round.
const restPaces = 30

// restsPerRead is how many times as long as a read took the scrubber then rests, if it has time in hand.
const restsPerRead = 20

// Scrub reads every file again and again until ctx ends, so that rot is found while it can be mended.
// Each segment reads a file a tick, or fewer on a busy machine, but always enough to go round in a week. After an owner's
// files on a segment it calls passed, perhaps from several goroutines at once. describe gives the box and Sum that a file should have.
func (s *Store) Scrub(ctx context.Context, describe func(segment.Entry) Piece, passed func(owner uint64)) {
	var segments sync.WaitGroup
	for _, seg := range s.segments {
		segments.Go(func() {
			for sleep.For(ctx, restPaces*s.pace) {
				s.scrubRound(ctx, seg, describe, passed)
			}
		})
	}
	segments.Wait()
}

// scrubRound goes in random order, so that a node that often restarts still gets to every file.
func (s *Store) scrubRound(ctx context.Context, seg *segment.Segment, describe func(segment.Entry) Piece, passed func(owner uint64)) {
	owners := seg.Owners()
	rand.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	share, due, rest := scrubPaces*s.pace/time.Duration(1+seg.Status().Files), monotonic.Now(), s.pace
	for _, owner := range owners {
		files := seg.Entries(owner)
		rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		for _, e := range files {
			if due = due.Add(share); !sleep.For(ctx, min(rest, time.Until(due))) {
				return
			}
			if seg.Unlisted(e.Name) { // it has been collected meanwhile, which is no damage
				continue
			}
			began := monotonic.Now()
			scrubFile(ctx, seg, e, describe(e))
			rest = max(s.pace, restsPerRead*time.Since(began))
		}
		passed(owner)
	}
}

// scrubFile scrubs a file, and tests the Sum of p if that has one. The segment reports any damage.
func scrubFile(ctx context.Context, seg *segment.Segment, e segment.Entry, p Piece) {
	if p.Sum == 0 || p.Size != e.Size {
		_ = seg.Scrub(ctx, e.Name, e.Size)
		return
	}
	rows := &rowSummer{piece: p}
	if seg.ScrubInto(ctx, e.Name, e.Size, rows) == nil && (rows.sum != p.Sum || seg.IsRotten(e.Name)) {
		judge(ctx, seg, segment.Background, e.Name, p)
	}
}

func (s *Store) noteDamage(name segment.Name) {
	s.damaged.Lock()
	defer s.damaged.Unlock()
	s.damaged.reports[name]++
}

// Damaged returns the files that reads here found missing or rotten, and how often.
func (s *Store) Damaged() map[segment.Name]int {
	s.damaged.Lock()
	defer s.damaged.Unlock()
	return maps.Collect(maps.All(s.damaged.reports)) // a clone would have all the room that the map once needed
}

// ForgetDamage takes away some reports of a file, once they have been dealt with. Any later ones stay.
func (s *Store) ForgetDamage(name segment.Name, reports int) {
	s.damaged.Lock()
	defer s.damaged.Unlock()
	if s.damaged.reports[name] -= reports; s.damaged.reports[name] <= 0 {
		delete(s.damaged.reports, name)
	}
}
