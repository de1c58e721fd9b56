package table

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// Describe returns one version as List would. Its cost does not depend on how
// many versions the name has, and it needs no segment to be up.
func (s *Store) Describe(ctx context.Context, asked signal.Ref) (sig api.Signal, err error) {
	err = untilSettled(ctx, func() error {
		ref := asked
		if ref.Version == 0 {
			h, _, err := s.head(ctx, ref.Name)
			if ref.Version = h.Latest; err != nil || h.Latest == 0 {
				return cmp.Or(err, notFound(asked))
			}
		}
		l, err := s.record(ctx, ref)
		switch {
		case err == nil && !l.Dropped:
			one := []api.Signal{l.Signal}
			err = s.countOpen(ctx, one)
			sig = one[0]
			return err
		case err != nil && !errors.Is(err, errs.NotFound):
			return err
		case asked.Version == 0:
			return errRaced
		}
		return notFound(asked)
	})
	return sig, err
}

// CanDrop returns the error that Drop would now.
func (s *Store) CanDrop(ctx context.Context, caller api.Caller, text string) error {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return err
	}
	if _, err := s.Describe(ctx, ref); err != nil {
		return err
	}
	h, _, err := s.head(ctx, ref.Name)
	return cmp.Or(err, mustOwn(caller, h.Owner, ref.Name))
}
