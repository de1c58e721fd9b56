package service

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/job/archive"
)

const (
	// historyDays is how long an ended job's key is remembered, and the job too while the archive has room.
	historyDays = 30
	// keptLoose is how many of the latest ended jobs have records of their own. The rest are in the archive.
	keptLoose = 1000
	// keptTimelines is how many of the latest jobs keep theirs.
	keptTimelines = 500
	pruneEvery    = time.Minute
	pruneBatch    = 1000
)

func (s *Service) keptTimeline(ctx context.Context, id string) (spans []api.Span, err error) {
	entry, err := s.Catalog.Get(ctx, timelinePrefix+id)
	if err != nil {
		return nil, err
	}
	if entry.Rev == 0 {
		return nil, errs.NotFound.Errorf("job %s has no timeline: only running jobs and the last %d committed ones do", id, keptTimelines)
	}
	err = entry.Unpack(&spans)
	return spans, err
}

// pruneHistory keeps the catalog's record of past jobs and events bounded.
func (s *Service) pruneHistory(ctx context.Context) {
	for sleep.For(ctx, pruneEvery) {
		if err := s.pruneNow(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("pruning the jobs' history", "cause", err)
		}
		if err := (event.Log{Catalog: s.Catalog}).Archive(ctx, event.Budget); err != nil && ctx.Err() == nil {
			slog.Warn("archiving events", "cause", err)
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
	expired := idTime(now.AddDate(0, 0, -historyDays))
	if err := s.archiveOld(ctx, expired); err != nil {
		return err
	}
	// Each key's turn comes within hours, and its job's page outlasts that.
	turn := byte(now.Unix() / int64(pruneEvery.Seconds()))
	return errors.Join(s.archive().FreeKeys(ctx, turn, expired),
		s.archive().Trim(ctx, idTime(now.AddDate(0, 0, -historyDays-1)), archive.Budget),
		s.keepLatest(ctx, timelinePrefix), s.keepLatest(ctx, latePrefix), s.pruneUses(ctx, now))
}

func (s *Service) archive() archive.Archive { return archive.Archive{Catalog: s.Catalog} }

// archiveOld moves all but the latest ended jobs to the archive, and forgets those whose IDs sort before expired.
func (s *Service) archiveOld(ctx context.Context, expired string) error {
	latest, _, err := s.Catalog.List(ctx, endedPrefix, catalog.ListOptions{Descending: true, KeysOnly: true, Limit: keptLoose})
	before := endedPrefix + expired
	if len(latest) == keptLoose {
		before = max(before, latest[keptLoose-1].Key)
	}
	for more := true; more && err == nil; {
		more, err = s.archiveBatch(ctx, before, expired)
	}
	return err
}

// archiveBatch deals with some of the ended jobs whose keys in the catalog sort before some text, and reports whether there were any.
func (s *Service) archiveBatch(ctx context.Context, before, expired string) (found bool, err error) {
	const most = 256
	var kept []api.Job
	var conds []catalog.Cond
	var ops []catalog.Op
	size := 0
	for entry, err := range s.Catalog.All(ctx, endedPrefix, catalog.ListOptions{Limit: most, FirstPage: 1}) { // most often the first is not due
		var job api.Job
		if err != nil {
			return false, err
		} else if entry.Key >= before || size >= archive.BatchBytes {
			break
		} else if err := entry.Decode(&job); err != nil {
			return false, err
		}
		if size += len(entry.Value); job.ID >= expired {
			kept = append(kept, job)
		}
		conds = append(conds, entry.Same()) // once another has pruned it, its key may be a new job's
		ops = append(ops, catalog.Delete(entry.Key), catalog.Delete(submitKey(job.User, job.Request.Key)))
	}
	if len(ops) == 0 {
		return false, nil
	}
	if err = s.archive().Add(ctx, kept); err == nil {
		_, err = s.Catalog.Commit(ctx, conds, ops...)
	}
	return true, err
}

var errKeyArchived = errs.Conflict.Errorf("the job's key has been used before")

// keyNotArchived returns the condition that the archive still lacks a key. A key is put there before its own record goes.
func (s *Service) keyNotArchived(ctx context.Context, user, key string) (catalog.Cond, error) {
	id, same, err := s.archive().Key(ctx, user, key)
	if id != "" {
		err = errKeyArchived
	}
	return same, err
}

// jobWithKey returns the ID of the job that has a user's key, or "".
func (s *Service) jobWithKey(ctx context.Context, user, key string) (id string, err error) {
	entry, err := s.Catalog.Get(ctx, submitKey(user, key))
	if id = string(entry.Value); err == nil && id == "" {
		id, _, err = s.archive().Key(ctx, user, key)
	}
	return id, err
}

// keepLatest deletes one kind of note about all but the latest jobs.
func (s *Service) keepLatest(ctx context.Context, prefix string) error {
	for {
		oldest, _, err := s.Catalog.List(ctx, prefix, catalog.ListOptions{KeysOnly: true, Limit: keptTimelines + pruneBatch})
		if err != nil || len(oldest) <= keptTimelines {
			return err
		}
		var ops []catalog.Op
		for _, entry := range oldest[:len(oldest)-keptTimelines] {
			ops = append(ops, catalog.Delete(entry.Key))
		}
		if _, err := s.Catalog.Commit(ctx, nil, ops...); err != nil || len(ops) < pruneBatch {
			return err
		}
	}
}

// pruneUses deletes the counts that have died away among the next few thousand, and so goes round them all.
func (s *Service) pruneUses(ctx context.Context, now time.Time) error {
	const atOnce = 4 * pruneBatch
	after, _ := s.usesPruned.Swap("").(string)
	counts, _, err := s.Catalog.List(ctx, usesPrefix, catalog.ListOptions{After: after, Limit: atOnce})
	if len(counts) == atOnce {
		s.usesPruned.Store(counts[atOnce-1].Key)
	}
	var ops []catalog.Op
	for _, entry := range counts {
		var u uses
		if entry.Decode(&u) != nil || now.Sub(u.Last) > usesSpan {
			ops = append(ops, catalog.Delete(entry.Key))
		}
	}
	if len(ops) > 0 {
		_, err = s.Catalog.Commit(ctx, nil, ops...)
	}
	return err
}
