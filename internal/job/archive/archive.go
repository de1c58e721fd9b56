// Package archive keeps old jobs in the catalog, in little room: their records in
// compressed pages up to a budget, and their keys in a fixed number of buckets.
//
// Every change is safe to repeat, and conditional on what it read. So a
// caller adds jobs here first, and deletes their own records afterwards.
package archive

import (
	"context"
	"encoding/json"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/pages"
)

const (
	prefix       = "job/archive/"
	bucketPrefix = prefix + "keys/" // four hexadecimal digits: a bucket
	// Budget is an eighth of the catalog.
	Budget = 1 << 30
	// BatchBytes is how much JSON to give Add at a time.
	BatchBytes = pages.BatchBytes
)

// Archive is one node's access to the old jobs.
type Archive struct{ Catalog *catalog.Catalog }

func (a Archive) book() pages.Book { return pages.Book{Catalog: a.Catalog, Prefix: prefix} }

// Get returns a job, or errs.NotFound.
func (a Archive) Get(ctx context.Context, id string) (api.Job, error) {
	return pages.Get[api.Job](ctx, a.book(), id)
}

// Latest yields a user's jobs, or everyone's, from the newest, as they were at a revision. It ends at the first error.
func (a Archive) Latest(ctx context.Context, rev int64, user string) iter.Seq2[api.Job, error] {
	return pages.Latest[api.Job](ctx, a.book(), rev, user)
}

// Add keeps some ended jobs, which are in the order of their IDs, and their keys.
func (a Archive) Add(ctx context.Context, jobs []api.Job) error {
	lines := make([]pages.Line, len(jobs))
	for i, job := range jobs {
		record, err := json.Marshal(job)
		if err != nil {
			return err
		}
		lines[i] = pages.Line{ID: job.ID, User: job.User, Record: string(record)}
	}
	if err := a.addKeys(ctx, jobs); err != nil {
		return err
	}
	return a.book().Add(ctx, lines)
}

// Trim deletes the oldest jobs, a page at a time, while all their IDs sort before some text, or all take more than a budget.
func (a Archive) Trim(ctx context.Context, before string, budget int64) error {
	return a.book().Trim(ctx, before, budget)
}
