package service

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// All yields every job that the catalog has at one moment: the unfinished, and
// then the ended from the newest.
func (s *Service) All(ctx context.Context) iter.Seq2[api.Job, error] {
	return s.latest(ctx, math.MaxInt, "")
}

// latest is All, for one user or everyone, and for a caller who will look at no more than so many ended jobs.
func (s *Service) latest(ctx context.Context, ended int, user string) iter.Seq2[api.Job, error] {
	return func(yield func(api.Job, error) bool) {
		pass := func(entry catalog.Entry, err error) bool {
			var job api.Job
			if err = cmp.Or(err, entry.Decode(&job)); err == nil && user != "" && job.User != user {
				return true
			}
			return yield(job, err) && err == nil
		}
		var rev int64
		for page, err := range s.Catalog.Pages(ctx, activePrefix, catalog.ListOptions{}) {
			if rev = page.Rev; err != nil {
				yield(api.Job{}, err)
				return
			}
			if slices.ContainsFunc(page.Entries, func(entry catalog.Entry) bool { return !pass(entry, nil) }) {
				return
			}
		}
		if ended <= 0 {
			return
		}
		loose := map[string]bool{} // a job on its way to the archive is in both places
		for entry, err := range s.Catalog.All(ctx, endedPrefix, catalog.ListOptions{Descending: true, Rev: rev, Limit: ended}) {
			if loose[entry.Key] = true; !pass(entry, err) {
				return
			}
		}
		if len(loose) == ended {
			return
		}
		for job, err := range s.archive().Latest(ctx, rev, user) {
			if !loose[endedPrefix+job.ID] && !yield(job, err) {
				return
			}
		}
	}
}
