package read

import (
	"context"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// gapsAtOnce is about how many stored gaps a listing holds.
const gapsAtOnce = 1 << 15

// ListGaps yields the Gaps of a box a few at a time, in order, and if apart is set with each sample once. It ends at the first error.
//
// It cuts the list only at times that no gap touches. Where one gap spans very many others, it waits for a turn to hold them all.
func (snap *Snapshot) ListGaps(ctx context.Context, box signal.Box, apart bool) iter.Seq2[[]signal.Gap, error] {
	return func(yield func([]signal.Gap, error) bool) {
		if apart { // that is for users, and the list as stored is for verify
			if err := snap.CheckGapsPlaced(ctx); err != nil {
				yield(nil, err)
				return
			}
		}
		for rest := box; rest.From < rest.To; {
			gaps, next, err := snap.firstGaps(ctx, rest, apart)
			if rest.From = next; !yield(gaps, err) || err != nil {
				return
			}
		}
	}
}

// firstGaps returns one part of that list, and the sample at which the next begins.
func (snap *Snapshot) firstGaps(ctx context.Context, box signal.Box, apart bool) (gaps []signal.Gap, next int64, err error) {
	allowance := snap.store.Large.Allow(4 * gapsAtOnce)
	defer allowance.End()
	for most := gapsAtOnce; ; most *= 4 {
		part, stored := box, 0
		if part.To, stored, err = snap.endOfGaps(ctx, box.From, box.To, most); err != nil {
			return nil, 0, err
		}
		if err = allowance.Spend(ctx, stored); err != nil {
			return nil, 0, err
		}
		if gaps, err = snap.Gaps(ctx, part); err != nil {
			return nil, 0, err
		}
		if next = part.To; part.To < box.To {
			whole := wholeGaps(gaps, part.To)
			if whole == 0 && len(gaps) > 0 {
				continue
			} else if whole < len(gaps) {
				gaps, next = gaps[:whole], gaps[whole].From
			}
		}
		if apart {
			gaps, err = signal.Apart(gaps)
		}
		return gaps, next, err
	}
}

// wholeGaps returns how many of the first gaps, of some that are cut off at an end, touch neither that nor the rest.
func wholeGaps(gaps []signal.Gap, end int64) (whole int) {
	reach := int64(-signal.Far)
	for i, g := range gaps {
		if reach < g.From {
			whole = i
		}
		reach = max(reach, g.To)
	}
	if reach < end {
		return len(gaps)
	}
	return whole
}

// endOfGaps returns where in [from, to) the first so many stored gaps have ended, and how many the pieces before that have.
func (snap *Snapshot) endOfGaps(ctx context.Context, from, to int64, most int) (end int64, stored int, _ error) {
	end = to
	for _, m := range snap.members {
		own, some, err := m.stored.endOfGaps(ctx, max(from, -signal.Far)-m.First, end-m.First, max(1, most/len(snap.members)))
		if err != nil {
			return 0, 0, err
		}
		end, stored = own+m.First, stored+some
	}
	if snap.IsJoin() {
		return end, stored, nil
	}
	for p, err := range snap.gappedPieces(ctx, from, to) {
		if err != nil || p.Box.From >= max(end, 1) {
			return end, stored, err
		}
		if stored += len(p.Gaps); stored >= most && from < p.Box.To && p.Box.To < snap.Samples {
			end = min(end, p.Box.To)
		}
	}
	return end, stored, nil
}
