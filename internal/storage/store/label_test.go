package store

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// No janitor runs here, so the record of a dropped version stays.
func TestADroppedResultDoesNotLendItsLabel(t *testing.T) {
	for _, dropped := range []string{"never", "before the commit", "during the commit"} {
		t.Run(dropped, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, admin := newCluster(t, 2), api.Caller{Name: "root", Admin: true}
				publishing := func(job, label string, by api.Caller) func(context.Context) error {
					c.commit(version.Register(job))
					r := c.result(job, "x", tiny(1), 0)
					r.Caller, r.Made.Request.Label = by, label
					return func(ctx context.Context) error {
						return second(c.stores[0].Publish(ctx, job, []version.Result{r}, nil, nil))
					}
				}
				c.must(publishing("hers", "night", ann)(c.ctx))
				c.must(publishing("other", "day", ann)(c.ctx))
				his, want := publishing("his", "night", admin), admin.Name
				switch dropped {
				case "never":
					c.must(his(c.ctx))
					want = ann.Name
				case "before the commit":
					c.must(c.dropping("x@1")(c.ctx))
					c.must(his(c.ctx))
				default:
					p := c.pause(changing(version.RecordPrefix), his)
					c.must(c.dropping("x@1")(c.ctx))
					c.must(p.finish())
				}
				if v := c.record("x@3"); v.LabelUser(v.Maker) != want {
					t.Errorf("the label of the administrator's result is %s's, and not %s's", v.LabelUser(v.Maker), want)
				}
			})
		})
	}
}
