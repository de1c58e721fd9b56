package version

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A version is marked as degraded, but what it lacks is files, which the versions appended to it share.
// So the mark goes to an append as it begins, and again to all those that are left when the version is purged.

// PassOnDegraded returns the changes that mark as degraded the versions that heirs lists, if another is, and the condition on which to commit them.
func (s *Store) PassOnDegraded(ctx context.Context, from signal.Ref, heirs func() ([]signal.Ref, error)) (catalog.Cond, []catalog.Op, error) {
	mark, err := s.Catalog.Get(ctx, RefKey(DegradedPrefix, from))
	if err != nil || mark.Rev == 0 {
		return mark.Same(), nil, err
	}
	refs, err := heirs()
	var ops []catalog.Op
	for _, ref := range refs {
		if ref != from {
			ops = append(ops, MarkDegraded(ref))
		}
	}
	return catalog.Exists(mark.Key), ops, err
}

// anyDegraded reports whether any version of a name is marked as degraded.
func (s *Store) anyDegraded(ctx context.Context, name string) (bool, error) {
	marks, _, err := s.Catalog.List(ctx, DegradedPrefix+name+" ", catalog.ListOptions{Limit: 1, KeysOnly: true})
	return len(marks) > 0, err
}
