package store

import (
	"context"
	"errors"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/safety"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A join has no rows for the Keeper to look after. These methods pass its requests on to its members, or refuse them.

// Redistribute moves a version's rows for good. Those of an amendment are its recording's.
func (s *Store) Redistribute(ctx context.Context, caller api.Caller, r api.RedistributeRequest) (api.Redistributed, error) {
	v, err := s.Resolve(ctx, r.Signal)
	switch {
	case err != nil:
		return api.Redistributed{}, err
	case !v.IsJoin():
		r.Signal = v.Ref().String()
		return s.Keeper.Redistribute(ctx, caller, r)
	case !v.IsAmendment():
		return api.Redistributed{}, errs.Invalid.Errorf("%s is a join, and has no rows of its own: redistribute its members, such as %s", v.Ref(), v.Members[0].Ref)
	}
	r.Signal = v.Members[0].String()
	done, err := s.Keeper.Redistribute(ctx, caller, r)
	if errors.Is(err, errs.NotFound) {
		return done, errs.Conflict.Errorf("the rows of %s are those of %s, which has been dropped: undrop that first", v.Ref(), r.Signal)
	} else if err == nil {
		done.SignalInfo, err = s.Info(ctx, v.Ref().String())
	}
	return done, err
}

// AcceptLoss makes a new version of a recording, in which what is lost in every copy is a gap.
func (s *Store) AcceptLoss(ctx context.Context, caller api.Caller, text string) (api.SignalInfo, error) {
	switch v, err := s.Resolve(ctx, text); {
	case err != nil:
		return api.SignalInfo{}, err
	case v.IsAmendment():
		return api.SignalInfo{}, errs.Invalid.Errorf("%s is an amendment of %s: drop the versions since that, accept its loss, and amend it again", v.Ref(), v.Members[0].Ref)
	case v.IsJoin():
		return api.SignalInfo{}, errs.Invalid.Errorf("%s is a join, and has no rows of its own: accept the loss of its members, and join them again", v.Ref())
	}
	return s.Keeper.AcceptLoss(ctx, caller, text)
}

// Gauge is a safety.Gauge by which a join survives what all its members do.
type Gauge struct {
	*safety.Gauge
	versions *version.Store
}

// NewGauge returns a Gauge without asking any node.
func (s *Store) NewGauge() Gauge { return Gauge{s.Keeper.NewGauge(), s.Versions} }

// Survives returns the least margin of a version's pages and rows, or -1 if some are out of reach.
func (g Gauge) Survives(ctx context.Context, sig *api.Signal) (int, error) {
	if !sig.IsJoin() {
		return g.Gauge.Survives(ctx, sig)
	}
	least := math.MaxInt
	for _, m := range sig.Members {
		now, err := g.versions.Load(ctx, m.Ref)
		margin := -1
		if err == nil && version.CheckMember(sig, m, &now.Record) == nil {
			margin, err = g.Survives(ctx, &now.Signal)
		}
		if errors.Is(err, errs.NotFound) {
			return -1, nil
		} else if err != nil {
			return 0, err
		}
		least = min(least, margin)
	}
	return least, nil
}
