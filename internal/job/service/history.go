package service

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	// historyDays is how long an ended job, and so its key, is remembered.
	historyDays = 30
	// keptTimelines is how many of the latest jobs keep theirs.
	keptTimelines = 500
	pruneEvery    = time.Minute
	pruneBatch    = 1000
)

func putTimeline(id string, spans []api.Span) catalog.Op {
	// Nothing here can fail: the level is valid, and the writer is memory.
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	_ = json.NewEncoder(w).Encode(spans)
	_ = w.Close()
	return catalog.Put(timelinePrefix+id, packed.Bytes())
}

func (s *Service) keptTimeline(ctx context.Context, id string) (spans []api.Span, err error) {
	entry, err := s.Catalog.Get(ctx, timelinePrefix+id)
	if err != nil {
		return nil, err
	}
	if entry.Rev == 0 {
		return nil, errs.NotFound.Errorf("job %s has no timeline: only running jobs and the last %d committed ones do", id, keptTimelines)
	}
	r, err := gzip.NewReader(bytes.NewReader(entry.Value))
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(r).Decode(&spans)
	return spans, err
}

// pruneHistory keeps the catalog's record of past jobs bounded.
func (s *Service) pruneHistory(ctx context.Context) {
	for sleep.For(ctx, pruneEvery) {
		if err := s.pruneNow(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("pruning the jobs' history", "cause", err)
		}
	}
}

// pruneNow forgets a job, and so frees its key, only if two clocks agree that it is old.
func (s *Service) pruneNow(ctx context.Context) error {
	earliest, _, err := s.Clock.Bounds(ctx)
	if err != nil {
		return err
	}
	return s.prune(ctx, earliest)
}

func (s *Service) prune(ctx context.Context, now time.Time) error {
	var conds []catalog.Cond
	var ops []catalog.Op
	timelines, _, err := s.Catalog.List(ctx, timelinePrefix, catalog.ListOptions{KeysOnly: true, Limit: keptTimelines + pruneBatch})
	for _, entry := range timelines[:max(0, len(timelines)-keptTimelines)] {
		ops = append(ops, catalog.Delete(entry.Key))
	}
	ended, _, endedErr := s.Catalog.List(ctx, endedPrefix, catalog.ListOptions{Limit: pruneBatch})
	for _, entry := range ended {
		var job api.Job
		if entry.Key >= endedPrefix+idTime(now.AddDate(0, 0, -historyDays)) || entry.Decode(&job) != nil {
			break
		}
		conds = append(conds, entry.Same()) // once another has pruned it, its key may be a new job's
		ops = append(ops, catalog.Delete(entry.Key), catalog.Delete(submitKey(job.User, job.Request.Key)))
	}
	counts, _, usesErr := s.Catalog.List(ctx, usesPrefix, catalog.ListOptions{Limit: 4 * pruneBatch})
	for _, entry := range counts {
		var u uses
		if entry.Decode(&u) != nil || u.recent(now) == 0 {
			ops = append(ops, catalog.Delete(entry.Key))
		}
	}
	if err := errors.Join(err, endedErr, usesErr); err != nil || len(ops) == 0 {
		return err
	}
	_, err = s.Catalog.Commit(ctx, conds, ops...)
	return err
}
