package read

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A join's snapshot answers by those of its members. This file opens and describes them, and join_read.go reads them.

// membersAtOnce is how many members are opened or read together.
const membersAtOnce = 32

// member is one of a join's members, open.
type member struct {
	api.Member
	stored *Snapshot
}

// together calls do for 0 to n-1, several at a time, and returns the first error.
func together(n int, do func(i int) error) error {
	if n == 1 {
		return do(0)
	}
	var group errgroup.Group
	group.SetLimit(membersAtOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// withMembers is Of, with any members open. One that has been dropped is left out, unless holder names a user who has it open.
func (r *Reader) withMembers(ctx context.Context, v *version.Version, holder string) (*Snapshot, error) {
	allowance := r.versions.Large.Allow(membersAtOnce)
	defer allowance.End()
	return r.openMembers(ctx, v, holder, allowance)
}

func (r *Reader) openMembers(ctx context.Context, v *version.Version, holder string, allowance *priority.Allowance) (*Snapshot, error) {
	snap, opened, lacking := r.Of(v, segment.Interactive), make([]*Snapshot, len(v.Members)), make([]error, len(v.Members))
	load, err := r.loaderOf(ctx, v.Members, allowance)
	if err != nil {
		return nil, err
	}
	err = together(len(v.Members), func(i int) error {
		m := v.Members[i]
		now, err := load(i)
		if errors.Is(err, errs.NotFound) {
			lacking[i] = version.CheckMember(&v.Signal, m, nil)
			return nil
		} else if err != nil {
			return err
		}
		if lacking[i] = version.CheckMember(&v.Signal, m, &now.Record); lacking[i] != nil {
			if holder == "" || !now.Dropped {
				return nil
			} else if pinned, err := r.versions.PinnedFor(ctx, holder, m.Ref); err != nil || !pinned {
				return err
			}
		}
		if len(v.Members) > 1 {
			now.Header = nil // which is most of a member's memory, and the join has its own
		}
		if opened[i], err = r.openMembers(ctx, now, holder, allowance); err == nil {
			lacking[i] = opened[i].lacking
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	snap.adopt(opened)
	snap.lacking = cmp.Or(lacking...)
	return snap, nil
}

// loaderOf is version.Store.Loader for any number of members.
func (r *Reader) loaderOf(ctx context.Context, members []api.Member, allowance *priority.Allowance) (func(i int) (*version.Version, error), error) {
	if err := allowance.Spend(ctx, len(members)); err != nil {
		return nil, err
	}
	var loaders []func(int) (*version.Version, error)
	for some := range slices.Chunk(members, membersAtOnce) {
		refs := make([]signal.Ref, len(some))
		for i, m := range some {
			refs[i] = m.Ref
		}
		load, err := r.versions.Loader(ctx, refs)
		if err != nil {
			return nil, err
		}
		loaders = append(loaders, load)
	}
	return func(i int) (*version.Version, error) { return loaders[i/membersAtOnce](i % membersAtOnce) }, nil
}

// attachMembers is the part of Attach that opens any members. Their handles may be missing.
func (r *Reader) attachMembers(ctx context.Context, snap *Snapshot, handles []Handle) (*Snapshot, error) {
	opened := make([]*Snapshot, len(snap.Members))
	err := together(len(opened), func(i int) (err error) {
		h := Handle{Ref: snap.Members[i].Ref}
		if len(handles) == len(opened) {
			h = handles[i]
		}
		opened[i], err = r.Attach(ctx, h)
		return err
	})
	if err != nil {
		return nil, err
	}
	snap.adopt(opened)
	return snap, nil
}

// adopt gives a snapshot those of its members, which are nil for any that it lacks.
func (snap *Snapshot) adopt(opened []*Snapshot) {
	if !snap.IsJoin() {
		return
	}
	snap.CountMembers()
	snap.totals.Gapped = len(snap.holes()) > 0
	for i, stored := range opened {
		if stored == nil {
			continue
		}
		snap.members, snap.handle.Members = append(snap.members, member{snap.Members[i], stored}), append(snap.handle.Members, stored.handle)
		snap.Count += stored.Count
		snap.totals.Gapped = snap.totals.Gapped || stored.HasGaps()
		snap.totals.Streams = max(snap.totals.Streams, stored.totals.Streams)
		if snap.IsAmendment() {
			snap.Ingest, snap.IDs, snap.Distribution = stored.Ingest, stored.IDs, stored.Distribution
			snap.Amends(&stored.Signal) // which earlier releases did not record
		}
	}
}

// VersionsOf lists, once each, all that must be held for some handles to stay readable.
func VersionsOf(handles ...Handle) (refs []signal.Ref) {
	for _, h := range handles {
		refs = append(append(refs, h.Ref), VersionsOf(h.Members...)...)
	}
	slices.SortFunc(refs, func(a, b signal.Ref) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	})
	return slices.Compact(refs)
}

// pinAll pins all the versions that a snapshot reads, or none.
func (snap *Snapshot) pinAll(ctx context.Context, user string, pin pinner) (unpin func(), err error) {
	refs := VersionsOf(snap.handle)
	unpins := slices.Repeat([]func(){func() {}}, len(refs))
	unpin = func() {
		for _, one := range unpins {
			one()
		}
	}
	if snap.lacking != nil {
		return unpin, snap.lacking
	}
	err = together(len(refs), func(i int) error {
		one, err := pin(ctx, user, refs[i])
		if err == nil {
			unpins[i] = one
		}
		return err
	})
	if err != nil {
		unpin()
	}
	return unpin, err
}

// CheckStoredAsOne refuses a join, unless it has just the rows of one recording. Call it before StoredFrom.
func (snap *Snapshot) CheckStoredAsOne() error {
	if snap.IsJoin() && !snap.IsAmendment() {
		return errs.Invalid.Errorf("%s is a join, and has no rows of its own to dump: dump its members, which `chirpdb info` lists, and join them again once they are loaded", snap.Ref())
	}
	return snap.lacking
}

// checkMembers is Check for a join.
func (snap *Snapshot) checkMembers(ctx context.Context) (api.Check, error) {
	if snap.lacking != nil {
		return api.Check{}, snap.lacking
	}
	var found api.Signal
	var single, short int64
	for _, m := range snap.members {
		check, err := m.stored.Check(ctx)
		if err != nil {
			return api.Check{}, err
		}
		found.Members = append(found.Members, api.Member{Rows: check.Rows, Bytes: check.Bytes, Checksum: check.Checksum})
		single, short = single+check.SingleRows, short+check.ShortRows
	}
	found.CountMembers()
	return api.Check{Ref: snap.Ref(), Samples: snap.Samples, Rows: found.Rows, Bytes: found.Bytes, Checksum: found.Checksum, SingleRows: single, ShortRows: short}, nil
}

// joinedInfo is summarise for a join.
func (snap *Snapshot) joinedInfo(ctx context.Context) (api.SignalInfo, error) {
	parts := make([]api.SignalInfo, len(snap.members))
	err := together(len(parts), func(i int) (err error) {
		parts[i], err = snap.members[i].stored.summarise(ctx)
		return err
	})
	if err != nil {
		return api.SignalInfo{}, err
	}
	info := api.SignalInfo{Signal: snap.Signal, ID: snap.IDs[0], Sources: snap.IDs[1:], HasGaps: snap.HasGaps(), Weighted: snap.Weighted(), Gaps: snap.holes()}
	if info.GapSamples = signal.Covered(info.Gaps); snap.lacking != nil {
		info.Unreadable = snap.lacking.Error()
	}
	held := [3]map[int]api.SegmentRows{{}, {}, {}}
	seals := make([]*api.Seal, len(snap.Members))
	for i, part := range parts {
		seals[i] = part.Seal
		for role, all := range [][]api.SegmentRows{part.Segments, part.MirrorSegments, part.ThirdSegments} {
			for _, rows := range all {
				before := held[role][rows.Segment]
				rows.Rows, rows.Bytes = rows.Rows+before.Rows, rows.Bytes+before.Bytes
				held[role][rows.Segment] = rows
			}
		}
		info.Gaps = append(info.Gaps, snap.members[i].placeGaps(part.Gaps)...)
		info.GapCount, info.GapSamples, info.KeepsWeights = info.GapCount+part.GapCount-len(part.Gaps), info.GapSamples+part.GapSamples, part.KeepsWeights
	}
	info.Segments, info.MirrorSegments, info.ThirdSegments = inOrder(held[0]), inOrder(held[1]), inOrder(held[2])
	info.Seal = api.LeastSeal(seals)
	listed := signal.MergeGaps(info.Gaps)
	info.Gaps, info.GapCount = listed[:min(len(listed), api.GapsInInfo)], info.GapCount+len(listed)
	return info, nil
}

// Lacking says why a join can't be read, if it lacks a member. Its reads fail with the same error.
func (snap *Snapshot) Lacking() error { return snap.lacking }
