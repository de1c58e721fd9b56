// Package user keeps the cluster's accounts in the catalog, and decides who is
// let in.
//
// A certificate or a password proves only that it was once issued. It counts
// while the catalog has an account with its serial number, so removing a user
// ends their access, and adding the name again does not revive the old credential.
package user

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	prefix = "user/"

	// trustFor is how long a node believes an account that it has read, counted
	// from before it asked. Remove waits as long, so when that returns no node
	// believes in the account, and yet most requests need no call to the catalog.
	trustFor = time.Second
	// lookupLimit is well under the catalog's own patience, so that a node which
	// has been cut off soon sends its clients elsewhere.
	lookupLimit = 2500 * time.Millisecond
	// secondChance is how long a request waits for a lookup once one has failed.
	secondChance = 100 * time.Millisecond
)

// Registry is one node's way to the accounts.
type Registry struct {
	catalog *catalog.Catalog
	lookups singleflight.Group
	known   sync.Map // name to sighting
	// outage is the error of the last lookup, if the catalog did not answer it.
	outage atomic.Pointer[error]
}

type sighting struct {
	account api.Account
	asked   time.Time
}

// New returns the registry, after entering first if there are no accounts. That
// is so only in a new cluster, since the last administrator cannot be removed.
func New(ctx context.Context, c *catalog.Catalog, first api.Account) (*Registry, error) {
	some, _, err := c.List(ctx, prefix, catalog.ListOptions{Limit: 1, KeysOnly: true})
	if err == nil && len(some) == 0 {
		_, err = c.Commit(ctx, []catalog.Cond{catalog.Empty(prefix)}, catalog.PutJSON(prefix+first.Name, first))
	}
	if err != nil && !errors.Is(err, errs.Conflict) {
		return nil, err
	}
	return &Registry{catalog: c}, nil
}

// Account returns a user's account, or errs.NotFound.
func (r *Registry) Account(ctx context.Context, name string) (api.Account, error) {
	var a api.Account
	entry, err := r.catalog.Get(ctx, prefix+name)
	if err != nil {
		return a, err
	}
	if entry.Rev == 0 {
		return a, noUser(name)
	}
	return a, entry.Decode(&a)
}

func noUser(name string) error {
	return errs.NotFound.Errorf("there is no user %.40q: `chirpdb user list` names them all", name)
}

// Check returns who holds a credential, or errs.Denied if it has been withdrawn.
func (r *Registry) Check(ctx context.Context, name, serial string) (api.Caller, error) {
	if seen, ok := r.lastSeen(name, serial); ok && time.Since(seen.asked) < trustFor {
		return seen.account.Caller, nil
	}
	arrived := time.Now()
	for {
		// One lookup serves all the requests that come with a credential meanwhile.
		lookup := r.lookups.DoChan(name+"/"+serial, func() (any, error) { return r.lookUp(context.WithoutCancel(ctx), name, serial) })
		// Clients come back for each batch and each part of a read, and must not wait out the limit every time.
		var impatient <-chan time.Time
		outage := r.outage.Load()
		if outage != nil {
			impatient = time.After(secondChance)
		}
		select {
		case <-impatient:
			return api.Caller{}, *outage
		case shared := <-lookup:
			if shared.Err != nil {
				return api.Caller{}, shared.Err
			}
			if seen := shared.Val.(sighting); arrived.Sub(seen.asked) < trustFor {
				return seen.account.Caller, nil
			}
		}
	}
}

func (r *Registry) lookUp(ctx context.Context, name, serial string) (seen sighting, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupLimit)
	defer cancel()
	seen.asked = time.Now()
	seen.account, err = r.Account(ctx, name)
	if err != nil && !errors.Is(err, errs.NotFound) {
		outage := errs.Unavailable.Errorf("cannot check credentials: %w", err)
		r.outage.Store(&outage)
		return seen, outage
	}
	r.outage.Store(nil)
	if err != nil || seen.account.Serial != serial {
		r.known.Delete(name + "/" + serial)
		return seen, errs.Denied.Errorf("this credential of user %s has been withdrawn: ask an administrator for a new one", name)
	}
	r.known.Store(name+"/"+serial, seen)
	return seen, nil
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

// Guard returns a context that ends, with Check's error as its cause, soon
// after the credential is withdrawn or this node loses touch with the catalog.
// Call stop when the work is over.
func (r *Registry) Guard(ctx context.Context, name, serial string) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for sleep.For(ctx, trustFor/2) {
			if _, err := r.Check(ctx, name, serial); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// List returns the users in order of name.
func (r *Registry) List(ctx context.Context) ([]api.User, error) {
	users, _, err := r.list(ctx)
	return users, err
}

func (r *Registry) list(ctx context.Context) ([]api.User, int64, error) {
	entries, rev, err := r.catalog.List(ctx, prefix, catalog.ListOptions{})
	users := make([]api.User, len(entries))
	for i, e := range entries {
		err = errors.Join(err, e.Decode(&users[i]))
	}
	return users, rev, err
}

// Add enters an account. Adding the very same one again is not an error.
func (r *Registry) Add(ctx context.Context, a api.Account) error {
	if err := api.CheckUserName(a.Name); err != nil {
		return err
	}
	if a.Serial == "" {
		return errs.Invalid.Errorf("the account has no serial number: make it with `chirpdb user add`")
	}
	return catalog.Update(ctx, r.catalog, prefix+a.Name, func(stored *api.Account, exists bool) error {
		if exists && stored.Serial != a.Serial {
			return errs.Exists.Errorf("there is already a user %s: to give them a new credential, remove the user and add them again", a.Name)
		}
		*stored = a
		return nil
	})
}

// Remove deletes an account, and returns once no node accepts new requests
// under it. The user's signals stay, under the same owner's name. Unless created
// is zero, an account that was made at another time is spared.
func (r *Registry) Remove(ctx context.Context, name string, created time.Time) error {
	meant := func(u api.User) bool { return u.Name == name && (created.IsZero() || u.Created.Equal(created)) }
	for {
		users, rev, err := r.list(ctx)
		if err != nil {
			return err
		}
		other := slices.IndexFunc(users, func(u api.User) bool { return u.Admin && u.Name != name })
		switch {
		case !slices.ContainsFunc(users, meant):
			// An earlier attempt may have removed it a moment ago.
			sleep.For(ctx, trustFor)
			return noUser(name)
		case other < 0:
			return errs.Invalid.Errorf("%s is the only administrator: add another with `chirpdb user add NAME --admin` first", name)
		}
		conds := []catalog.Cond{catalog.Unchanged(prefix, rev), catalog.Exists(prefix + users[other].Name)}
		if _, err := r.catalog.Commit(ctx, conds, catalog.Delete(prefix+name)); err == nil {
			sleep.For(ctx, trustFor)
			return ctx.Err()
		} else if !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}
