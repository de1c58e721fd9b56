package found

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A join names its members by their numbers, which no copy can have. So one in lost+found comes back as a join of the copies that were made of them.

// memberSearch finds the versions that a join from lost+found is to read.
type memberSearch struct {
	versions *version.Store
	env      *upkeep.Env
	copies   map[signal.Ref][]signal.Ref // by what they were made from, and nil until a member is missed
}

// rejoin has a join name a copy of each member that has gone, and be bound by that copy's terms too. It returns the members that have none.
func (s *memberSearch) rejoin(ctx context.Context, join *version.Record) (lacking []api.Member, _ error) {
	join.Members = slices.Clone(join.Members)
	for i, m := range join.Members {
		switch now, err := s.find(ctx, &join.Signal, m); {
		case err != nil:
			return nil, err
		case now == nil:
			lacking = append(lacking, m)
		case now.Ref() != m.Ref:
			join.Members[i].Ref, join.Members[i].Nested = now.Ref(), now.VersionsRead()
			join.Sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(join.Sources, now.IDs()))))
		}
	}
	return lacking, nil
}

// MissingRows counts those in the members that a join would lack. If that can't be told, it is all of them.
func (s *memberSearch) missingRows(ctx context.Context, join version.Record) (missing int64) {
	lacking, err := s.rejoin(ctx, &join)
	if err != nil {
		lacking = join.Members
	}
	for _, m := range lacking {
		missing += m.Rows
	}
	return missing
}

// find returns a member, or else a copy of it, if the join can read either.
func (s *memberSearch) find(ctx context.Context, join *api.Signal, m api.Member) (*version.Version, error) {
	if own, err := s.bestOf(ctx, join, m, m.Ref); own != nil || err != nil {
		return own, err
	}
	if s.copies == nil {
		copies := map[signal.Ref][]signal.Ref{}
		for r, err := range s.versions.Records(ctx, "") {
			if err != nil {
				return nil, err
			} else if r.CopyOf != (signal.Ref{}) {
				copies[r.CopyOf] = append(copies[r.CopyOf], r.Ref())
			}
		}
		s.copies = copies
	}
	return s.bestOf(ctx, join, m, s.copies[m.Ref]...)
}

// bestOf returns one of some versions that the join could read as a member, and if it can one outside the trash.
func (s *memberSearch) bestOf(ctx context.Context, join *api.Signal, m api.Member, refs ...signal.Ref) (best *version.Version, _ error) {
	for _, ref := range refs {
		if best != nil && !best.InTrash {
			break
		}
		v, err := s.versions.Load(ctx, ref)
		whole := false
		if err == nil && version.CheckMember(join, m, &v.Record) == nil {
			whole, err = s.isWhole(ctx, v)
		}
		if err != nil && !errors.Is(err, errs.NotFound) {
			return nil, err
		} else if whole {
			best = v
		}
	}
	return best, nil
}

// isWhole reports whether all a version's rows are within reach, or all its members'. A restored catalog lists some whose files have gone.
func (s *memberSearch) isWhole(ctx context.Context, v *version.Version) (bool, error) {
	for _, m := range v.Members {
		if member, err := s.bestOf(ctx, &v.Signal, m, m.Ref); member == nil {
			return false, err
		}
	}
	return v.IsJoin() || s.env.IsInReach(ctx, v), nil
}

// Rejoin has a join from lost+found name a copy of each member that has gone. It returns the members that have none.
func (lf *LostAndFound) Rejoin(ctx context.Context, join *version.Record) (lacking []api.Member, _ error) {
	return (&memberSearch{versions: lf.versions, env: lf.env}).rejoin(ctx, join)
}
