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
// A result that has other labels only loses this one.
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
	reply, err := s.resultsOf(seen, c, label)
	if err != nil {
		return nil, err
	}
	for _, ref := range reply.Kept {
		if err := s.store.Unlabel(c.ctx, c.caller, ref, label, catalog.ReadsAt(seen)); err != nil {
			return nil, err
		}
	}
	doomed := make([]version.Doomed, len(reply.Dropped))
	for i, ref := range reply.Dropped {
		doomed[i] = version.Doomed{Ref: ref, Seen: catalog.ReadsAt(seen)}
	}
	outcome, err := s.store.Catalog.LongOutcome(c.ctx, reply)
	if err != nil {
		return nil, err
	}
	return reply, s.store.DropTogether(c.ctx, c.caller, doomed, outcome...)
}

// resultsOf returns what is to become of the caller's results with a label.
func (s *services) resultsOf(ctx context.Context, c *call, label string) (api.DroppedResults, error) {
	results, user := api.DroppedResults{Dropped: []signal.Ref{}}, c.caller.Name
	for request := (api.ListRequest{Versions: true}); ; {
		page, err := s.store.List(ctx, request)
		if err != nil {
			return results, err
		}
		for _, sig := range page.Signals {
			if !sig.HasLabel(label) || sig.Owner != user && (sig.LabelledBy != user || !c.caller.Admin) {
				continue
			}
			maker, err := s.makerOf(ctx, sig)
			switch {
			case err != nil:
				return results, err
			case sig.LabelUser(maker) != user:
			case len(sig.AllLabels()) > 1:
				results.Kept = append(results.Kept, sig.Ref())
			default:
				results.Dropped = append(results.Dropped, sig.Ref())
			}
		}
		if request.After = page.Next; page.Next == "" {
			return results, nil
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
