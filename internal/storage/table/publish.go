package table

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Result is a signal that a job has made.
type Result struct {
	Name   string
	Caller api.Caller
	Meta   signal.Meta
	Pieces []Piece
	Made   api.Provenance
	Keep   time.Duration // 0 means until dropped
}

// LostError says that some pieces of a result have no copy within reach, and
// must be made again. Its kind is errs.Unavailable.
type LostError struct {
	Result int
	Boxes  []signal.Box
}

func (e *LostError) Error() string {
	return fmt.Sprintf("%d pieces of a result lost both their copies before it was committed", len(e.Boxes))
}

// Unwrap gives the error its kind.
func (e *LostError) Unwrap() error { return errs.Unavailable.Errorf("%s", e.Error()) }

// CanPublish returns the error that publishing under a name would now meet.
func (s *Store) CanPublish(ctx context.Context, caller api.Caller, name string) error {
	if err := signal.CheckName(name); err != nil {
		return err
	}
	return untilSettled(ctx, func() error {
		h, _, err := s.head(ctx, name)
		if err == nil {
			_, err = s.nextResult(ctx, caller, name, h)
		}
		return err
	})
}

// nextResult is h.next for a result, which must not hide a recording.
func (s *Store) nextResult(ctx context.Context, caller api.Caller, name string, h head) (head, error) {
	next, err := h.next(caller, name)
	if err != nil {
		return h, err
	}
	recording, err := s.holdsRecording(ctx, name, h)
	if recording {
		err = errs.Exists.Errorf("%s is a recording, and a result can't take its name: choose another with --into", name)
	}
	return next, err
}

// next returns the head after caller has added a version.
func (h head) next(caller api.Caller, name string) (head, error) {
	if h.Latest == 0 {
		h.Owner = caller.Name
	}
	if err := mustOwn(caller, h.Owner, name); err != nil {
		return h, err
	}
	if h.Open {
		return h, errs.Exists.Errorf("%s is still being ingested: finish that ingest or drop %[1]s@%d, or choose another name", name, h.Latest)
	}
	h.Last++
	h.Latest = h.Last
	return h, nil
}

func mustOwn(caller api.Caller, owner, name string) error {
	if !caller.Owns(owner) {
		return errs.Denied.Errorf("%s belongs to %s, and only they or an admin may change it", name, owner)
	}
	return nil
}

// Publish makes a version of each result, releases their owner and applies the
// caller's own changes, all in one transaction, and returns the versions'
// numbers. It returns errs.Conflict if conds fail or the owner has been
// released, even by an earlier Publish: success means that this call's changes
// were made. After errs.Unavailable the outcome is unknown.
func (s *Store) Publish(ctx context.Context, owner string, results []Result, conds []catalog.Cond, ops func(versions []int64) []catalog.Op) ([]int64, error) {
	id := ownerID(owner)
	keys := []string{liveKey(id), epochKey, catalog.RestoredKey}
	results = slices.Clone(results)
	for _, r := range results {
		if err := r.check(id); err != nil {
			return nil, err
		}
		if slices.Contains(keys, headPrefix+r.Name) {
			return nil, errs.Invalid.Errorf("two results are both named %s", r.Name)
		}
		keys = append(keys, headPrefix+r.Name)
	}
	var versions []int64
	var refused []catalog.Cond // our own conditions in the last try
	var verified int64         // the epoch in which the copies were last known good
	err := untilSettled(ctx, func() error {
		entries, err := s.catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		live, epoch, restored, heads := entries[0], entries[1], entries[2], entries[3:]
		if live.Rev == 0 {
			return errs.Conflict.Errorf("the job has ended, so its results can't be committed")
		}
		var ours []catalog.Cond
		for _, e := range entries {
			ours = append(ours, e.Same())
		}
		if slices.Equal(ours, refused) {
			return errs.Conflict.Errorf("the job changed before its results were committed")
		}
		changes := make([][]catalog.Op, len(results))
		versions = make([]int64, len(results))
		audited := epoch.Rev > max(live.Rev, verified)
		group, each := errgroup.WithContext(ctx)
		group.SetLimit(readWidth)
		for i := range results {
			group.Go(func() (err error) {
				versions[i], changes[i], err = s.prepare(each, id, &results[i], heads[i], restored, audited)
				if lost, ok := errors.AsType[*LostError](err); ok {
					lost.Result = i
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		verified, refused = epoch.Rev, ours
		all := append(slices.Concat(changes...), Release(owner))
		if ops != nil {
			all = append(all, ops(versions)...)
		}
		return s.commit(ctx, slices.Concat(ours, conds), all...)
	})
	if err != nil {
		return nil, err
	}
	return versions, nil
}

// check makes sure that the pieces are exactly the result.
func (r Result) check(owner uint64) error {
	if err := signal.CheckName(r.Name); err != nil {
		return err
	}
	boxes := make([]signal.Box, len(r.Pieces))
	for i, p := range r.Pieces {
		boxes[i] = p.Box
		foreign := slices.ContainsFunc(p.Copies, func(c Copy) bool { return c.File.Owner != owner })
		if foreign || len(p.Copies) != copies || p.Copies[0].Node == p.Copies[1].Node ||
			p.Size != r.Meta.Coding.BoxBytes(p.Box) {
			return errs.Corrupt.Errorf("box %+v of %s was not stored whole by this job", p.Box, r.Name)
		}
	}
	if err := r.Meta.CoveredBy(boxes); err != nil {
		return errs.Corrupt.Errorf("the rows of %s don't cover it exactly: %w", r.Name, err)
	}
	return nil
}

// prepare writes a result's manifest, and returns the changes that publish it.
func (s *Store) prepare(ctx context.Context, owner uint64, r *Result, headEntry, restored catalog.Entry, audited bool) (int64, []catalog.Op, error) {
	var h head
	if err := headEntry.Decode(&h); err != nil {
		return 0, nil, err
	}
	h, err := s.nextResult(ctx, r.Caller, r.Name, h.after(restored))
	if err != nil {
		return 0, nil, err
	}
	if r.Pieces, err = s.secure(ctx, segment.Job, owner, r.Pieces, audited); err != nil {
		return 0, nil, err
	}
	l := &layout{listed: r.Pieces}
	l.Signal = api.Signal{
		Name: r.Name, Version: h.Latest, Owner: h.Owner, Meta: r.Meta, Created: s.clock.Now(), Made: &r.Made,
		Distribution: api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered},
	}
	changes := []catalog.Op{catalog.PutJSON(headEntry.Key, h)}
	if r.Keep > 0 {
		_, now, err := s.clock.Bounds(ctx)
		if err != nil {
			return 0, nil, err
		}
		l.Expires = now.Add(r.Keep)
		changes = append(changes, catalog.Put(expiryKey(&l.version), nil))
	}
	if err := s.writeManifest(ctx, owner, &l.version, l.listed); err != nil {
		return 0, nil, err
	}
	return h.Latest, append(changes, saveOps(l, nil)...), nil
}
