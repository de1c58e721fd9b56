package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/service"
)

// The figures of the whole cluster are surveyed by the janitor, and only when some node is scraped.
// So their cost grows neither with the number of nodes that are scraped, nor with how often.
const (
	surveyPath = rpc.Prefix + "survey"
	// A survey serves for restRatio times as long as it took, within these bounds. One
	// that takes over a second has been waiting for some node, which costs nothing.
	leastRest, longestRest = time.Second, 10 * time.Second
	restRatio              = 10
	longestSurvey          = time.Minute

	// backupKey holds when a client last said that it had saved a backup.
	backupKey = "watch/backup"
)

// survey is the figures of the whole cluster. Its size does not depend on the cluster's.
type survey struct {
	Age                 float64
	AtRisk, Unavailable tally
	Weakened            int
	Margin              int
	BytesByMargin       map[int]int64
	MarginsUnknown      bool
	BytesShort          int64
	Unsealed            api.Unsealed
	Partial, Unsure     bool
	Queue               service.Queue
	Catalog             catalog.Status
	Backup              time.Time
}

type tally struct{ Versions, Rows int64 }

func (t *tally) add(rows int64) { t.Versions, t.Rows = t.Versions+min(1, rows), t.Rows+rows }

func (s *services) takeSurvey(ctx context.Context) (v survey, _ error) {
	health, err := s.store.Health(ctx)
	if err != nil {
		return v, err
	}
	v.Partial, v.Unsure = health.Partial || len(health.AtRisk) == 0 && !health.Clear(), health.MayBeUnavailable
	v.Margin, v.BytesByMargin, v.BytesShort = health.Margin, health.BytesByMargin, health.BytesShort
	v.Weakened, v.Unsealed, v.MarginsUnknown = health.Weakened, health.Unsealed, health.MarginsUnknown
	for _, r := range health.AtRisk {
		v.AtRisk.add(r.SingleRows)
		v.Unavailable.add(r.UnavailableRows)
	}
	if v.Queue, err = s.jobs.Queue(ctx); err != nil {
		return v, err
	}
	if v.Catalog, err = s.host.Catalog().Status(ctx); err != nil {
		return v, err
	}
	backup, err := s.host.Catalog().Get(ctx, backupKey)
	return v, cmp.Or(err, backup.Decode(&v.Backup))
}

// surveyor shares surveys between those who ask.
type surveyor struct {
	take func(context.Context) (survey, error)

	mu      sync.Mutex
	running chan struct{} // closed when the survey under way ends; nil if there is none
	next    time.Time     // when another may begin
	began   time.Time     // of the last to end
	last    survey
	failure error
}

// latest begins a survey if one is due, and waits a while for it. Failing that, it gives the one before.
func (v *surveyor) latest(ctx context.Context, wait time.Duration) (survey, error) {
	v.mu.Lock()
	if v.running == nil && monotonic.Now().After(v.next) {
		v.running = make(chan struct{})
		go v.run(context.WithoutCancel(ctx))
	}
	running := v.running
	v.mu.Unlock()
	if running != nil {
		select {
		case <-running:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.began.IsZero() {
		return survey{}, errs.Unavailable.Errorf("the first survey is under way")
	}
	v.last.Age = time.Since(v.began).Seconds()
	return v.last, v.failure
}

func (v *surveyor) run(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestSurvey)
	defer cancel()
	began := monotonic.Now()
	taken, err := v.take(ctx)
	rest := min(max(leastRest, restRatio*time.Since(began)), longestRest)
	if err != nil {
		rest = leastRest
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	close(v.running)
	v.running, v.next, v.began, v.last, v.failure = nil, monotonic.Now().Add(rest), began, taken, err
}

// askSurvey gets the janitor's latest survey, within a time.
func (s *services) askSurvey(ctx context.Context, within time.Duration) (v survey, err error) {
	janitor, ok := s.store.Janitor()
	if !ok {
		return v, errs.Unavailable.Errorf("no node is the janitor")
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	err = s.peers.Call(ctx, janitor, surveyPath, within/2, &v)
	return v, err
}

func (s *services) noteBackup(c *call) (any, error) {
	_, err := s.host.Catalog().Commit(c.ctx, nil, catalog.PutJSON(backupKey, s.clock.Now()))
	return struct{}{}, err
}
