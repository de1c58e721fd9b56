package found

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// An ingest that is resumed between two restores with loss may have had a batch acknowledged twice, with different samples.
// It is then listed once for each try. Try n has the nth form of each batch, or its last if it has fewer.
// Only the files' dates show the order. They decide which batches go together, but never whether one is listed.

// tryMark parts the name of a note from the number of a try, in an ID.
const tryMark = ".try"

// triesAt returns all that is to be listed of an ingest that never closed, given its full notes. It also returns the nodes that may have more.
func (lf *LostAndFound) triesAt(ctx context.Context, notes map[segment.Name]*Source) ([]*Source, []int, error) {
	fullest, unsearched, err := lf.fullestOf(ctx, notes)
	if err != nil || fullest == nil {
		return nil, unsearched, err
	}
	// A note's pages have only one try's batches, so any others show only from the earliest.
	names := furthestFirst(notes)
	first := names[len(names)-1]
	if notes[first].PagedTo() == fullest[0].PagedTo() {
		return fullest, unsearched, nil
	}
	tries, silent, err := lf.gatherBatches(ctx, first, notes[first], false)
	if unsearched = upkeep.Union(unsearched, silent); errors.Is(err, errs.NotFound) || err == nil && len(tries) == 1 {
		return fullest, unsearched, nil
	} else if err != nil {
		return nil, nil, err
	}
	return append(tries, fullest...), unsearched, nil // the pages may list batches whose own notes are gone
}

// distinctTries takes the forms in which one batch was written, and returns one for each distinct set of samples, the oldest first.
func (lf *LostAndFound) distinctTries(ctx context.Context, src *Source, tries [][]replica.Piece, summed bool) ([][]replica.Piece, error) {
	if len(tries) == 1 && !summed {
		return tries, nil
	}
	bySum := map[uint64][]replica.Piece{}
	var files []sought // the first of each try
	var sums []uint64
	// Sums don't show gaps. Of tries with one sum the last is kept, which must always be the same one.
	gaps := func(pieces []replica.Piece) (n int) {
		for _, p := range pieces {
			n += len(p.Gaps)
		}
		return n
	}
	slices.SortFunc(tries, func(a, b []replica.Piece) int {
		return cmp.Or(cmp.Compare(gaps(b), gaps(a)), cmp.Compare(a[0].Copies[0].File.Serial, b[0].Copies[0].File.Serial))
	})
	for _, pieces := range tries {
		sum, err := lf.sumUp(ctx, src, pieces)
		if errors.Is(err, replica.ErrEveryCopyBad) {
			continue
		} else if err != nil {
			return nil, err
		}
		bySum[sum] = pieces
		files, sums = append(files, sought{Name: pieces[0].Copies[0].File, Size: pieces[0].Size}), append(sums, sum)
	}
	if len(bySum) < 2 {
		return slices.Collect(maps.Values(bySum)), nil
	}
	written := map[uint64]int64{}
	sightings, err := lf.where(ctx, files)
	if err != nil {
		return nil, err
	}
	date := func(sum uint64) int64 { return cmp.Or(written[sum], math.MaxInt64) }
	for i, seen := range sightings {
		for _, s := range seen {
			if !s.Written.IsZero() {
				written[sums[i]] = min(date(sums[i]), s.Written.UnixNano()) // a copy that was made again is newer
			}
		}
	}
	var distinct [][]replica.Piece
	for _, sum := range slices.SortedFunc(maps.Keys(bySum), func(a, b uint64) int { return cmp.Or(cmp.Compare(date(a), date(b)), cmp.Compare(a, b)) }) {
		distinct = append(distinct, bySum[sum])
	}
	return distinct, ctx.Err()
}
