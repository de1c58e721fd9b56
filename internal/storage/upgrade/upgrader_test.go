package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func commit(t *testing.T, c *membertest.Cluster, ops ...catalog.Op) {
	t.Helper()
	_, err := c.Catalogs[0].Commit(t.Context(), nil, ops...)
	must(t, err)
}

// upgraderOn returns an Upgrader of a new process, with a table of its own.
func upgraderOn(c *membertest.Cluster, node int, table ...Migration) *Upgrader {
	u := New(version.New(version.Config{Node: node, Catalog: c.Catalogs[node], Members: c.Views[node], Pace: 10 * time.Millisecond}), nil)
	u.table = table
	return u
}

// onCommit is a catalog.Tracer that is called before each commit.
type onCommit func([]catalog.Op)

func (onCommit) Get([]string) {}

func (f onCommit) Commit(ops []catalog.Op) func(error) {
	f(ops)
	return func(error) {}
}

// renaming is a migration that changes each test record of one value to its own name.
func renaming(from, name string) Migration {
	return Migration{Name: name, Catalog: func(u *Upgrader, ctx context.Context) error {
		return u.rewrite(ctx, "test/", func(e catalog.Entry) ([]catalog.Op, error) {
			if string(e.Value) != from {
				return nil, nil
			}
			return []catalog.Op{catalog.Put(e.Key, []byte(name))}, nil
		})
	}}
}

const records = 2*batchOps + 7

var first, second = migration.Known[0], migration.Known[1]

// withOldCatalog returns a cluster that has been through no migration, and whose test records are "old".
func withOldCatalog(t *testing.T, nodes int) *membertest.Cluster {
	c := membertest.New(t, nodes, 1)
	makeOld(t, c)
	return c
}

func makeOld(t *testing.T, c *membertest.Cluster) {
	ops := []catalog.Op{catalog.DeletePrefix(catalog.MigrationPrefix)}
	for i := range records {
		ops = append(ops, catalog.Put(fmt.Sprint("test/", i), []byte("old")))
	}
	commit(t, c, ops...)
}

func count(t *testing.T, cat *catalog.Catalog, value string) (n int) {
	for e, err := range cat.All(t.Context(), "test/", catalog.ListOptions{}) {
		if must(t, err); string(e.Value) == value {
			n++
		}
	}
	return n
}

func TestTheTableHasTheKnownMigrations(t *testing.T) {
	var names []string
	for _, m := range table {
		names = append(names, m.Name)
	}
	if !slices.Equal(names, migration.Known) || len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names) || names[len(names)-1] != "pages" {
		t.Errorf("the table has %q, and migration.Known %q", names, migration.Known)
	}
}

func TestANewClusterMigratesNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx := catalog.WithTracer(t.Context(), onCommit(func(ops []catalog.Op) { t.Errorf("it changed %s", ops[0].Key()) }))
		must(t, upgraderOn(membertest.New(t, 1, 1), 0, table...).Await(ctx))
	})
}

func TestACatalogWithAnUnknownMigrationIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := withOldCatalog(t, 1)
		commit(t, c, catalog.PutMigration("of-the-future", catalog.MigrationBegun))
		err := upgraderOn(c, 0, renaming("old", first)).Await(t.Context())
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "of-the-future") || count(t, c.Catalogs[0], "old") != records {
			t.Errorf("it went on, or gave %v", err)
		}
	})
}

func TestMigrationsResumeAfterACrashAtAnyCommit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, table := membertest.New(t, 1, 1), []Migration{renaming("old", first), renaming(first, second)}
		cat := c.Catalogs[0]
		for survives, crashed := int64(0), true; crashed; survives++ {
			makeOld(t, c)
			var commits atomic.Int64
			ctx, crash := context.WithCancel(t.Context())
			crashed = upgraderOn(c, 0, table...).Step(catalog.WithTracer(ctx, onCommit(func(ops []catalog.Op) {
				if ops[0].Key() != progressKey && commits.Add(1) > survives {
					crash()
				}
			}))) != nil
			crash()
			changed := count(t, cat, "old") < records
			if states, err := cat.Migrations(t.Context()); err != nil || changed && states[first] == "" {
				t.Errorf("after %d commits, records have changed, and the migrations are %v, %v", survives, states, err)
			}
			const each = 2 + records/batchOps + 1
			if !crashed && commits.Load() != 2*each {
				t.Errorf("two migrations took %d commits", commits.Load())
			}
			must(t, upgraderOn(c, 0, table...).Await(t.Context()))
			if n := count(t, cat, second); n != records {
				t.Errorf("after a crash at commit %d, %d records were migrated", survives+1, n)
			}
		}
	})
}

func TestAnotherNodeTakesOverFromOneThatStalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := withOldCatalog(t, 3)
		c.Stop(2) // which nobody waits for
		stalled, wake, late := make(chan struct{}), make(chan struct{}), make(chan error)
		go func() {
			late <- upgraderOn(c, 0, Migration{Name: first, Catalog: func(u *Upgrader, ctx context.Context) error {
				close(stalled)
				<-wake
				return u.commit(ctx, nil, catalog.Put("test/0", []byte("late")))
			}}).Step(t.Context())
		}()
		<-stalled
		must(t, upgraderOn(c, 1, renaming("old", first)).Await(t.Context()))
		close(wake)
		if err := <-late; !errors.Is(err, errs.Conflict) || count(t, c.Catalogs[1], first) != records {
			t.Errorf("the stalled node's commit gave %v", err)
		}
	})
}

func TestAFailingMigrationShowsItsProblemAndIsTriedAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, tries := withOldCatalog(t, 2), 0
		var once sync.Once
		table := []Migration{{Name: first}, {Name: second}}
		table[1].Catalog = func(_ *Upgrader, ctx context.Context) error {
			if tries++; tries == 1 {
				return errors.New("no luck")
			}
			once.Do(func() {
				if m, err := upgraderOn(c, 1, table...).Progress(ctx); err != nil || m.Name != second || m.Step != 2 || m.Steps != 2 || m.Problem != "no luck" {
					t.Errorf("another node sees %v, %v", m, err)
				}
			})
			return nil
		}
		u := upgraderOn(c, 0, table...)
		must(t, u.Await(t.Context()))
		if m, err := u.Progress(t.Context()); m != nil || err != nil || tries < 2 {
			t.Errorf("after %d tries the progress is %v, %v", tries, m, err)
		}
	})
}
