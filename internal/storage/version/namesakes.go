package version

import (
	"cmp"
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// Users, projects and signals go, and their names are used again. These calls say what a name has meant.

// LeftBy is that of user.Signals.
func (s *Store) LeftBy(ctx context.Context, name string) (string, error) {
	if id, err := access.OneOwnedBy(ctx, s.Catalog, name); err != nil || id != "" {
		return "signals, such as " + id, err
	}
	entries, _, err := s.Catalog.List(ctx, usagePrefix+name+"/", catalog.ListOptions{})
	used, unread := sumOf(entries, addUsage)
	if err := cmp.Or(err, unread); err != nil || used.Jobs == 0 {
		return "", err
	}
	return "jobs", nil
}

// MayHaveRead is MayRead for a version that is not stored. It refuses unless the cluster has had it, and every signal that has had its name lets the caller in.
func (s *Store) MayHaveRead(ctx context.Context, caller api.Caller, text string) error {
	ref, err := signal.ParseRef(text)
	if err != nil {
		return err
	}
	h, err := s.Head(ctx, ref.Name)
	if err != nil || h.Last < max(1, ref.Version) {
		return cmp.Or(err, errs.Denied.Errorf("nothing shows who may read %s", ref))
	}
	embargoes, err := access.EverNamed(ctx, s.Catalog, ref.Name)
	if err != nil {
		return err
	}
	return s.MayRead(ctx, caller, api.Signal{Name: ref.Name, Embargoes: embargoes})
}

// EverPrivateTo is that of user.Signals.
func (s *Store) EverPrivateTo(ctx context.Context, project string) (bool, error) {
	longest, err := access.LongestEver(ctx, s.Catalog, project)
	return longest.Project != "", err
}
