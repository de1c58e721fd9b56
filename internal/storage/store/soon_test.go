package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestAPublishThatReadEarlyHeedsWhatHasChangedSince(t *testing.T) {
	quota := func(bytes int64) func(*cluster) {
		return func(c *cluster) { c.must(c.stores[1].SetQuota(c.ctx, ann.Name, &bytes)) }
	}
	nothing := func(*cluster) {}
	for name, test := range map[string]struct {
		before, after func(*cluster)
		version       int64
		refusal       error
	}{
		"nothing":              {nothing, nothing, 1, nil},
		"another version":      {nothing, func(c *cluster) { c.publishAs(ann, "other", "out") }, 2, nil},
		"the name is taken":    {nothing, func(c *cluster) { c.publishAs(bob, "other", "out") }, 0, errs.Denied},
		"a quota is set":       {nothing, quota(1), 0, errs.Denied},
		"the quota is raised":  {quota(1), quota(1 << 40), 1, nil},
		"the job is cancelled": {nothing, func(c *cluster) { c.commit(version.Release("job")) }, 0, errs.Conflict},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 2)
				c.commit(version.Register("job"))
				results := []version.Result{c.result("job", "out", tiny(1), 0)}
				test.before(c)
				ctx, cancel := context.WithCancel(c.ctx)
				defer cancel()
				ctx = c.stores[0].PublishingSoon(ctx, "job", results)
				time.Sleep(time.Second) // on the virtual clock, which moves once the read is done
				test.after(c)
				versions, err := c.stores[0].Publish(ctx, "job", results, nil, nil)
				if !errors.Is(err, test.refusal) || err == nil && versions[0] != test.version {
					t.Errorf("got versions %v, %v", versions, err)
				}
			})
		})
	}
}
