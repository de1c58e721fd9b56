package tile

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestTilesComeBackFromMemoryDiskAndOtherNodes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) { fetchFromEverywhere(t, rpctest.New(t, 3), 3, 0) })
}

// Housemates find each other through the kernel's sockets.
func TestTilesComeBackFromHousematesOfWhichOneHasSpilledInRealTime(t *testing.T) {
	fetchFromEverywhere(t, rpctest.Housemates(rpctest.New(t, 3)), 2, 256<<10)
}

func fetchFromEverywhere(t *testing.T, nodes []*rpctest.Node, spilling int, expected int64) {
	const tasks, each = 20, 5
	r := rand.New(rand.NewPCG(1, 1))
	var stores []*Store
	for _, node := range nodes {
		store := NewStore([]string{t.TempDir(), filepath.Join(t.TempDir(), "broken")}, load.NewMonitor(load.Config{}))
		store.Routes(node.Mux)
		store.Open("run")
		stores = append(stores, store)
	}
	var want [tasks][each][]byte
	holders := make([]int, tasks)
	for task := range tasks {
		sizes := []int{0, r.IntN(9), r.IntN(1000), r.IntN(400_000), 64}
		set, tiles := NewSet(sizes)
		for i, tile := range tiles {
			_, _ = rand.NewChaCha8([32]byte{byte(task), byte(i)}).Read(tile)
			want[task][i] = bytes.Clone(tile)
		}
		holders[task] = task % len(nodes)
		stores[holders[task]].Put("run", flow.Task{Index: task}, 0, set)
	}
	for _, store := range stores[:spilling] {
		budget := store.Resident() / 2
		if spilled, err := store.Shrink(budget); err != nil || spilled < budget || store.Resident() > budget {
			t.Fatalf("spilled %d for a budget of %d, left %d: %v", spilled, budget, store.Resident(), err)
		}
	}
	fetcher := NewFetcher(stores[0], nodes[0].Peers, "run", 1)
	fetch := func(ctx context.Context, tile int) (*Tiles, error) {
		var parts []flow.Part
		for task := 2; task < tasks; task++ {
			parts = append(parts, flow.Part{Task: flow.Task{Index: task}, Tile: tile, Offset: len(want[task][tile]) / 3, Bytes: flow.Rest})
			if task%2 == 0 {
				parts[task-2].Bytes = len(want[task][tile]) / 2
			}
		}
		return fetcher.Fetch(ctx, Fetch{Parts: parts, Holders: holders[2:], Bytes: expected, Slow: func(int) {}})
	}
	// Many at once share requests, and one that gives up must not harm the others.
	var fetches sync.WaitGroup
	for n := range 12 * each {
		ctx, tile := t.Context(), n%each
		if n%3 == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Duration(r.IntN(20_000))*time.Microsecond)
			defer cancel()
		}
		fetches.Go(func() {
			got, err := fetch(ctx, tile)
			if err != nil {
				if ctx.Err() == nil {
					t.Error(err)
				}
				return
			}
			defer got.Release()
			for i, data := range got.Data {
				whole := want[2+i][tile]
				part := whole[len(whole)/3:]
				if i%2 == 0 {
					part = part[:len(whole)/2]
				}
				if !bytes.Equal(data, part) {
					t.Errorf("tile %d of task %d differs", tile, 2+i)
				}
			}
		})
	}
	fetches.Wait()

	stores[2].Forget("run")
	_, err := fetch(t.Context(), 3)
	if blame, ok := errors.AsType[*HolderError](err); !ok || blame.Holder != 2 || !errors.Is(err, errs.NotFound) {
		t.Errorf("after node 2 forgot its tiles: %v", err)
	}
	stores[0].Forget("run")
	stores[1].Forget("run")
	for start := time.Now(); memory.InUse() != 0; time.Sleep(time.Millisecond) { // a handler may still be returning
		if time.Since(start) > time.Minute {
			t.Fatalf("%d bytes leaked", memory.InUse())
		}
	}
}

func TestASpillFreesMemoryThoughReadersOverlap(t *testing.T) {
	store := NewStore([]string{t.TempDir()}, load.NewMonitor(load.Config{}))
	store.Open("run")
	defer store.Forget("run")
	before := memory.InUse()
	set, _ := NewSet([]int{100, 1 << 20})
	store.Put("run", flow.Task{}, 0, set)
	read := func() *Tiles {
		tiles, err := store.get("run", []flow.Part{{Bytes: flow.Rest}})
		if err != nil {
			t.Fatal(err)
		}
		return tiles
	}
	early := read()
	if _, err := store.Shrink(0); err != nil {
		t.Fatal(err)
	}
	late := read()
	defer late.Release()
	if memory.InUse()-before < 1<<20 {
		t.Error("the buffer was freed under its reader")
	}
	early.Release()
	if held := memory.InUse() - before; held >= 1<<20 {
		t.Errorf("%d bytes are held for a reader of the file", held)
	}
}

func TestACrowdedStoreLendsNothing(t *testing.T) {
	store := NewStore([]string{t.TempDir()}, load.NewMonitor(load.Config{}))
	store.Open("run")
	defer store.Forget("run")
	before := memory.InUse()
	set, tiles := NewSet([]int{1 << 20, 4})
	copy(tiles[1], "tile")
	store.Put("run", flow.Task{}, 0, set)
	if spilled, err := store.Shrink(3 << 19); spilled != 0 || err != nil {
		t.Fatalf("spilled %d: %v", spilled, err)
	}
	got, err := store.get("run", []flow.Part{{Tile: 1, Bytes: flow.Rest}})
	if err != nil {
		t.Fatal(err)
	}
	defer got.Release()
	_, err = store.Shrink(0)
	if held := memory.InUse() - before; err != nil || held >= 1<<20 || string(got.Data[0]) != "tile" {
		t.Errorf("%d bytes are held for a reader of %q: %v", held, got.Data[0], err)
	}
}

func TestAnUnreadableSpillIsReportedLost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		store := NewStore([]string{t.TempDir()}, load.NewMonitor(load.Config{}))
		store.Routes(nodes[1].Mux)
		store.Open("run")
		set, _ := NewSet([]int{1 << 20})
		store.Put("run", flow.Task{}, 0, set)
		if _, err := store.Shrink(0); err != nil {
			t.Fatal(err)
		}
		if err := set.file.file.(*os.File).Truncate(500_000); err != nil {
			t.Fatal(err)
		}
		for _, want := range []error{errs.Unavailable, errs.NotFound} {
			if _, err := NewFetcher(store, nodes[0].Peers, "run", 1).Fetch(t.Context(), Fetch{Parts: []flow.Part{{Bytes: flow.Rest}}, Holders: []int{1}}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestTilesThatADiskSpoilsAreLostAndItGetsNoMore(t *testing.T) {
	for name, asker := range map[string]int{"to their holder": 1, "to another node": 0} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				const size = 3<<20 + 5
				nodes := rpctest.New(t, 2)
				store := NewStore([]string{t.TempDir(), t.TempDir()}, load.NewMonitor(load.Config{}))
				var files []*os.File
				store.Scratch = func(dir string) (disk.ScratchFile, error) {
					f, err := os.CreateTemp(dir, "")
					files = append(files, f)
					return f, err
				}
				store.Routes(nodes[1].Mux)
				store.Open("run")
				spill := func(task int) {
					set, tiles := NewSet([]int{size})
					clear(tiles[0])
					store.Put("run", flow.Task{Index: task}, 0, set)
					if _, err := store.Shrink(0); err != nil {
						t.Fatal(err)
					}
				}
				fetch := func(task int) error {
					tiles, err := NewFetcher(store, nodes[asker].Peers, "run", 1).Fetch(t.Context(), Fetch{
						Parts: []flow.Part{{Task: flow.Task{Index: task}, Offset: 7, Bytes: flow.Rest}}, Holders: []int{1}, Slow: func(int) {},
					})
					tiles.Release()
					return err
				}
				for task := range 3 { // the first and the last share a disk
					spill(task)
				}
				if _, err := files[0].WriteAt([]byte{1}, size-1); err != nil {
					t.Fatal(err)
				}
				if blame, ok := errors.AsType[*HolderError](fetch(0)); !ok || blame.Holder != 1 {
					t.Fatalf("the fetch of a damaged tile blames %v", blame)
				}
				if err := fetch(1); err != nil || store.Has("run", flow.Task{Index: 0}) || store.Has("run", flow.Task{Index: 2}) {
					t.Errorf("the rotten disk's tiles are kept, or the other's are not: %v", err)
				}
				for task := 3; task < 5; task++ {
					if spill(task); filepath.Dir(files[task].Name()) == filepath.Dir(files[0].Name()) {
						t.Error("the rotten disk was given more")
					}
				}
			})
		})
	}
}

func TestLateWordDoesNotFreeTilesThatWereMadeAgain(t *testing.T) {
	store := NewStore(nil, load.NewMonitor(load.Config{}))
	store.Open("run")
	defer store.Forget("run")
	set, _ := NewSet([]int{100})
	store.Put("run", flow.Task{}, 7, set)
	if store.Free("run", []flow.Task{{}}, 7); !store.Has("run", flow.Task{}) {
		t.Fatal("they were freed by the order that made them")
	}
	if store.Free("run", []flow.Task{{}}, 8); store.Has("run", flow.Task{}) || store.Resident() != 0 {
		t.Error("a later order did not free them")
	}
}

func FuzzParts(f *testing.F) {
	f.Add(encodeParts([]flow.Part{{Tile: 1, Offset: 8, Bytes: flow.Rest}, {Offset: 99, Bytes: 1}}))
	store := NewStore(nil, load.NewMonitor(load.Config{}))
	store.Open("run")
	defer store.Forget("run")
	set, _ := NewSet([]int{100, 20})
	store.Put("run", flow.Task{}, 0, set)
	f.Fuzz(func(t *testing.T, text []byte) {
		parts, _ := decodeParts(text)
		if again, err := decodeParts(encodeParts(parts)); err != nil || !slices.Equal(parts, again) {
			t.Errorf("%v came back as %v: %v", parts, again, err)
		}
		tiles, _ := store.get("run", parts)
		tiles.Release()
	})
}

func TestAQueryThatIsCutShortIsRefusedOrAsksForLess(t *testing.T) {
	query := appendField(appendField(appendField(nil, []byte("run")), []byte{1, 2, 3}), nil)
	for n, wants := range []int{-1, -1, -1, -1, 0, -1, -1, -1, 1, 2} {
		run, got, err := readQuery(bytes.NewReader(query[:n]))
		if (err != nil) != (wants < 0) || err == nil && (run != "run" || len(got) != wants) {
			t.Errorf("%d bytes gave %q, %v, %v", n, run, got, err)
		}
	}
}
