package store

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// A record says only that its stripes were once proven. They do not count as such while they could not lose a rack,
// which Info finds from the manifest. These methods have what is read from the catalog alone agree with it.

// List returns a page of signals.
func (s *Store) List(ctx context.Context, r api.ListRequest) (api.SignalList, error) {
	list, err := s.Versions.List(ctx, r)
	if err != nil {
		return list, err
	}
	return list, s.checkProofs(ctx, list.Signals)
}

// Describe returns a version as List would.
func (s *Store) Describe(ctx context.Context, ref signal.Ref) (api.Signal, error) {
	sig, err := s.Versions.Describe(ctx, ref)
	one := []api.Signal{sig}
	if err == nil {
		err = s.checkProofs(ctx, one)
	}
	return one[0], err
}

// checkProofs shows as unproven the signals whose stripes are crowded into a rack. It reads manifests only while some may be.
// It also gives each join the seal of its members.
func (s *Store) checkProofs(ctx context.Context, signals []api.Signal) error {
	ctx = catalog.ReadingAt(ctx, 0) // a listing may be of an earlier revision, but the files are where they are now
	inDoubt := map[placement.Code]bool{}
	for i, sig := range signals {
		if sig.IsJoin() && len(s.Files.Roster().Nodes) >= placement.LeastNodes {
			var err error
			if signals[i].Seal, err = s.sealOfJoin(ctx, &sig); err != nil {
				return err
			}
		}
		if sig.Seal == nil || !sig.Seal.Proven {
			continue
		}
		code := placement.Code{K: sig.Seal.Data, M: sig.Seal.Parity}
		if _, asked := inDoubt[code]; !asked {
			var err error
			if inDoubt[code], err = s.MayBeCrowded(ctx, code); err != nil {
				return err
			}
		}
		if !inDoubt[code] {
			continue
		}
		if info, err := s.Info(ctx, sig.Ref().String()); err != nil || info.Seal == nil || !info.Seal.Proven {
			signals[i].Seal = sig.Seal.Unproven()
		}
	}
	return ctx.Err()
}

func (s *Store) sealOfJoin(ctx context.Context, join *api.Signal) (*api.Seal, error) {
	members, err := s.DescribeMembers(ctx, join)
	if err == nil {
		err = s.checkProofs(ctx, members)
	}
	seals := make([]*api.Seal, len(join.Members))
	for i, member := range members {
		seals[i] = member.Seal
	}
	return api.LeastSeal(seals), err
}
