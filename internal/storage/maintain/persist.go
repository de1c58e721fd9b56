package maintain

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A mover's copies go when it ends, and those of a large version take hours to make. So a rebalance's
// move outlasts whatever may pass: it keeps its mover, and tries again with the copies that it has.

// mostAttempts bounds that at about an hour, so that one version can't hold up the others for ever.
const mostAttempts = 100

// persist repeats try for as long as there are copies to lose, and the version has the same files.
func (m *rowMover) persist(ctx context.Context, w *version.Mover, old *version.Version, next, base *version.Record) error {
	w.Patient, m.made = true, map[int]replica.Piece{}
	first, to := m.ordinal, next.Distribution
	defer func() { m.chainCopied += w.Copied }()
	// The copies of the earlier versions count too: until this one shares them, a new plan would make them again.
	// But a lost race may mean that those have gone.
	muchToLose := func(err error) bool { return w.Copied > 0 || m.chainCopied > 0 && !errors.Is(err, version.ErrRaced) }
	err := m.try(ctx, w, old, next, base)
	for attempts := 1; err != nil && attempts < mostAttempts && muchToLose(err) && mayPass(err) && m.heldUp(err); attempts++ {
		if !sleep.For(ctx, waitPaces*m.versions.Pace) {
			return ctx.Err()
		}
		now, unread := m.versions.Load(ctx, old.Ref())
		switch {
		case unread != nil:
			err = unread
			continue
		case now.Holding.Owner == w.Owner: // only the commit's answer was lost
			*next = now.Record
			return nil
		case now.Holding != old.Holding || now.Dropped && !now.InTrash:
			return version.ErrRaced
		}
		if err = w.Restart(ctx); errors.Is(err, version.ErrRaced) {
			return err
		} else if err == nil {
			*next, m.ordinal = now.Record, first
			next.Distribution = to
			err = m.try(ctx, w, now, next, base)
		}
	}
	return err
}

// mayPass reports whether a move's failure could be gone at the next try with the same plan.
func mayPass(err error) bool {
	return !errors.Is(err, errLost) && !errors.Is(err, errs.Corrupt) && !errors.Is(err, errs.NotFound) && !errors.Is(err, errs.Overloaded)
}

// reuse fills in those of some pieces, from the ordinal-th on, that an earlier try has made and that are still fit. It returns the places of the others.
func (m *rowMover) reuse(ctx context.Context, w *version.Mover, pieces []replica.Piece, ordinal int) (left []int, _ error) {
	var earlier []replica.Piece
	var at []int
	for i := range pieces {
		if p, ok := m.made[ordinal+i]; ok {
			earlier, at = append(earlier, p), append(at, i)
		} else {
			left = append(left, i)
		}
	}
	found, err := m.files.Survey(ctx, earlier, replica.ByName, replica.EveryNode)
	if err == nil {
		err = w.AwaitAnswers(ctx, earlier, found)
	}
	if err != nil {
		return nil, err
	}
	for k, i := range at {
		if pieces[i] = earlier[k]; !w.Fit(earlier[k], found[k]) {
			left = append(left, i)
		}
	}
	return left, nil
}
