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
	holders := map[segment.Name][]replica.Site{}
	for _, site := range slices.SortedFunc(maps.Keys(held), func(a, b replica.Site) int { return cmp.Compare(a.Segment, b.Segment) }) {
		for _, file := range held[site] {
			holders[file.From] = append(holders[file.From], site)
		}
	}
	var files []Slice
	var goals []Slots
	for _, name := range slices.SortedFunc(maps.Keys(holders), segment.Name.Compare) {
		files, goals = append(files, Slice{From: name}), append(goals, homesAmong(holders[name], homes, within))
	}
	return Cut(g, homes, files, goals)
}

// homesAmong returns homes, with each that is not among a file's holders replaced by one that is, if they are then still on distinct nodes.
func homesAmong(holders []replica.Site, homes Slots, within []int) Slots {
	for turn := range 2*homes.Len() - 1 { // replacing a later one may free a node for an earlier
		slot := turn % homes.Len()
		i := slices.IndexFunc(holders, func(site replica.Site) bool {
			return !homes.Without(slot).HasNode(site.Node) && (slot != 0 || within == nil || slices.Contains(within, site.Segment))
		})
		if i >= 0 && !slices.Contains(holders, homes.At(slot)) {
			homes = homes.With(slot, holders[i])
		}
	}
	return homes
}
