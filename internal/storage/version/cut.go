package version

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// The spare of an append to a sealed recording continues that one's stripes. When those must go, the spare is cut from them,
// and keeps its own copies for the rest of its time. Those are all that a read or a job ever takes from it.

// ErrSpareShared says that a spare can't be cut until the later versions have given it up.
var ErrSpareShared = errs.Unavailable.Errorf("a later version still continues its spare")

// MustCutSpare reports whether a version's spare is copies that continue stripes which must go. One that is stripes itself is due at the proof.
func (s *Store) MustCutSpare(ctx context.Context, r *Record) (bool, error) {
	if !r.HasSpare() || !r.mayHaveParent() {
		return false, nil
	}
	spare, err := s.Holding(ctx, r.Spare)
	if err != nil || !spare.Code.IsCopies() {
		return false, err
	}
	under, err := s.StripesUnder(ctx, spare.Parent)
	return under.MustGo(s.RoomForStripes()), err
}

// CutSpare has such a spare give up all but the copies that only it keeps, if showWhole returns nil.
// It returns the version of the holding from which it has been cut, whose own spare that may be.
func (s *Store) CutSpare(ctx context.Context, v *Version, showWhole func() error) (earlier signal.Ref, _ error) {
	var kept holding.Graph
	var parent *Holding
	for held, err := range s.Chain(ctx, v.Spare) {
		if err != nil {
			return earlier, err
		}
		//guard:cut-unshared held.Refs > 1
		if held.Refs > 1 || !held.Code.IsCopies() || len(kept) == catalog.MaxOps/2 {
			parent = held
			break
		}
		kept = append(kept, held)
	}
	if parent == nil { // another has just cut it
		return earlier, ErrRaced
	} else if len(kept) == 0 {
		return earlier, ErrSpareShared
	}
	//guard:cut-stripes-whole showWhole() => error(nil)
	if err := showWhole(); err != nil {
		return earlier, err
	}
	cut := make([]Holding, len(kept))
	for i, held := range kept {
		cut[i] = *held
		cut[i].CutAt = parent.Totals().To
	}
	cut[len(cut)-1].Parent = HoldingID{}
	same, ops, err := holding.Apply(append(kept, parent), holding.Edit{Save: cut})
	if err != nil {
		return earlier, err
	}
	//guard:cut-holdings same
	return parent.Ref, s.Commit(ctx, append(same, v.Same), ops...)
}
