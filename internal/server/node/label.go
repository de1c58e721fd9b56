package node

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// dropResults removes what the caller's jobs with a label have made, as far as that has not changed hands.
func (s *services) dropResults(c *call) (any, error) {
	label := c.query.Get("label")
	if label == "" {
		return nil, errs.Invalid.Errorf("the label is empty: give that of the jobs whose results are to go")
	}
	seen, err := catalog.ReadingAt(c.ctx, catalog.Seen(c.ctx)), error(nil)
	if catalog.Seen(c.ctx) == 0 {
		if seen, err = s.store.ReadingNow(c.ctx); err != nil {
			return nil, err
		}
	}
	active, err := s.jobs.List(seen, api.JobFilter{User: c.caller.Name, Label: label, Active: true})
	if err != nil {
		return nil, err
	} else if len(active) > 0 {
		return nil, errs.Conflict.Errorf("%d jobs with this label have not ended, so nothing is dropped: see `chirpdb jobs --label %s`, with --wait or --cancel", len(active), label)
	}
	refs, err := s.resultsOf(seen, c, label)
	if err != nil {
		return nil, err
	}
	doomed := make([]version.Doomed, len(refs))
	for i, ref := range refs {
		doomed[i] = version.Doomed{Ref: ref, Seen: catalog.ReadsAt(seen)}
	}
	reply := api.DroppedResults{Dropped: refs}
	outcome, err := s.store.Catalog.LongOutcome(c.ctx, reply)
	if err != nil {
		return nil, err
	}
	return reply, s.store.DropTogether(c.ctx, c.caller, doomed, outcome...)
}

func (s *services) resultsOf(ctx context.Context, c *call, label string) ([]signal.Ref, error) {
	refs, user := []signal.Ref{}, c.caller.Name
	for request := (api.ListRequest{Versions: true}); ; {
		page, err := s.store.List(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, sig := range page.Signals {
			if sig.Label() != label || sig.Owner != user && (sig.LabelledBy != user || !c.caller.Admin) {
				continue
			}
			if maker, err := s.makerOf(ctx, sig); err != nil {
				return nil, err
			} else if sig.LabelUser(maker) == user {
				refs = append(refs, sig.Ref())
			}
		}
		if request.After = page.Next; page.Next == "" {
			return refs, nil
		}
	}
}

// makerOf returns a result's Maker. An earlier release recorded none, but the job says, for as long as it is kept.
func (s *services) makerOf(ctx context.Context, sig api.Signal) (string, error) {
	if sig.Maker != "" {
		return sig.Maker, nil
	}
	job, err := s.jobs.Get(ctx, sig.Made.Job)
	if errors.Is(err, errs.NotFound) {
		return "", nil
	} else if !slices.ContainsFunc(job.Results, func(r api.JobResult) bool { return r.Signal == sig.Name && r.Version == sig.Version }) {
		return "", err
	}
	return job.User, nil
}
