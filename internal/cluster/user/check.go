package user

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// trustFor is how long a node believes an account that it has read, counted
	// from before it asked. Remove waits as long, so when that returns no node
	// believes in the account, and yet most requests need no call to the catalog.
	trustFor = time.Second
	// secondChance replaces the usual limit during an outage. Clients come back for each
	// batch and each part of a read, and must not wait out the limit every time.
	secondChance = 100 * time.Millisecond
)

type sighting struct {
	account api.Account
	asked   time.Time
}

// Await returns who holds a credential, or errs.Denied if it has been withdrawn. Like any call to
// the catalog it outlasts elections, so it suits work that has begun, or cannot move to another node.
func (r *Registry) Await(ctx context.Context, name, serial string) (api.Caller, error) {
	arrived := monotonic.Now()
	seen, ok := r.lastSeen(name, serial)
	for !ok || arrived.Sub(seen.asked) >= trustFor {
		// One lookup serves all the requests that come with a credential meanwhile.
		lookup := r.lookups.DoChan(name+"/"+serial, func() (any, error) { return r.lookUp(context.WithoutCancel(ctx), name, serial) })
		select {
		case <-ctx.Done():
			return api.Caller{}, context.Cause(ctx)
		case shared := <-lookup:
			if shared.Err != nil {
				return api.Caller{}, shared.Err
			}
			seen, ok = shared.Val.(sighting), true
		}
	}
	return seen.account.Caller, nil
}

var errSlow = errs.Unavailable.Errorf("cannot check credentials: the catalog does not answer, and a majority of its members must be up")

// Check is Await for a new request, which its client can send to another node. It soon gives errs.Unavailable.
func (r *Registry) Check(ctx context.Context, name, serial string) (api.Caller, error) {
	limit, failure := r.catalog.Timeouts().Check, errSlow
	if outage := r.outage.Load(); outage != nil {
		limit, failure = secondChance, *outage
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, failure)
	defer cancel()
	caller, err := r.Await(ctx, name, serial)
	if err == errSlow { //nolint:errorlint // this very one, and not its kind
		r.outage.CompareAndSwap(nil, &errSlow)
	}
	return caller, err
}

func (r *Registry) lookUp(ctx context.Context, name, serial string) (seen sighting, err error) {
	seen.asked = monotonic.Now()
	seen.account, err = r.Account(ctx, name)
	if err != nil && !errors.Is(err, errs.NotFound) {
		outage := errs.Unavailable.Errorf("cannot check credentials: %w", err)
		r.outage.Store(&outage)
		return seen, outage
	}
	r.outage.Store(nil)
	if err != nil || seen.account.Serial != serial {
		r.known.Delete(name + "/" + serial)
		return seen, Withdrawn(name)
	}
	r.known.Store(name+"/"+serial, seen)
	return seen, nil
}

// Withdrawn is the refusal of a credential that is no longer its user's.
func Withdrawn(name string) error {
	return errs.Denied.Errorf("this credential of user %s has been withdrawn: ask an administrator for a new one", name)
}

func (r *Registry) lastSeen(name, serial string) (sighting, bool) {
	seen, ok := r.known.Load(name + "/" + serial)
	if !ok {
		return sighting{}, false
	}
	return seen.(sighting), true
}

// WasValid reports whether a credential was good when this node last checked it.
func (r *Registry) WasValid(name, serial string) bool {
	_, ok := r.lastSeen(name, serial)
	return ok
}

// Guard returns a context that ends, with Await's error as its cause, soon after the credential
// is withdrawn, or once this node has given up on the catalog. Call stop when the work is over.
func (r *Registry) Guard(ctx context.Context, name, serial string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for sleep.For(ctx, trustFor/2) {
			if _, err := r.Await(ctx, name, serial); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
