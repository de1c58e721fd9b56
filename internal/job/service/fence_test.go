package service

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// overtaker writes a job's record again just before the first commit that changes a key with a prefix,
// as the appointment of another driver would.
type overtaker struct {
	c       *testCluster
	prefix  string
	fired   atomic.Bool
	outcome chan error
}

func (*overtaker) Get([]string) {}

func (o *overtaker) Commit(ops []catalog.Op) func(error) {
	if !slices.ContainsFunc(ops, func(op catalog.Op) bool { return strings.HasPrefix(op.Key(), o.prefix) }) || o.fired.Swap(true) {
		return func(error) {}
	}
	ctx, rival := o.c.t.Context(), o.c.members.Catalogs[0]
	records, _, failure := rival.List(ctx, activePrefix, catalog.ListOptions{})
	for _, e := range records {
		_, failure = rival.Commit(ctx, nil, catalog.Put(e.Key, e.Value))
	}
	return func(err error) { o.outcome <- cmp.Or(failure, err) }
}

//proves:job-commit-record checkpoint-record
func TestADriverCommitsNothingOverARecordThatHasChanged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, prefix := range []string{"table/nameless/", version.RecordPrefix} {
			o := &overtaker{prefix: prefix, outcome: make(chan error, 1)}
			c := newClusterUnder(catalog.WithTracer(t.Context(), o), t, make([]load.Config, 3), smallMemory)
			o.c = c
			c.verify(0, c.wait(0, c.submit(c.longRequest()).ID))
			if !o.fired.Load() {
				t.Fatalf("the job committed nothing under %s", prefix)
			}
			if err := <-o.outcome; !errors.Is(err, errs.Conflict) {
				t.Errorf("the commit under %s gave %v", prefix, err)
			}
		}
	})
}
