package placement

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestRetracingNeedsTheFewestCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		site := func(id int) replica.Site { return replica.Site{Segment: id, Node: id / 2} }
		homes, held := SlotsOf(site(0), site(2)), map[replica.Site][]Slice{}
		files := rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, 7), 1, 4), 1, 20).Draw(t, "the segments of each file")
		name := func(i int) segment.Name { return segment.Name{Owner: 1, Serial: uint64(i)} }
		for i, ids := range files {
			for _, id := range ids {
				held[site(id)] = append(held[site(id)], Slice{From: name(i)})
			}
		}
		parts := Retrace(Group{First: homes}, homes, nil, held)
		for i, ids := range files {
			to := parts[slices.IndexFunc(parts, func(p Part) bool { return p.Group.Range.Has(name(i)) })].To
			nodes, used := map[int]bool{}, map[int]bool{}
			for _, id := range ids {
				if nodes[site(id).Node] = true; to.Has(site(id)) {
					used[id] = true
				}
			}
			atHome := slices.Contains(ids, 0) && slices.Contains(ids, 2)
			if to.At(0).Node == to.At(1).Node || len(used) != min(len(nodes), replica.Copies) || atHome && to != homes {
				t.Fatalf("a file on segments %v is sent to %v", ids, to)
			}
		}
	})
}
