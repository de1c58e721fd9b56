package placement

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// WhereItLies returns homes for a stripe whose place has been forgotten, given the sites that have each role's file.
// It reports whether each has a node of its own, and the files that are on them give all the others.
func WhereItLies(r *replica.Roster, view View, st *replica.Stripe, holders [][]replica.Site) (_ Slots, ok bool) {
	homes, roleOn := st.Sites(), map[int]int{} // by node
	// A move that was cut short may have left two roles on one node, so a role may have to give way to another.
	var house func(role int, asked map[int]bool) bool
	house = func(role int, asked map[int]bool) bool {
		for _, site := range holders[role] {
			if asked[site.Node] {
				continue
			}
			asked[site.Node] = true
			if rival, taken := roleOn[site.Node]; !taken || house(rival, asked) {
				homes[role], roleOn[site.Node] = site, role
				return true
			}
		}
		return false
	}
	var lacking []int
	known := 0
	for role, m := range st.Members {
		housed := house(role, map[int]bool{})
		if !housed {
			lacking = append(lacking, role)
		}
		if housed || role < st.K && !m.Rows {
			known++
		}
	}
	// A missing file is likeliest to turn up where it was listed. Otherwise the stripes of one group choose alike, and so stay in one.
	turn := xxh3.HashString(SlotsOf(st.Sites()...).String()) % uint64(max(1, len(r.Sites)))
	all := slices.Concat(r.Sites[turn:], r.Sites[:turn])
	for _, role := range lacking {
		isTaken := func(site replica.Site) bool { _, taken := roleOn[site.Node]; return taken }
		free := slices.DeleteFunc(slices.Clone(all), isTaken)
		if len(free) == 0 { // the nodes in use are too few, so some homes must be those that it had
			free = slices.DeleteFunc(st.Sites(), func(site replica.Site) bool { return isTaken(site) || r.Is(site.Node, member.Removed) })
		}
		if len(free) == 0 {
			return Slots{}, false
		}
		if !slices.Contains(free, homes[role]) {
			homes[role] = free[max(0, slices.IndexFunc(free, func(site replica.Site) bool { return !view.Out(site) && !view.Unfit(site) && !view(site).Full }))]
		}
		roleOn[homes[role].Node] = role
	}
	return SlotsOf(homes...), known >= st.K
}
