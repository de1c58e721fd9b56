package version

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Result is a signal that a job has made.
type Result struct {
	Name   string
	Caller api.Caller
	Meta   signal.Meta
	Pieces []replica.Piece
	// Gaps has those of the pieces, by their boxes. They are unpacked only as each is listed.
	Gaps map[signal.Box]manifest.PackedGaps
	// Saved counts the pieces, from the first, that SaveProgress has committed.
	Saved int
	Made  api.Provenance
	Keep  time.Duration // 0 means until dropped
	// Sources, Embargoes and PrivateStart are set by Inherit.
	Sources      []string
	Embargoes    []api.Embargo
	PrivateStart bool
	// ID, unless it is nil, is given that of the result's signal before each try of the commit.
	ID *string
	// CheckName, unless it is nil, may refuse a name that has versions. None is added or dropped between that and the commit.
	CheckName func(context.Context) error

	trimmed bool // some saved pieces have been written anew
}

// ResultBytes returns the size of one copy of a result's samples. It counts against a quota, as do any weights that it turns out to have.
func ResultBytes(m signal.Meta, form packed.Form) int64 {
	return form.StoredBytes(m, m.Range(0, m.Samples))
}

// CanPublish returns an error that publishing under some names would now meet.
func (s *Store) CanPublish(ctx context.Context, caller api.Caller, names ...string) error {
	keys := []string{catalog.RestoredKey}
	for _, name := range names {
		if err := signal.CheckName(name); err != nil {
			return err
		}
		keys = append(keys, headPrefix+name)
	}
	return UntilSettled(ctx, func() error {
		entries, err := s.getMany(ctx, keys...)
		if err != nil {
			return err
		}
		group, each := errgroup.WithContext(ctx)
		group.SetLimit(publishWidth)
		for _, e := range entries[1:] {
			group.Go(func() error {
				h, err := decodeHead(e, entries[0])
				if err != nil {
					return err
				}
				return s.takesResult(each, caller, h)
			})
		}
		return group.Wait()
	})
}

// takesResult checks that caller may add a version to a name, and that it would hide no recording.
func (s *Store) takesResult(ctx context.Context, caller api.Caller, h Head) error {
	if _, err := h.Next(caller); err != nil {
		return err
	}
	recording, err := s.holdsRecording(ctx, h)
	if recording {
		err = errs.Exists.Errorf("%s is a recording, and a result can't take its name: choose another with --into", h.name)
	}
	return err
}

// Publish makes a version of each result, releases their owner and applies the
// caller's own changes, all in one transaction, and returns the versions'
// numbers. It returns errs.Conflict if conds fail or the owner has been
// released, even by an earlier Publish: success means that this call's changes
// were made. After errs.Unavailable the outcome is unknown.
func (s *Store) Publish(ctx context.Context, owner string, results []Result, conds []catalog.Cond, ops func(versions []int64) []catalog.Op) ([]int64, error) {
	id := replica.OwnerID(owner)
	var caller string
	for _, r := range results {
		caller = r.Caller.Name
	}
	keys := publishKeys(owner, results)
	results = slices.Clone(results)
	for i, r := range results {
		if err := r.check(id); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(results[:i], func(other Result) bool { return other.Name == r.Name }) {
			return nil, errs.Invalid.Errorf("two results are both named %s", r.Name)
		}
	}
	shared := commonOf(results)
	var parent HoldingID // of the common parts
	if shared != nil {
		parent = HoldingID{Owner: id, Index: len(results)}
	}
	var versions []int64
	var refused []catalog.Cond // our own conditions in the last try
	var verified int64         // the epoch in which the copies were last known good
	turn := s.turnOf(caller)
	try := func(ctx context.Context, entries []catalog.Entry) error {
		live, epoch, restored, limit, progress, heads := entries[0], entries[1], entries[2], entries[3], entries[4], entries[5:]
		//guard:publish-live live.Rev == 0
		if live.Rev == 0 {
			return errs.Conflict.Errorf("the job has ended, so its results can't be committed")
		}
		charges, err := chargesOf(results, heads, restored)
		if err != nil {
			return err
		}
		ours, err := s.afford(ctx, caller, limit, charges[caller]) // as in a gift, an administrator may take others past theirs
		if err != nil {
			return err
		}
		for _, e := range entries {
			//guard:publish-unchanged e.Same()
			ours = append(ours, e.Same())
		}
		if slices.Equal(ours, refused) { // so the cause was the caller's conditions, or a lock that has gone
			if err := s.Commit(ctx, conds); errors.Is(err, ErrRaced) {
				return errs.Conflict.Errorf("the job changed before its results were committed")
			} else if err != nil {
				return err
			}
		}
		groups, err := s.GroupsSince(ctx, epoch.Rev)
		if err != nil {
			return err
		}
		changes, held := make([][]catalog.Op, len(results)), make([]Holding, len(results))
		versions = make([]int64, len(results))
		//guard:publish-looks-again epoch.Rev > max(live.Rev, verified)
		audited := epoch.Rev > max(live.Rev, verified)
		group, each := errgroup.WithContext(ctx)
		group.SetLimit(publishWidth)
		for i := range results {
			group.Go(func() error {
				h, err := decodeHead(heads[i], restored)
				if err != nil {
					return err
				}
				var check errgroup.Group // reads the catalog while the manifest is written
				check.Go(func() error { return s.takesResult(each, results[i].Caller, h) })
				if results[i].CheckName != nil && h.Latest != 0 {
					check.Go(func() error { return results[i].CheckName(each) })
				}
				var v *Record
				v, changes[i], err = s.prepare(each, HoldingID{Owner: id, Index: i}, &results[i], h, groups, audited)
				err = cmp.Or(check.Wait(), err)
				if lost, ok := errors.AsType[*replica.LostError](err); ok {
					lost.Result = i
				}
				if err != nil {
					return err
				}
				v.share(shared, parent)
				held[i] = v.NewHolding()
				versions[i], held[i].Parent, held[i].Trimmed = v.Version, parent, results[i].trimmed
				changes[i] = append(changes[i], v.Put())
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		holdings, err := holdResults(held, shared, progress)
		if err != nil {
			return err
		}
		verified, refused = epoch.Rev, ours
		all := append(slices.Concat(append(changes, holdings, turn.ending())...), Release(owner))
		for _, user := range slices.Sorted(maps.Keys(charges)) {
			all = append(all, Charge{User: user}.enter(charges[user]))
		}
		if ops != nil {
			all = append(all, ops(versions)...)
		}
		//guard:publish-callers conds
		return s.Commit(ctx, slices.Concat(ours, conds), all...)
	}
	early := readSoon(ctx, keys)
	err := s.UntilCommitted(ctx, func() error {
		if early != nil {
			if err := try(early.ctx, early.entries); !mayBeStale(err) {
				return err
			}
			early, refused = nil, nil
		} else if refused != nil {
			if err := turn.await(ctx); err != nil {
				return err
			}
		}
		ctx := s.expectingLatest(ctx, results)
		entries, err := s.getMany(ctx, keys...)
		if err != nil {
			return err
		}
		return try(ctx, entries)
	})
	if err != nil {
		turn.leave(ctx)
		return nil, err
	}
	for i, r := range results {
		s.noteLatest(r.Name, versions[i])
	}
	return versions, nil
}

// publishKeys returns those that Publish reads first.
func publishKeys(owner string, results []Result) []string {
	id, caller := replica.OwnerID(owner), ""
	var heads []string
	for _, r := range results {
		caller, heads = r.Caller.Name, append(heads, headPrefix+r.Name)
	}
	return append([]string{LiveKey(id), EpochKey, catalog.RestoredKey, quotaPrefix + caller, progressOf(id).Key(holding.Prefix)}, heads...)
}

// chargesOf returns the bytes that some results add to each owner's, given the heads of their names.
func chargesOf(results []Result, heads []catalog.Entry, restored catalog.Entry) (map[string]int64, error) {
	charges := map[string]int64{}
	for i, r := range results {
		h, err := decodeHead(heads[i], restored)
		if err == nil {
			h, err = h.Next(r.Caller)
		}
		if err != nil {
			return nil, err
		}
		charges[h.Owner] += r.chargedBytes()
	}
	return charges, nil
}

func (r Result) chargedBytes() (stored int64) {
	for _, p := range r.Pieces {
		stored += p.Size
	}
	return chargedBytes(r.Meta, r.Made.Request.Form(), stored)
}

// check makes sure that the pieces are exactly the result.
func (r Result) check(owner uint64) error {
	if err := signal.CheckName(r.Name); err != nil {
		return err
	}
	boxes := make([]signal.Box, len(r.Pieces))
	for i, p := range r.Pieces {
		boxes[i] = p.Box
		foreign := slices.ContainsFunc(p.Copies, func(c replica.Copy) bool { return c.File.Owner != owner })
		if foreign || len(p.Copies) != replica.Copies || p.Copies[0].Node == p.Copies[1].Node ||
			!r.Made.Request.Form().Fits(r.Meta.Coding, p.Box, p.Size) {
			return errs.Corrupt.Errorf("box %+v of %s was not stored whole by this job", p.Box, r.Name)
		}
	}
	if err := r.Meta.CoveredBy(boxes); err != nil {
		return errs.Corrupt.Errorf("the rows of %s don't cover it exactly: %w", r.Name, err)
	}
	return nil
}

const (
	// publishWidth is how many results are prepared at once.
	publishWidth = 16
	// resultLeaves lets most results list their pieces in the top page, which is one write.
	resultLeaves = 4
)

// prepare writes a result's manifest, and returns its record and the changes to its name.
func (s *Store) prepare(ctx context.Context, id HoldingID, r *Result, h Head, groups *placement.Groups, audited bool) (*Record, []catalog.Op, error) {
	first := h.Latest == 0
	h, err := h.Next(r.Caller)
	if err != nil {
		return nil, nil, err
	}
	if err := s.secure(ctx, id.Owner, r, groups, audited); err != nil {
		return nil, nil, err
	}
	v := &Record{Holding: id, ID: h.ID, Sources: r.Sources, Charge: Charge{User: h.Owner, Bytes: r.chargedBytes()}, Signal: api.Signal{
		Name: r.Name, Version: h.Latest, Owner: h.Owner, Maker: h.Owner, RunBy: runBy(r.Caller, h), Meta: r.Meta, Created: s.Clock.Now(), Made: &r.Made,
		PrivateStart: r.PrivateStart, Distribution: api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered},
	}}
	if v.LabelledBy, err = s.labelledBy(ctx, &v.Signal); err != nil {
		return nil, nil, err
	}
	if r.ID != nil {
		*r.ID = h.ID
	}
	changes := []catalog.Op{h.Put()}
	if first {
		changes = append(changes, v.Begin(h, api.Access{})...)
	}
	embargoes, _ := s.changes.Apply(v.IDs(), r.Embargoes) // a result has terms of its own only by a change
	v.Bind(embargoes)
	expires, err := s.expiryAfter(ctx, r.Keep)
	if err != nil {
		return nil, nil, err
	}
	changes = append(changes, v.expireAt(expires)...)
	b := s.NewBuilder(ctx, id.Owner, groups)
	b.Leaf *= resultLeaves
	if err := r.list(b); err != nil {
		return nil, nil, err
	}
	return v, changes, v.Finish(b, s.Clock.Now())
}

// labelledBy returns the LabelledBy of a new result. A label that its name has already stays whose it was first, so that a remake takes nothing from its owner.
// Dropped versions don't count, though their records last until their files have gone. A drop changes the name's head, and so fails a commit that it overtakes.
func (s *Store) labelledBy(ctx context.Context, result *api.Signal) (string, error) {
	if result.RunBy == "" || result.Label() == "" {
		return "", nil
	}
	for e, err := range s.all(ctx, versionsOf(result.Name), catalog.ListOptions{}) {
		if err != nil {
			return "", err
		}
		if earlier, err := decode(e); err != nil {
			return "", err
		} else if !earlier.Dropped && earlier.Label() == result.Label() {
			return earlier.LabelledBy, nil
		}
	}
	return result.RunBy, nil
}

// Add gives the result a piece, which has some gaps.
func (r *Result) Add(p replica.Piece, gaps manifest.PackedGaps) {
	if r.Gaps == nil {
		r.Gaps = map[signal.Box]manifest.PackedGaps{}
	}
	if r.Pieces = append(r.Pieces, p); len(gaps) > 0 {
		r.Gaps[p.Box] = gaps
	}
}

// list puts the result's pieces in its manifest.
func (r *Result) list(b *manifest.Builder) (err error) {
	unlisted := len(r.Gaps)
	for _, p := range manifest.Sorted(r.Pieces) {
		if gaps, ok := r.Gaps[p.Box]; ok {
			p.Gaps, err = gaps.Unpack()
			unlisted--
		}
		if err = cmp.Or(err, b.Add(p)); err != nil {
			return err
		}
	}
	if unlisted != 0 {
		return errs.Internal.Errorf("%s has gaps for %d pieces that it lacks", r.Name, unlisted)
	}
	return nil
}

// secure leaves each of a result's pieces with two sound copies, and in a group.
func (s *Store) secure(ctx context.Context, owner uint64, r *Result, groups *placement.Groups, audited bool) error {
	fresh, err := s.Files.Secure(ctx, segment.Job, owner, slices.Clone(r.Pieces[r.Saved:]), audited)
	if err != nil {
		return err
	}
	groups.Enter(fresh)
	sound, err := s.soundAgain(ctx, segment.Job, owner, groups, r.Pieces[:r.Saved])
	if err != nil {
		return err
	}
	var saved []replica.Piece
	for i, p := range sound {
		if p.Copies[0] == r.Pieces[i].Copies[0] {
			saved = append(saved, p)
		} else {
			fresh, r.trimmed = append(fresh, p), true
		}
	}
	r.Pieces, r.Saved = append(saved, fresh...), len(saved)
	return nil
}
