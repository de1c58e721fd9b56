package placement

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestShedPairedEvensTheNodesAndGivesEachSegmentOneMirror(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rosterOf(rapid.IntRange(4, 12).Draw(t, "nodes"), rapid.SampledFrom([]int{0, 3}).Draw(t, "racks"))
		pieces := rapid.IntRange(1, 600).Draw(t, "pieces")
		pairs, sizes := slices.Repeat([]Slots{SlotsOf(r.Sites[:2]...)}, pieces), slices.Repeat([]int64{1}, pieces)
		if old := rapid.IntRange(2, len(r.Nodes)).Draw(t, "old nodes"); old > 2 { // spread by block before the cluster grew
			small := rosterOf(old, 0)
			small.Nodes = r.Nodes[:old]
			for node := range old {
				r.Nodes[node].Segments = []int{4 * node, 4*node + 1, 4*node + 2, 4*node + 3}
			}
			placer := New(small, api.Signal{Distribution: api.Distribution{Key: api.ByBlock, Mirrors: api.Paired}}, int64(pieces))
			for i := range pairs {
				want := placer.Place(replica.Blob(1), i)[0].Want
				pairs[i] = SlotsOf(*want[0], *want[1])
			}
		}
		var disks []Disk
		for _, site := range r.Sites {
			disks = append(disks, Disk{Site: site, Capacity: 1e6})
		}
		usage := NewUsage(disks)
		for _, p := range pairs {
			usage.addPair(p, 1)
		}
		for range 4 { // a rebalance's rounds
			usage.ShedPaired(r, pairs, sizes)
		}
		held, mirrors := make([]int, len(r.Nodes)), map[replica.Site]replica.Site{}
		for _, p := range pairs {
			if mirror, ok := mirrors[p.At(0)]; ok && mirror != p.At(1) || !r.Apart(p.At(0).Node, p.At(1).Node) {
				t.Fatalf("a piece is on %v, and another has the mirror %v", p, mirror)
			}
			mirrors[p.At(0)] = p.At(1)
			held[p.At(0).Node]++
			held[p.At(1).Node]++
		}
		if mean := 2 * pieces / len(held); slices.Max(held)-slices.Min(held) > max(2, mean/25) {
			t.Fatalf("the nodes hold %v", held)
		}
	})
}
