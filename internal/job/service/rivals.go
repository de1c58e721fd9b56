package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Jobs end in any order. Of two with IfStale whose results have one slot, the one that was submitted later must end up on top.
// So the earlier fails if it ends second. If it could not be run again, it takes a name of its own instead.
// A request makes its own job while an earlier one would displace what is stored.

// underWay returns the user's unfinished job that will make the wanted results, if there is one and no later job will displace them.
// displaced says that some job will take the place of a stored one.
func (s *Service) underWay(ctx context.Context, w *wanted) (standIn *api.Job, displaced bool, _ error) {
	holders, err := s.Store.Holders(ctx, w.Refs[0].Name) // in order of submission
	if err != nil {
		return nil, false, err
	}
	for _, id := range holders {
		other, err := s.active(ctx, id)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return nil, false, err
		}
		same, err := s.willMake(ctx, other, w)
		switch {
		case errors.Is(err, errOvertaken):
		case err != nil:
			return nil, false, err
		case same && w.isServedBy(other.Request):
			other.UnderWay, standIn = true, &other.Job
		case !same && other.Request.IfStale:
			displaces, err := s.willDisplace(ctx, other, w)
			if err != nil {
				return nil, false, err
			} else if displaces {
				standIn, displaced = nil, true
			}
		}
	}
	return standIn, displaced, nil
}

// willMake reports whether a job is the user's, and makes just the wanted results. It returns errOvertaken if that job will fail instead.
func (s *Service) willMake(ctx context.Context, other *record, w *wanted) (bool, error) {
	sameName := func(a, b api.JobResult) bool { return a.Signal == b.Signal }
	if other.User != w.User || !slices.Equal(other.Refs, w.Refs) || other.InputSamples != w.InputSamples || !slices.EqualFunc(other.Results, w.Results, sameName) {
		return false, nil
	}
	problem, err := worker.NewProblem(ctx, other.args(), w.problem.Inputs)
	if err != nil {
		return false, err
	}
	for i, result := range other.results(problem) {
		same, err := w.madeBy(ctx, i, &result.Made)
		if err == nil && same && other.Request.IfStale {
			err = s.checkNotOvertaken(ctx, other, result.Name, &result.Made)
		}
		if err != nil || !same {
			return false, err
		}
	}
	return true, nil
}

// isServedBy reports whether another request's results will have the wanted label, and last as long.
func (w *wanted) isServedBy(other api.JobRequest) bool {
	lasts := other.Keep == 0 || w.Request.Keep != 0 && other.Keep >= w.Request.Keep
	return lasts && (w.label() == "" || w.label() == other.Label)
}

// willDisplace reports whether a job will put a result in the slot of a wanted one, and has not been overtaken there.
func (s *Service) willDisplace(ctx context.Context, other *record, w *wanted) (bool, error) {
	if len(other.Refs) == 0 {
		return false, nil
	}
	made, names := &api.Provenance{Request: other.Request, Input: other.Refs[0]}, map[string]bool{}
	if len(other.Refs) > 1 {
		made.Response = other.Refs[1]
	}
	for _, result := range other.Results {
		names[result.Signal] = true
	}
	for i, result := range w.made {
		if !names[result.Name] || !w.sharesSlot(i, made) {
			continue
		}
		if later, err := s.laterResult(ctx, other, result.Name, made); later == nil || err != nil {
			return true, err
		}
	}
	return false, nil
}

// laterResult returns the newest version that a later request with IfStale has put in the slot of a job's result, or nil.
func (s *Service) laterResult(ctx context.Context, r *record, name string, made *api.Provenance) (later *api.Signal, _ error) {
	for v, err := range s.resultsCalled(ctx, r.Caller, name) {
		if err != nil {
			return nil, err
		}
		// IDs sort by the clocks of the nodes that gave them, so a wrong clock can misplace only the jobs that ran side by side.
		isLater := v.Version > r.Preceded[name] && v.Maker != "" && v.Made.Job > r.ID
		if isLater && v.Made.Request.IfStale && v.Made.SharesSlot(made) {
			later = &v
		}
	}
	return later, nil
}

// errOvertaken is in the chain of the error of a job whose result is no longer wanted under its name.
var errOvertaken = errors.New("its result is out of date, and is not stored")

// checkNotOvertaken refuses a job's result if a later request with IfStale has put another in its slot.
func (s *Service) checkNotOvertaken(ctx context.Context, r *record, name string, made *api.Provenance) error {
	later, err := s.laterResult(ctx, r, name, made)
	if err != nil || later == nil || later.Made.Repeats(made) {
		return err
	}
	return errs.Conflict.Errorf("job %s was overtaken by the later job %s, which made %s from another version of the input or by other options, so %w",
		r.ID, later.Made.Job, later.Ref(), errOvertaken)
}

// giveWay keeps the results of a job with IfStale from displacing later ones. It fails the job if it has been overtaken, unless its input
// has been dropped since, as when each night's scan has one name. Such a result can't be made again, and gets the job's ID after its name.
// A job that is overtaken during the commit meets a conflict, and comes here again.
func (s *Service) giveWay(ctx context.Context, r *record, results []version.Result) error {
	for i := range results {
		result, made := &results[i], results[i].Made
		overtaken := s.checkNotOvertaken(ctx, r, result.Name, &made)
		if overtaken == nil {
			name := result.Name
			result.CheckName = func(ctx context.Context) error { return s.checkNotOvertaken(ctx, r, name, &made) }
			continue
		} else if !errors.Is(overtaken, errOvertaken) {
			return overtaken
		}
		input, err := s.Store.Head(ctx, made.Input.Name)
		if err != nil {
			return err
		} else if input.Latest != 0 && slices.Contains(r.Signals, input.ID) {
			return errs.Exists.Errorf("%w", overtaken)
		}
		suffix := fmt.Sprintf(".%s_%d", r.ID, i)
		result.Name = strings.ToValidUTF8(result.Name[:min(len(result.Name), signal.MaxName-len(suffix))], "") + suffix
		result.Made.Request.Into = result.Name
	}
	return nil
}
