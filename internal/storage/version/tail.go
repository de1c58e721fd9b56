package version

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// The tail of an open ingest or load is its batches that are in no page yet. Each has a record
// in the catalog, and every reader takes them all. So they are folded by their gaps as well as by their number.

// A tail gathers about tailGaps gaps between folds.
const (
	tailGapBits = 18
	tailGaps    = 1 << tailGapBits
)

// GapsIn counts the gaps of some pieces.
func GapsIn(pieces []replica.Piece) (gaps int) {
	for _, p := range pieces {
		gaps += len(p.Gaps)
	}
	return gaps
}

// FoldDue reports whether a tail is to be folded after a batch, for the number of its batches or for their gaps.
// No node knows the others' batches. So a batch's turn comes in proportion to its gaps, by multiples of the golden ratio, which keep step with no pattern.
func (s *Store) FoldDue(index int64, batch []replica.Piece) (byCount, byGaps bool) {
	const golden = 0x9e3779b97f4a7c15
	turn := int(uint64(index+1) * golden >> (64 - tailGapBits))
	return (index+1)%int64(max(1, s.Leaf/2/len(batch))) == 0, turn < GapsIn(batch)
}

// PutBatch saves the record of a batch. It is in the form of a page, since JSON would take ten times the room for gaps.
func PutBatch(owner uint64, index int64, pieces []replica.Piece) catalog.Op {
	return catalog.Put(BatchKey(owner, index), (&manifest.Page{Pieces: pieces}).Encode()).IfRoom()
}

// DecodeBatches parses the records of batches.
func DecodeBatches(entries []catalog.Entry) ([]Batch, error) {
	batches := make([]Batch, len(entries))
	for i, e := range entries {
		batches[i].Index = int64(NumberIn(e.Key))
		if manifest.IsPage(e.Value) {
			page, err := manifest.Decode(e.Value)
			if err != nil {
				return nil, err
			}
			batches[i].Pieces = page.Pieces
		} else if err := e.Decode(&batches[i].Pieces); err != nil { // as an earlier release's ingest saved it
			return nil, err
		}
	}
	return batches, nil
}

// decodeTail is DecodeBatches with the gaps left packed. Nothing beyond a missing batch can be folded, so a tail may have millions.
func decodeTail(entries []catalog.Entry) (batches []Batch, _ error) {
	for i := range entries {
		one, err := DecodeBatches(entries[i:][:1])
		if err != nil {
			return nil, err
		}
		for j, p := range one[0].Pieces {
			one[0].Pieces[j].Gaps, one[0].Pieces[j].PackedGaps = nil, manifest.PackGaps(p.Gaps)
		}
		batches = append(batches, one[0])
	}
	return batches, nil
}

// LoadToFold is Load with only as much of a tail as one fold should take, if each batch has so many gaps. cut says that there may be more.
func (s *Store) LoadToFold(ctx context.Context, ref signal.Ref, gaps int) (v *Version, cut bool, err error) {
	if v, err = s.LoadWithoutTail(ctx, ref); err != nil || !v.Open {
		return v, false, err
	}
	most := min(catalog.MaxOps/2, 2*tailGaps/max(1, gaps))
	entries, _, err := s.Catalog.List(ctx, TailOf(v.Holding.Owner), catalog.ListOptions{Limit: most})
	if err == nil {
		v.Tail, err = DecodeBatches(entries)
	}
	return v, len(entries) == most, err
}
