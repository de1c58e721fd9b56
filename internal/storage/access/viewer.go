package access

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Gate refuses, as errs.Denied, a caller who may not read a version.
type Gate interface {
	MayRead(context.Context, api.Caller, api.Signal) error
}

// Viewer gives descriptions as far as a caller may see them. It serves one request, and asks the gate once for each project and date.
type Viewer struct {
	gate     Gate
	caller   api.Caller
	admitted map[api.Access]bool
}

// NewViewer returns one that has asked nothing.
func NewViewer(gate Gate, caller api.Caller) *Viewer {
	return &Viewer{gate, caller, map[api.Access]bool{}}
}

func (v *Viewer) admits(ctx context.Context, embargoes ...api.Embargo) (bool, error) {
	for _, e := range embargoes {
		if (Reader{Caller: v.caller}).MayRead(e) {
			continue
		}
		if _, asked := v.admitted[e.Access]; !asked {
			err := v.gate.MayRead(ctx, v.caller, api.Signal{Embargoes: []api.Embargo{e}})
			if err != nil && !errors.Is(err, errs.Denied) {
				return false, err
			}
			v.admitted[e.Access] = err == nil
		}
		if !v.admitted[e.Access] {
			return false, nil
		}
	}
	return true, nil
}

// Info returns what the caller may see of a version.
func (v *Viewer) Info(ctx context.Context, info api.SignalInfo) (api.SignalInfo, error) {
	if info.Made == nil {
		return info, nil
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
	if admitted, _ := v.admits(ctx, api.Embargo{Owner: job.User, Access: api.Access{Project: job.PrivateTo}}); !admitted {
		return job.ForOutsiders()
	}
	return job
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
