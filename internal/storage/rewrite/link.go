package rewrite

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// mostInHand bounds the pieces that wait for the rest of their stripes. It is more than a seal deals at once.
const mostInHand = 64 * version.Chunk

// link has w list some pieces of a manifest in lost+found, in the stripes that they have.
func (m *rowMover) link(ctx context.Context, w *version.Mover, pieces iter.Seq2[replica.Piece, error]) error {
	var run []replica.Piece
	partial := replica.PartialStripes{}
	for p, err := range pieces {
		if err != nil {
			return err
		}
		partial.Add(p)
		if run = append(run, p); len(run) == mostInHand || len(run) >= version.Chunk && len(partial) == 0 {
			if err := m.linkRun(ctx, w, run, partial); err != nil {
				return err
			}
			run, partial = nil, replica.PartialStripes{}
		}
	}
	return m.linkRun(ctx, w, run, partial)
}

// linkRun links the stripes of some pieces. It encodes afresh any piece whose stripe is incomplete, as at the end of an ingest that was open at the backup.
func (m *rowMover) linkRun(ctx context.Context, w *version.Mover, run []replica.Piece, partial replica.PartialStripes) error {
	var whole []*replica.Stripe
	for _, p := range run {
		if len(p.Companions()) > 0 && !partial.Has(p) && placement.FirstGroup(p).Code() == w.Code() {
			whole = append(whole, p.Stripe)
		}
	}
	linked, err := m.lostFound.LinkListed(ctx, w, whole, len(m.unfound) > 0)
	if err != nil {
		return err
	}
	var rest []replica.Piece
	var at []int
	for i, p := range run {
		if p.Stripe != nil && linked[p.Stripe.Name()] != nil {
			run[i] = found.InStripe(w, p, linked[p.Stripe.Name()])
		} else {
			rest, at = append(rest, p), append(at, i)
		}
	}
	if len(rest) > 0 {
		for lap := range slices.Chunk(rest, placement.Lap(len(m.files.Roster().Nodes), int64(len(rest)), w.Code())) {
			if err := m.encodeLap(ctx, w, lap, m.lostFound.SurveyFound); err != nil {
				return err
			}
		}
	}
	for k, i := range at {
		run[i] = rest[k]
	}
	return w.AddStripes(run)
}
