package upgrade

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Converting a version of format 1 needs its manifest, and a little room. The gate waits for neither, so this file keeps a list of
// those that are left, which the janitor goes on trying. Their records are like any other, but for having no holding:
// they can be listed, changed and dropped, and not read.

const (
	unconvertedPrefix = "table/unconverted/" // REF: an unconverted
	oldBatchPrefix    = "table/batch/"       // REF/INDEX: the pieces of a batch of an open ingest
	// completedKey was written by 0.3.0 once it had converted every version, and completed every result.
	completedKey = "table/upgrade-completed"
)

// unconverted is the fields that only a record of format 1 had.
type unconverted struct {
	Manifest replica.Piece `json:"manifest,omitzero"`
	Owners   []uint64      `json:"owners,omitempty"`
	// Problem is why the last try failed.
	Problem string `json:"problem,omitempty"`
}

func oldBatchesOf(ref signal.Ref) string { return version.RefKey(oldBatchPrefix, ref) + "/" }

// rewriteOld is rewrite for the versions' records, unless 0.3.0 has left nothing of format 1 to do.
func (u *Upgrader) rewriteOld(ctx context.Context, edit func(catalog.Entry) ([]catalog.Op, error)) error {
	if completed, err := u.versions.Catalog.Get(ctx, completedKey); err != nil || completed.Rev != 0 {
		return err
	}
	return u.rewrite(ctx, version.RecordPrefix, edit)
}

// listUnconverted copies those fields to the list, before any other migration can save a record without them.
func (u *Upgrader) listUnconverted(ctx context.Context) error {
	return u.rewriteOld(ctx, func(e catalog.Entry) ([]catalog.Op, error) {
		var r struct {
			Format int `json:"format"`
			unconverted
		}
		if err := e.Decode(&r); err != nil || r.Format != 1 {
			return nil, err
		}
		key := version.RefKey(unconvertedPrefix, version.RefIn(e.Key))
		if r.Owners == nil { // it may have been saved without them since it was listed
			if listed, err := u.versions.Catalog.Get(ctx, key); err != nil || listed.Rev != 0 {
				return nil, err
			}
		}
		return []catalog.Op{catalog.PutJSON(key, r.unconverted)}, nil
	})
}

// convertWithinReach converts all that it can. It gives nodes that are only starting a few ticks, and then does without them.
func (u *Upgrader) convertWithinReach(ctx context.Context) error {
	const patiencePaces = 5
	pace := u.versions.Pace
	for began := monotonic.Now(); ; sleep.For(ctx, pace/4) {
		patient := time.Since(began) < patiencePaces*pace
		_, left, err := u.convertAll(ctx, patient, u.advance)
		if err == nil && left == 0 {
			return u.deleteStrayTails(ctx)
		} else if err != nil || !patient {
			return err
		}
	}
}

// retry spaces the janitor's passes over the list.
type retry struct {
	done  bool
	paces time.Duration
	due   time.Time
}

// ConvertRest is the janitor's duty: it tries the versions that the gate did not wait for, at growing intervals.
func (u *Upgrader) ConvertRest(ctx context.Context) error {
	const mostPaces = 15
	if u.retry.done || monotonic.Now().Before(u.retry.due) {
		return nil
	}
	tried, left, err := u.convertAll(ctx, false, func(context.Context) {})
	if err == nil && left == 0 && tried > 0 {
		err = u.deleteStrayTails(ctx)
	}
	paces := min(u.retry.paces+1, mostPaces)
	u.retry = retry{err == nil && left == 0, paces, monotonic.Now().Add(paces * u.versions.Pace)}
	if err == nil && left > 0 {
		return errs.Unavailable.Errorf("%d versions can't be converted yet: `chirpdb cluster status` says why", left)
	}
	return err
}

// convertAll tries every version on the list, and notes the problems of those that are left.
func (u *Upgrader) convertAll(ctx context.Context, patient bool, advance func(context.Context)) (tried, left int64, _ error) {
	const width = 32
	var failed atomic.Int64
	var group errgroup.Group
	group.SetLimit(width)
	for e, err := range u.versions.Walk(ctx, unconvertedPrefix, pageKeys, pageKeys) {
		var fields unconverted
		if err := cmp.Or(err, e.Decode(&fields)); err != nil {
			return 0, 0, errors.Join(err, group.Wait())
		}
		tried++
		advance(ctx)
		group.Go(func() error {
			problem := version.UntilSettled(ctx, func() error { return u.convert(ctx, version.RefIn(e.Key), fields, patient) })
			if problem == nil {
				return nil
			}
			if failed.Add(1); fields.Problem == problem.Error() {
				return nil
			}
			fields.Problem = problem.Error()
			//guard:upgrade-problem e.Same()
			return u.versions.Commit(ctx, []catalog.Cond{e.Same()}, catalog.PutJSON(e.Key, fields))
		})
	}
	err := group.Wait()
	return tried, failed.Load(), err
}

// Unconverted describes up to limit of the versions that are left. None of their rows can be read.
func (u *Upgrader) Unconverted(ctx context.Context, limit int) (risks []api.AtRisk, _ error) {
	for e, err := range u.versions.Walk(ctx, unconvertedPrefix, limit, pageKeys) {
		var fields unconverted
		if err := cmp.Or(err, e.Decode(&fields)); err != nil {
			return nil, err
		}
		v, err := u.loadUnconverted(ctx, version.RefIn(e.Key))
		if err != nil {
			return nil, err
		} else if v == nil || v.Dropped && !v.InTrash {
			continue
		}
		risk := api.AtRisk{Ref: v.Ref(), UnavailableRows: max(1, v.Rows), Nodes: []int{}, InTrash: v.InTrash, Unconverted: true, Problem: fields.Problem}
		if risks = append(risks, risk); len(risks) == limit {
			break
		}
	}
	return risks, nil
}
