package upgrade

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Nothing can be dropped while the gate is shut, so a migration that needed room would never end.
func TestAFullCatalogIsMigratedOnRealEtcd(t *testing.T) {
	c := membertest.New(t, 1, 1)
	c.Catalogs[0] = catalogtest.Client(t, 0, catalogtest.StartSmall(t, 1))
	makeOld(t, c)
	if _, err := c.Catalogs[0].Commit(t.Context(), nil, catalog.Put("new work", nil).IfRoom()); err == nil {
		t.Fatal("the catalog is not full")
	}
	must(t, upgraderOn(c, 0, renaming("old", first)).Step(t.Context()))
}

func heapInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// withOldVersions returns a cluster with so many versions of format 1, each under a name of its own. Every other one is a result of the last.
func withOldVersions(t *testing.T, versions int) *membertest.Cluster {
	c := membertest.New(t, 1, 1)
	ops := []catalog.Op{catalog.DeletePrefix(catalog.MigrationPrefix)}
	for i := range versions {
		r := version.Record{Format: 1}
		if r.Name, r.Version, r.Owner = fmt.Sprint("signal", i), 1, "ann"; i%2 == 1 {
			r.Made = &api.Provenance{Input: signal.Ref{Name: fmt.Sprint("signal", i-1), Version: 1}}
		}
		if i == 1 { // which has all the others searched
			r.Made.Input.Name, r.FreqMHz = "gone", 1000
		}
		if ops = append(ops, r.Put(), catalog.PutJSON(oldHeadPrefix+r.Name, version.Head{Owner: "ann", Latest: 1, Last: 1})); len(ops) >= 500 || i == versions-1 {
			commit(t, c, ops...)
			ops = nil
		}
	}
	return c
}

// upgraderWithin returns one with the migrations that reason about all the versions together, and a shelf of some size.
func upgraderWithin(c *membertest.Cluster, memory int64, scratch func() (disk.ScratchFile, error)) *Upgrader {
	u := upgraderOn(c, 0, slices.DeleteFunc(slices.Clone(table), func(m Migration) bool { return m.Name == "old-manifests" || m.Name == "pages" })...)
	u.versions.Clock = clock.New(time.Now, nil, c.Views[0])
	u.newShelf = func() *shelf.Shelf { return shelf.New(memory, scratch) }
	return u
}

func TestAnUpgradeKeepsNothingInMemoryForEachVersion(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const versions, slack = 20_000, 2 << 20
		u := upgraderWithin(withOldVersions(t, versions), slack, func() (disk.ScratchFile, error) { return disk.Scratch(nil).Create(t.TempDir()) })
		u.shelf = u.newShelf()
		old, err1 := u.readOldAccess(t.Context())
		traced, err2 := u.oldVersions(t.Context())
		archives, err3 := u.readArchives(t.Context(), time.Time{})
		all := []any{infer(old, u.shelf), traced, archives}
		must(t, errors.Join(err1, err2, err3, u.shelf.Err()))
		held := heapInUse()
		runtime.KeepAlive(all)
		u.shelf.Close()
		u.evidence = evidence{}
		if held -= heapInUse(); held > slack {
			t.Errorf("it holds %d bytes for each version", held/versions)
		}
	})
}

//proves:migration-shelf
func TestAnUpgradeWhoseScratchFileFailsCommitsNoGuess(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const versions = 600
		migrated := func(memory int64, failures int) (entries []string) {
			c := withOldVersions(t, versions)
			tries := 0
			u := upgraderWithin(c, memory, func() (disk.ScratchFile, error) {
				if tries++; tries%2 == 1 {
					return nil, syscall.ENOSPC
				}
				return disk.Scratch(nil).Create(t.TempDir())
			})
			for err := u.Step(t.Context()); err != nil; err = u.Step(t.Context()) {
				if failures--; !errors.Is(err, syscall.ENOSPC) {
					t.Fatal(err)
				}
			}
			if failures > 0 {
				t.Error("too few migrations failed")
			}
			for _, prefix := range []string{version.RecordPrefix, access.RecordPrefix, oldHeadPrefix} {
				for e, err := range c.Catalogs[0].All(t.Context(), prefix, catalog.ListOptions{}) {
					must(t, err)
					entries = append(entries, e.Key+string(e.Value))
				}
			}
			return entries
		}
		if want, got := migrated(shelfMemory, 0), migrated(64<<10, 2); len(want) < 3*versions || !slices.Equal(got, want) {
			t.Errorf("it left %d keys, which differ from the %d of an upgrade in memory", len(got), len(want))
		}
	})
}
