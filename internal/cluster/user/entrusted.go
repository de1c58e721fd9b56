package user

import (
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// entrustedPrefix is followed by USER/PROJECT, for a user who has been in the project or has owned one of its signals.
// The key stays when that ends, since they may still have the samples.
const entrustedPrefix = "entrusted/"

// Entrust notes that a user may now read private samples of a project.
func Entrust(name, project string) catalog.Op {
	return catalog.Put(entrustedPrefix+name+"/"+project, nil)
}

// EntrustedWith returns the projects whose private samples a caller has ever been able to read. An administrator has everyone's.
// forgotten says that there may be more, since the catalog has been restored with loss.
func EntrustedWith(ctx context.Context, c *catalog.Catalog, caller api.Caller) (projects []string, forgotten bool, _ error) {
	prefix := entrustedPrefix
	if !caller.Admin {
		prefix += caller.Name + "/"
	}
	lists, err := c.ListMany(ctx, prefix, catalog.RestoredKey)
	if err != nil {
		return nil, false, err
	}
	for _, e := range lists[0] {
		projects = append(projects, e.Key[strings.LastIndexByte(e.Key, '/')+1:])
	}
	slices.Sort(projects)
	return slices.Compact(projects), len(lists[1]) > 0, nil
}
