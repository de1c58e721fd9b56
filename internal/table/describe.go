package table

import (
	"cmp"
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// Describe returns one version as List would. Its cost does not depend on how
// many versions the name has, and it needs no segment to be up.
func (s *Store) Describe(ctx context.Context, asked signal.Ref) (api.Signal, error) {
	l, err := s.find(ctx, asked, func(ref signal.Ref) (*layout, error) { return s.record(ctx, ref) })
	if err != nil {
		return api.Signal{}, err
	}
	one := []api.Signal{l.Signal}
	err = s.countOpen(ctx, one)
	return one[0], err
}

// CanDrop returns what Drop would now remove, or its error.
func (s *Store) CanDrop(ctx context.Context, caller api.Caller, text string) (Doomed, error) {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return Doomed{}, err
	}
	last, err := s.Describe(ctx, ref)
	if err != nil {
		return Doomed{}, err
	}
	h, _, err := s.head(ctx, ref.Name)
	return Doomed{ref, last.Version}, cmp.Or(err, mustOwn(caller, h.Owner, ref.Name))
}
