package upgrade

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Nothing can be dropped while the gate is shut, so a migration that needed room would never end.
func TestAFullCatalogIsMigrated(t *testing.T) {
	t.Parallel()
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

func TestAnUpgradeKeepsNothingInMemoryForEachVersion(t *testing.T) {
	const versions, slack = 20_000, 2 << 20
	c := membertest.New(t, 1, 1)
	var ops []catalog.Op
	for i := range versions {
		var r version.Record
		r.Name, r.Version = fmt.Sprint("signal", i), 1
		if ops = append(ops, r.Put()); len(ops) == 500 {
			commit(t, c, ops...)
			ops = nil
		}
	}
	old, err := upgraderOn(c, 0).readOldAccess(t.Context())
	must(t, err)
	held := heapInUse()
	runtime.KeepAlive(old)
	var broken error
	if held -= heapInUse(); held > slack {
		broken = fmt.Errorf("it holds %d bytes for each version", held/versions)
	}
	knownbug.Expect(t, "An upgrade ignores the memory budget", broken)
}
