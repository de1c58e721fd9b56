package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// rewrite writes the copies of a piece again, after giving its group new homes if the old ones have gone.
func (in *Ingester) rewrite(ctx context.Context, v *version.Version, p replica.Piece, data []byte) error {
	s := in.versions
	groups, err := s.Groups(ctx)
	if err != nil {
		return err
	}
	if p.Stripe != nil {
		return in.rewriteSealed(ctx, v, groups, p, data)
	}
	if err := s.Resettle(ctx, groups.Find(p), v.OnSegments); err != nil {
		return err
	}
	var failures []error
	copies := groups.Locate(p).Copies
	for _, c := range copies {
		if err := s.Files.Overwrite(ctx, c, data); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == 0 || len(failures) == len(copies) {
		return cmp.Or(failures...)
	}
	// A home may be out of reach, and not yet seen to be down. The rows are then as safe as any others that it has, once the janitor knows of them.
	if err := s.Commit(ctx, nil, version.MarkDegraded(v.Ref())); err != nil || errors.Is(failures[0], rpc.ErrUnreachable) {
		return err
	}
	return failures[0]
}

// rewriteSealed is rewrite for a piece in a stripe, which needs only its own home. The janitor may then be able to decode the rest.
func (in *Ingester) rewriteSealed(ctx context.Context, v *version.Version, groups *placement.Groups, p replica.Piece, data []byte) (err error) {
	s, group, located := in.versions, groups.Find(p), groups.Locate(p)
	if gone := s.GoneSlots(group); !slices.Contains(gone, p.Role) {
		err = s.Files.Overwrite(ctx, located.Copies[0], data)
	} else if err = s.ResettleSlots(ctx, group, []int{p.Role}, nil); errors.Is(err, version.ErrTooFewNodes) {
		if s.Files.Serves(located.Copies[0]) { // it is being drained, which awaits a narrower code
			err = s.Files.Overwrite(ctx, located.Copies[0], data)
		} else {
			err = in.doWithoutHome(ctx, group, located, gone)
		}
	}
	if err != nil {
		return err
	}
	return s.Commit(ctx, nil, version.MarkDegraded(v.Ref()))
}

// healOlder also writes a lost piece into the stripe that it had before a reseal, which may then give its other lost pieces. A failure costs only that.
func (in *Ingester) healOlder(ctx context.Context, v *version.Version, p replica.Piece, data []byte) {
	older, _ := in.versions.Fallbacks(ctx, &v.Record)
	for _, held := range older {
		for old, err := range held.During(in.versions.Opener(ctx, segment.Interactive, v.Groups), p.Box.From, p.Box.To) {
			if err == nil && old.Stripe != nil && !old.IsUnwritten() && old.Box == p.Box && old.Sum == p.Sum {
				_ = version.UntilSettled(ctx, func() error { return in.rewrite(ctx, v, old, data) })
			}
		}
	}
}

// doWithoutHome is for a piece whose stripe has no homes in some slots, and no node for more. It returns nil if the piece can be decoded once the
// source has restored those that have a home. Otherwise the piece takes the home of some parity that is missing, and it returns ErrRaced.
func (in *Ingester) doWithoutHome(ctx context.Context, group placement.Housed, p replica.Piece, gone []int) error {
	var parity []replica.Piece
	members, idle := 0, -1
	for role, m := range p.Stripe.Members {
		if role >= p.Stripe.K {
			parity = append(parity, p.Stripe.File(role))
		} else if !m.Rows || !slices.Contains(gone, role) {
			members++
		}
	}
	found, err := in.versions.Files.Survey(ctx, parity, replica.ByReread, replica.EveryNode)
	for i, conditions := range found {
		if conditions[0].Readable() {
			members++
		} else if conditions[0] == replica.Gone && !slices.Contains(gone, parity[i].Role) {
			idle = parity[i].Role
		}
	}
	if err != nil || members >= p.Stripe.K {
		return err
	} else if idle < 0 {
		return version.ErrTooFewNodes
	}
	homes := group.Place.Homes
	return in.versions.ResettleOn(ctx, group, homes.With(p.Role, homes.At(idle)).With(idle, homes.At(p.Role)))
}
