package worker

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestHoldersComeBackAndStretchesAreShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, stretch := range []int{1, 7, 100_000} {
		nodes := random.Perm(1000)
		holder := func(t flow.Task) int { return nodes[t.Index/stretch%len(nodes)] }
		need := flow.Need{From: 50, To: 250_000}
		list, err := ListHolders(need, holder, math.MaxInt).decode(need)
		if err != nil {
			t.Fatal(err)
		}
		for i := need.From; i < need.To; i++ {
			if got, want := list.holder(i), holder(flow.Task{Index: i}); got != want {
				t.Fatalf("task %d is on node %d, want %d", i, got, want)
			}
		}
		if fits := ListHolders(need, holder, 16) != nil; fits != (stretch == 100_000) {
			t.Errorf("stretches of %d fit in 16 bytes: %v", stretch, fits)
		}
	}
}

func TestALongListIsAskedForOnceAVersion(t *testing.T) {
	var d directory
	asked, node := 0, -1
	list := func(tile int, version int64) (stretches, error) {
		need := flow.Need{To: 10, Tile: tile}
		return d.list(need, version, func() (Holders, error) {
			asked++
			return ListHolders(need, func(flow.Task) int { return node }, 99), nil
		})
	}
	if _, err := list(0, 1); !errors.Is(err, errs.Unavailable) {
		t.Fatalf("tiles that nobody holds gave %v", err)
	}
	for version := range int64(2) {
		node = 3 + int(version)
		for tile := range 5 {
			if got, err := list(tile, 1+version); err != nil || got.holder(9) != node {
				t.Fatalf("got %v, want node %d: %v", got, node, err)
			}
		}
	}
	if asked != 3 {
		t.Errorf("the driver was asked %d times", asked)
	}
}

func FuzzHolders(f *testing.F) {
	need := flow.Need{From: 3, To: 40}
	f.Add([]byte(ListHolders(need, func(t flow.Task) int { return t.Index / 9 }, 99)))
	f.Fuzz(func(t *testing.T, text []byte) {
		list, err := Holders(text).decode(need)
		for i := need.From; err == nil && i < need.To; i++ {
			if list.holder(i) < 0 {
				t.Fatalf("task %d has no holder in %+v", i, list)
			}
		}
	})
}
