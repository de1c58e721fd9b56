package job

import (
	"cmp"
	"context"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
)

// All yields every job that the catalog has at one moment: the unfinished, and
// then the ended from the newest.
func (s *Service) All(ctx context.Context) iter.Seq2[api.Job, error] {
	return func(yield func(api.Job, error) bool) {
		pass := func(entry catalog.Entry, err error) bool {
			var job api.Job
			err = cmp.Or(err, entry.Decode(&job))
			return yield(job, err) && err == nil
		}
		active, rev, err := s.Catalog.List(ctx, activePrefix, catalog.ListOptions{})
		if err != nil {
			yield(api.Job{}, err)
			return
		}
		for _, entry := range active {
			if !pass(entry, nil) {
				return
			}
		}
		for entry, err := range s.Catalog.All(ctx, endedPrefix, catalog.ListOptions{Descending: true, Rev: rev}) {
			if !pass(entry, err) {
				return
			}
		}
	}
}
