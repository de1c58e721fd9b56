package service

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A job's record is a few kB, or up to a megabyte with long lists, a polyco or many DMs. The admitter holds every
// unfinished one, and a listing all that it returns. So both are bounded in bytes, and the first comes out of the budget.

const (
	// A job of up to usualBulk is bounded by the queue's counts alone. The larger ones that are queued may
	// have mostQueued in all, and mostQueuedEach for one user.
	usualBulk      = 16 << 10
	mostQueued     = 128 << 20
	mostQueuedEach = 32 << 20
	// bulkRetry is how long a job that is refused for its bulk is told to wait.
	bulkRetry = 10 * time.Second

	// The queue takes the admitter's budget in steps of queueStep, so a usual one takes none. It leaves jobs all but 1/queueShare.
	queueStep  = 4 << 20
	queueShare = 4

	// A node makes one listing of over usualListing at a time. The turn lasts until it has been sent, or for longestTurn.
	usualListing = 4 << 20
	longestTurn  = 10 * time.Second
)

// bulk returns about how many bytes a job has in the parts that can be long.
func bulk(job api.Job) int {
	const perResult = 100
	a := job.Request.Args
	n := len(a.ZapBand) + len(a.ZapTime) + perResult*len(a.AxisDMs)
	for _, f := range append([]recipe.Folding{a.Folding()}, a.OtherPulsars...) {
		n += len(f.Polyco) + len(f.Predictor) + len(f.Par)
	}
	for _, result := range job.Results {
		n += perResult + len(result.Signal)
	}
	return n
}

// queuedBulk sums that of the large jobs that are queued, by user.
type queuedBulk map[string]int

func (q queuedBulk) add(user string, bytes int) {
	if bytes > usualBulk {
		q[user] += bytes
	}
}

// check says whether a user may queue a job of some bulk. A refusal is errs.Overloaded, with a time to retry after.
func (q queuedBulk) check(user string, bytes int) error {
	all := bytes
	for _, each := range q {
		all += each
	}
	switch {
	case bytes <= usualBulk:
	case q[user]+bytes > mostQueuedEach:
		return errs.Retry(bulkRetry, "the lists, polycos and DMs of the jobs that %s has queued take %d MiB, which is the limit; cancel some, or retry in %v", user, mostQueuedEach>>20, bulkRetry)
	case all > mostQueued:
		return errs.Retry(bulkRetry, "the lists, polycos and DMs of the queued jobs take %d MiB, which is the limit; retry in %v", mostQueued>>20, bulkRetry)
	}
	return nil
}

// makeRoomFor sets aside what the admitter's copy of some records takes. Go's heap grows to twice what is in use.
func (a *admitter) makeRoomFor(active []catalog.Entry) {
	var bytes int64
	for _, stored := range active {
		bytes += 2 * int64(len(stored.Value))
	}
	if bytes = min(bytes/queueStep*queueStep, a.Memory/queueShare); bytes != a.aside {
		a.SetAside(bytes - a.aside)
		a.aside = bytes
	}
}

// takeLargeListing waits for the turn, which ends with ctx.
func (s *Service) takeLargeListing(ctx context.Context) error {
	select {
	case s.largeListing <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	end := sync.OnceFunc(func() { <-s.largeListing })
	context.AfterFunc(ctx, end)
	time.AfterFunc(longestTurn, end)
	return nil
}
