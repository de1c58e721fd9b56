package user

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// Renew gives an existing user the credential in a, and returns once no node accepts
// their old one. Their rights stay as they were. It is safe to repeat.
func (r *Registry) Renew(ctx context.Context, a api.Account) (api.User, error) {
	for {
		var stored api.Account
		entry, err := r.catalog.Get(ctx, prefix+a.Name)
		if err == nil && entry.Rev == 0 {
			err = noUser(a.Name)
		}
		if err != nil {
			return api.User{}, err
		}
		if err := entry.Decode(&stored); err != nil {
			return api.User{}, err
		}
		if stored.Serial == a.Serial {
			sleep.For(ctx, trustFor)
			return stored.User, ctx.Err()
		}
		if withdrawn, err := r.catalog.Get(ctx, withdrawnKey(a.Serial)); err != nil {
			return api.User{}, err
		} else if withdrawn.Rev != 0 {
			return api.User{}, errs.Conflict.Errorf("this credential of user %s has been withdrawn meanwhile: renew it again", a.Name)
		}
		a.User = stored.User
		_, err = r.catalog.Commit(ctx, []catalog.Cond{entry.Same()}, catalog.PutJSON(entry.Key, a), catalog.Put(withdrawnKey(stored.Serial), nil),
			event.Of(ctx, "renew", event.User, a.Name, "with the cluster's keys"))
		if err != nil && !errors.Is(err, errs.Conflict) {
			return api.User{}, err
		}
	}
}
