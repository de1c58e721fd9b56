package version

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// Retain lets a stored result stand for one that a job would make now. It then lasts at least as long, with 0 for ever,
// and has that job's label too, unless that is empty. It returns ErrRaced if the result has gone or has just changed.
func (s *Store) Retain(ctx context.Context, caller api.Caller, ref signal.Ref, keep time.Duration, label string) error {
	v, err := s.record(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && v.Dropped {
		return ErrRaced
	} else if err != nil {
		return err
	}
	var ops []catalog.Op
	if !v.Expires.IsZero() {
		expires, err := s.expiryAfter(ctx, keep)
		switch {
		case err != nil:
			return err
		case expires.IsZero():
			ops = append(v.expireAt(expires), event.OfSignal(ctx, "set", ref, "kept until it is dropped, for a request that found it current"))
		case expires.After(v.Expires): // which each run of a line does, and so is no event
			ops = v.expireAt(expires)
		}
	}
	switch {
	case label != "" && !v.HasLabel(label):
		v.Labels = append(v.AllLabels(), label)
		ops = append(ops, event.OfSignal(ctx, "set", ref, "given the label "+label+", by a request that found it current"))
	case len(ops) == 0:
		return nil
	}
	if err := MustOwn(caller, v.Owner, ref.Name); err != nil {
		return err
	}
	//guard:retain-record v.Same
	return s.Commit(ctx, []catalog.Cond{v.Same}, append(ops, v.Put())...)
}

// Unlabel takes one of several labels from a result, unless that has changed since the revision at which the caller looked.
func (s *Store) Unlabel(ctx context.Context, caller api.Caller, ref signal.Ref, label string, seen int64) error {
	return UntilSettled(ctx, func() error {
		v, err := s.record(ctx, ref)
		if errors.Is(err, errs.NotFound) || err == nil && (v.Dropped || !v.HasLabel(label)) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(MustOwn(caller, v.Owner, ref.Name), v.UnchangedSince(seen)); err != nil {
			return err
		}
		v.Labels = slices.DeleteFunc(v.Labels, func(other string) bool { return other == label })
		return s.Commit(ctx, []catalog.Cond{v.Same}, v.Put(), event.OfSignal(ctx, "set", ref, "lost the label "+label))
	})
}
