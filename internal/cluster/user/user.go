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
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

const (
	prefix = "user/"
	// withdrawnPrefix is followed by the serial number of a removed account, and is kept for ever.
	withdrawnPrefix = "user-withdrawn/"
	// decoyKey holds the secret from which every node makes the same salts for users who do not exist, and the same veils.
	decoyKey = "user-decoy"
)

// Signals knows users and projects only by name, and outlasts them. A name is therefore added again only if it is said to mean the same one.
type Signals interface {
	// LeftBy says what the cluster has under a user's name, such as some signals. It returns "" for nothing.
	LeftBy(ctx context.Context, user string) (string, error)
	// EverPrivateTo reports whether any signal has had a project.
	EverPrivateTo(ctx context.Context, project string) (bool, error)
}

// Registry is one node's way to the accounts.
type Registry struct {
	// Signals says what a name would give a new user or project. If it is nil, none is refused for that. Set it before the first use.
	Signals Signals

	catalog *catalog.Catalog
	decoy   string
	lookups singleflight.Group
	known   sync.Map // name to sighting
	// outage is the error of the last lookup, if the catalog did not answer it.
	outage atomic.Pointer[error]
}

func withdrawnKey(serial string) string { return withdrawnPrefix + serial }

// New returns the registry, after entering first if there are no accounts. That
// is so only in a new cluster, since the last administrator cannot be removed.
func New(ctx context.Context, c *catalog.Catalog, first api.Account) (*Registry, error) {
	some, err := c.Page(ctx, prefix, catalog.ListOptions{Limit: 1, KeysOnly: true, Beside: []string{decoyKey}})
	if err != nil {
		return nil, err
	}
	if len(some.Entries) == 0 {
		if _, err := c.Commit(ctx, []catalog.Cond{catalog.Empty(prefix)}, catalog.PutJSON(prefix+first.Name, first)); err != nil && !errors.Is(err, errs.Conflict) {
			return nil, err
		}
	}
	if decoy := some.Beside[0]; decoy.Rev != 0 {
		return &Registry{catalog: c, decoy: string(decoy.Value)}, nil
	}
	decoy, err := decoySecret(ctx, c)
	return &Registry{catalog: c, decoy: decoy}, err
}

// Account returns a user's account, or errs.NotFound.
func (r *Registry) Account(ctx context.Context, name string) (api.Account, error) {
	return readAccount(ctx, r.catalog, name)
}

func readAccount(ctx context.Context, c *catalog.Catalog, name string) (a api.Account, _ error) {
	entry, err := c.Get(ctx, prefix+name)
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

// List returns the users in order of name.
func (r *Registry) List(ctx context.Context) ([]api.User, error) {
	accounts, _, err := r.list(ctx)
	users := make([]api.User, len(accounts))
	for i, a := range accounts {
		users[i] = a.User
	}
	return users, err
}

func (r *Registry) list(ctx context.Context) ([]api.Account, int64, error) {
	entries, rev, err := r.catalog.List(ctx, prefix, catalog.ListOptions{})
	accounts := make([]api.Account, len(entries))
	for i, e := range entries {
		err = errors.Join(err, e.Decode(&accounts[i]))
	}
	return accounts, rev, err
}

// Add enters an account. Adding the very same one again is not an error, unless it
// has been removed meanwhile: a request that arrives late must not undo the removal.
func (r *Registry) Add(ctx context.Context, a api.Account) error {
	if err := api.CheckUserName(a.Name); err != nil {
		return err
	}
	if a.Serial == "" {
		return errs.Invalid.Errorf("the account has no serial number: make it with `chirpdb user add`")
	}
	role := ""
	switch {
	case a.Admin && a.Monitor:
		return errs.Invalid.Errorf("a credential for monitoring can't be an administrator's")
	case a.Admin:
		role = "administrator"
	case a.Monitor:
		role = "monitor"
	}
	if err := r.checkNewcomer(ctx, a); err != nil {
		return err
	}
	a.Same = false
	absent := []catalog.Cond{{Key: prefix + a.Name}, {Key: withdrawnKey(a.Serial)}}
	for {
		if _, err := r.catalog.Commit(ctx, absent, catalog.PutJSON(prefix+a.Name, a), event.Of(ctx, "add", event.User, a.Name, role)); !errors.Is(err, errs.Conflict) {
			return err
		}
		switch stored, err := r.Account(ctx, a.Name); {
		case err == nil && stored.Serial != a.Serial:
			return errs.Exists.Errorf("there is already a user %s: to give them a new credential, use `chirpdb user renew`", a.Name)
		case !errors.Is(err, errs.NotFound):
			return err
		}
		if withdrawn, err := r.catalog.Get(ctx, withdrawnKey(a.Serial)); err != nil {
			return err
		} else if withdrawn.Rev != 0 {
			return errs.Conflict.Errorf("user %s has been removed since this credential was made: add them again for a new one", a.Name)
		}
	}
}

// checkNewcomer refuses a new account that would take over somebody else's signals or jobs.
func (r *Registry) checkNewcomer(ctx context.Context, a api.Account) error {
	if a.Same || r.Signals == nil {
		return nil
	}
	if _, err := r.Account(ctx, a.Name); !errors.Is(err, errs.NotFound) {
		return err
	}
	left, err := r.Signals.LeftBy(ctx, a.Name)
	if err != nil || left == "" {
		return err
	}
	return errs.Exists.Errorf("an earlier user named %s has left %s, which would become this one's: choose another name, or give --same if it is the same person", a.Name, left)
}

// Remove deletes an account, and returns once no node accepts new requests
// under it. The user's signals stay, under the same owner's name. Unless created
// is zero, an account that was made at another time is spared.
func (r *Registry) Remove(ctx context.Context, name string, created time.Time) error {
	meant := func(u api.Account) bool { return u.Name == name && (created.IsZero() || u.Created.Equal(created)) }
	for {
		users, rev, err := r.list(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(users, meant)
		other := slices.IndexFunc(users, func(u api.Account) bool { return u.Admin && u.Name != name })
		switch {
		case i < 0:
			// An earlier attempt may have removed it a moment ago.
			sleep.For(ctx, trustFor)
			return noUser(name)
		case other < 0:
			return errs.Invalid.Errorf("%s is the only administrator: add another with `chirpdb user add NAME --admin` first", name)
		}
		conds, ops, err := r.leaveProjects(ctx, name)
		if err != nil {
			return err
		}
		conds = append(conds, catalog.Unchanged(prefix, rev), catalog.Exists(prefix+name), catalog.Exists(prefix+users[other].Name))
		ops = append(ops, catalog.Delete(prefix+name), catalog.Put(withdrawnKey(users[i].Serial), nil), event.Of(ctx, "remove", event.User, name, ""))
		if _, err := r.catalog.Commit(ctx, conds, append(ops, catalog.Outcome(ctx, struct{}{})...)...); err == nil {
			return AwaitDistrust(ctx)
		} else if !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}

// AwaitDistrust returns when no node believes in an account that was withdrawn before the call.
func AwaitDistrust(ctx context.Context) error {
	sleep.For(ctx, trustFor)
	return ctx.Err()
}
