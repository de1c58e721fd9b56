package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Retrace cuts a group into parts whose goals are the sites that already have their files. held has a slice for each file on each site.
// within lists the segments that the primary must stay on, if any.
//
// Invariant: each goal is on distinct nodes, and if nothing confines it has as many copies of each of its files as any other does. A file that is on both homes stays there.
func Retrace(g Group, homes Slots, within []int, held map[replica.Site][]Slice) []Part {
	holders := map[segment.Name][][]replica.Site{} // for each slot
	for _, site := range slices.SortedFunc(maps.Keys(held), func(a, b replica.Site) int { return cmp.Compare(a.Segment, b.Segment) }) {
		for _, file := range held[site] {
			if holders[file.From] == nil {
				holders[file.From] = make([][]replica.Site, homes.Len())
			}
			for slot, others := range holders[file.From] {
				if g.K == 0 || slot == file.Role {
					holders[file.From][slot] = append(others, site)
				}
			}
		}
	}
	var files []Slice
	var goals []Slots
	for _, name := range slices.SortedFunc(maps.Keys(holders), segment.Name.Compare) {
		files, goals = append(files, Slice{From: name}), append(goals, homesAmong(holders[name], homes, within))
	}
	return Cut(g, homes, files, goals)
}

// homesAmong returns homes, with each that is not among the holders of its slot's file replaced by one that is, if they are then still on distinct nodes.
func homesAmong(holders [][]replica.Site, homes Slots, within []int) Slots {
	for turn := range 2*homes.Len() - 1 { // replacing a later one may free a node for an earlier
		slot := turn % homes.Len()
		i := slices.IndexFunc(holders[slot], func(site replica.Site) bool {
			return !homes.Without(slot).HasNode(site.Node) && (slot != 0 || within == nil || slices.Contains(within, site.Segment))
		})
		if i >= 0 && !slices.Contains(holders[slot], homes.At(slot)) {
			homes = homes.With(slot, holders[slot][i])
		}
	}
	return homes
}
