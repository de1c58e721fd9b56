package table

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Check reads both copies of every row from disk, on the nodes that hold them,
// and compares them with the checksums taken when they were first written.
func (s *Store) Check(ctx context.Context, ref string) (api.Check, error) {
	snap, err := s.Open(ctx, ref)
	if err != nil {
		return api.Check{}, err
	}
	defer snap.Close()
	at := snap.current.Load()
	for first := true; ; first = false {
		pieces := slices.DeleteFunc(slices.Clone(at.pieces), func(p Piece) bool { return p.Box.From >= snap.Samples })
		found, err := s.survey(ctx, pieces, byReread, everyNode)
		if err != nil {
			return api.Check{}, err
		}
		risk := assess(snap.Ref(), pieces, found)
		if risk.UnavailableRows > 0 || first && risk.SingleRows > 0 { // they may only have moved
			if l, err := s.load(ctx, segment.Interactive, snap.Ref()); err == nil && l.same.Rev != at.rev {
				_, moved := l.visible()
				at = &placement{moved, l.same.Rev}
				continue
			}
		}
		if i := slices.IndexFunc(found, func(c []condition) bool { return readableCopies(c) == 0 }); i >= 0 {
			a, b := pieces[i].Copies[0], pieces[i].Copies[1]
			return api.Check{}, unavailableRows(snap.Ref(), pieces[i], errs.Unavailable.Errorf(
				"the copy on segment %d of node %d is %s, and that on segment %d of node %d is %s; %d of %d rows are unavailable in all",
				a.Segment, a.Node, found[i][0], b.Segment, b.Node, found[i][1], risk.UnavailableRows, snap.Rows))
		}
		var read api.Signal
		tally(&read, pieces)
		return api.Check{Ref: snap.Ref(), Rows: read.Rows, Checksum: read.Checksum, Samples: snap.Samples,
			Bytes: read.Bytes, Open: snap.Open, SingleRows: risk.SingleRows}, nil
	}
}
