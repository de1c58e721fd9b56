package replica

import "slices"

// Margin returns how many more nodes may be lost, whichever they are, before fewer than k of some sites' files are left.
// Only the files that are sure count, and those of one node count once. It is negative if too few are left already.
func Margin(k int, sites []Site, sure func(i int) bool) int {
	nodes := make([]int, 0, 16)
	for i, site := range sites {
		if sure(i) && !slices.Contains(nodes, site.Node) {
			nodes = append(nodes, site.Node)
		}
	}
	return len(nodes) - k
}

// LeastMargin is the margin that every file has when it is committed, and that a repair restores.
const LeastMargin = Copies - 1

// Margin returns that of a piece, given what a survey found of its copies.
func (p Piece) Margin(found []Condition) int {
	if p.Stripe != nil { // a spare counts for nothing
		return min(1, ReadableCopies(found[:len(p.Copies)])) + ReadableCopies(found[len(p.Copies):]) - 1
	}
	sites := make([]Site, len(p.Copies))
	for i, c := range p.Copies {
		sites[i] = c.Site
	}
	return Margin(1, sites, func(i int) bool { return found[i].Readable() })
}
