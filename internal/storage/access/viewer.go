package access

import (
	"context"
	"reflect"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Gate decides who may read what.
type Gate interface {
	// Closure returns the cluster's, for versions that have just been read from the catalog.
	Closure(context.Context) (Closure, error)
	// Admits reports whether one embargo lets a caller in.
	Admits(context.Context, api.Caller, api.Embargo) (bool, error)
	// Present reads what all jobs are judged by.
	Present(context.Context) (Present, error)
}

// Present is what decides now who may see other users' jobs.
type Present struct {
	// Changes has every change that has been made.
	Changes *Changes
	// Closed is set from a restore with loss until the cluster is reopened, and EverPrivate once any signal has been private.
	Closed, EverPrivate bool
}

// Present brings the copy up to date.
func (log *Changes) Present(ctx context.Context) (Present, error) {
	got, err := log.catalog.Page(ctx, endPrefix, catalog.ListOptions{Limit: 1, Beside: []string{LastChangeKey, catalog.ClosedKey}})
	if err != nil {
		return Present{}, err
	}
	_, err = log.At(ctx, got.Beside[0])
	return Present{Changes: log, Closed: got.Beside[1].Rev != 0, EverPrivate: len(got.Entries) > 0}, err
}

// Viewer gives descriptions as far as a caller may see them. It serves one request, and asks the gate once for each project and date.
type Viewer struct {
	gate     Gate
	caller   api.Caller
	admitted map[api.Access]bool
	// These are read for the first version and the first job that need them.
	closure *Closure
	present Present
}

// NewViewer returns one that has asked nothing.
func NewViewer(gate Gate, caller api.Caller) *Viewer {
	return &Viewer{gate: gate, caller: caller, admitted: map[api.Access]bool{}}
}

func (v *Viewer) admits(ctx context.Context, embargoes ...api.Embargo) (bool, error) {
	for _, e := range embargoes {
		if (Reader{Caller: v.caller}).MayRead(e) {
			continue
		}
		if _, asked := v.admitted[e.Access]; !asked {
			admitted, err := v.gate.Admits(ctx, v.caller, e)
			if err != nil {
				return false, err
			}
			v.admitted[e.Access] = admitted
		}
		if !v.admitted[e.Access] {
			return false, nil
		}
	}
	return true, nil
}

// Reply returns what the caller may see of any reply: of each version and job that it is, or that its fields are or list.
func (v *Viewer) Reply(ctx context.Context, reply any) (any, error) {
	given := reflect.Indirect(reflect.ValueOf(reply))
	if !given.IsValid() {
		return reply, nil
	}
	seen := reflect.New(given.Type())
	seen.Elem().Set(given)
	return seen.Interface(), v.withhold(ctx, seen.Elem())
}

func (v *Viewer) withhold(ctx context.Context, part reflect.Value) (err error) {
	switch p := part.Addr().Interface().(type) {
	case *api.SignalInfo:
		*p, err = v.Info(ctx, *p)
	case *api.Signal:
		*p, err = v.Signal(ctx, *p)
	case *api.Job:
		*p = v.Job(ctx, *p)
	case *[]api.SignalInfo, *[]api.Signal, *[]api.Job:
		for i := 0; i < part.Len() && err == nil; i++ {
			err = v.withhold(ctx, part.Index(i))
		}
	default:
		for i := 0; part.Kind() == reflect.Struct && i < part.NumField() && err == nil; i++ {
			if part.Field(i).CanSet() {
				err = v.withhold(ctx, part.Field(i))
			}
		}
	}
	return err
}

// Info returns what the caller may see of a version.
func (v *Viewer) Info(ctx context.Context, info api.SignalInfo) (api.SignalInfo, error) {
	if !info.HasPrivateDescription() || info.Withheld || v.caller.Admin {
		return info, nil
	}
	if v.closure == nil {
		closure, err := v.gate.Closure(ctx)
		if err != nil {
			return info.ForOutsiders(), err
		}
		v.closure = &closure
	}
	if !v.closure.Spares(v.caller, info.Signal) {
		return info.ForOutsiders(), nil
	}
	if admitted, err := v.admits(ctx, info.Embargoes...); !admitted {
		return info.ForOutsiders(), err
	}
	return info, nil
}

// Signal is Info for a version in a listing.
func (v *Viewer) Signal(ctx context.Context, sig api.Signal) (api.Signal, error) {
	info, err := v.Info(ctx, api.SignalInfo{Signal: sig})
	return info.Signal, err
}

// Job returns what the caller may see of a job. If in doubt it withholds, so that a wait for the job goes on.
func (v *Viewer) Job(ctx context.Context, job api.Job) api.Job {
	if admitted, _ := v.admitsToJob(ctx, job); !admitted {
		job = job.ForOutsiders()
	}
	job.Signals = nil
	return job
}

// admitsToJob applies the terms that a job's inputs had at its submission, and every change since to those, to its results' and to their loads'.
func (v *Viewer) admitsToJob(ctx context.Context, job api.Job) (_ bool, err error) {
	if v.caller.Owns(job.User) {
		return true, nil
	}
	if v.present.Changes == nil {
		if v.present, err = v.gate.Present(ctx); err != nil {
			v.present = Present{Changes: &Changes{}, Closed: true} // so that a listing waits for the catalog only once
		}
	}
	if v.present.Closed || len(job.Signals) == 0 && v.present.EverPrivate { // an earlier release did not record them
		return false, err
	}
	embargoes, _ := v.present.Changes.Apply(append(v.present.Changes.loadsOf(job), job.Signals...), nil)
	for _, result := range job.Results {
		if result.Version == 0 { // it has no ID until its commit
			embargoes = append(embargoes, v.present.Changes.Named(result.Signal)...)
		}
	}
	return v.admits(ctx, append(embargoes, api.Embargo{Access: api.Access{Project: job.PrivateTo}})...)
}

// PrivateTo returns the project whose members all of some embargoes let in at a time. It is empty if they let everyone in.
func PrivateTo(embargoes []api.Embargo, now time.Time) (project string) {
	outsider := Reader{Caller: api.Caller{Name: "@anyone"}, Reached: now}
	for _, e := range embargoes {
		if outsider.MayRead(e) {
			continue
		}
		if project != "" && project != e.Project {
			return api.OwnerOnly
		}
		project = e.Project
	}
	return project
}
