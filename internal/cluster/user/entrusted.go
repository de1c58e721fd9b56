package user

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// entrustedPrefix is followed by a user who has been in a project, or has owned a private signal.
// The key stays when that ends, since they may still have the samples.
const entrustedPrefix = "entrusted/"

// Entrust notes that a user may now read private samples.
func Entrust(name string) catalog.Op { return catalog.Put(entrustedPrefix+name, nil) }

// IsEntrusted reports whether a caller has ever been able to read private samples. An administrator has if anyone has.
func IsEntrusted(ctx context.Context, c *catalog.Catalog, caller api.Caller) (bool, error) {
	if caller.Admin {
		anyone, _, err := c.List(ctx, entrustedPrefix, catalog.ListOptions{Limit: 1, KeysOnly: true})
		return len(anyone) > 0, err
	}
	own, err := c.Get(ctx, entrustedPrefix+caller.Name)
	return own.Rev != 0, err
}
