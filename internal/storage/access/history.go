package access

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// History gathers, by key, the lasting notes of who could read private samples, and of how private those were.
// Users may still have such samples when the terms have changed.
type History map[string]catalog.Op

// Add notes an embargo.
func (h History) Add(e api.Embargo) {
	if e.Project == "" {
		return
	}
	end := "never" // which sorts after any date
	if !e.PublicFrom.IsZero() {
		end = e.PublicFrom.UTC().Format(time.DateTime + ".000000000")
	}
	key := endPrefix + e.Project + "/" + end
	h[key] = catalog.PutJSON(key, e.Access)
	h.Entrust(e.Owner, e.Project)
}

// Entrust notes that a user could read a project's samples.
func (h History) Entrust(name, project string) {
	op := user.Entrust(name, project)
	h[op.Key()] = op
}

// Put saves the notes.
func (h History) Put() []catalog.Op {
	return slices.SortedFunc(maps.Values(h), func(a, b catalog.Op) int { return strings.Compare(a.Key(), b.Key()) })
}

// LongestEver returns the access of the longest embargo that a project has ever had. It is public if there has been none.
func LongestEver(ctx context.Context, c *catalog.Catalog, project string) (longest api.Access, _ error) {
	last, _, err := c.List(ctx, endPrefix+project+"/", catalog.ListOptions{Limit: 1, Descending: true})
	if len(last) > 0 {
		err = last[0].Decode(&longest)
	}
	return longest, err
}
