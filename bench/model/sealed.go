package main

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const disksPerNode = 4

// seal deals the pieces into stripes as a seal does, and frees the spare. Each then has one holder, and a few have left their runs.
func (in *input) seal(nodes int, seed uint64) {
	roster := &replica.Roster{Nodes: make([]member.Node, nodes)}
	for segment := range nodes * disksPerNode {
		roster.Sites = append(roster.Sites, replica.Site{Segment: segment, Node: segment / disksPerNode})
	}
	code := placement.RoomOn(roster, in.ring).Best()
	table := placement.Table(roster, code, func(replica.Site) bool { return true })
	for lap := range slices.Chunk(in.pieces, placement.Lap(nodes, int64(len(in.pieces)), code)) {
		var stays []placement.Slots
		for k, p := range lap {
			disk := k % disksPerNode
			stays = append(stays, placement.SlotsOf(roster.Sites[p.Nodes[0]*disksPerNode+disk], roster.Sites[p.Nodes[1]*disksPerNode+disk]))
		}
		for _, stripe := range placement.Deal(roster, code, table, stays, seed) {
			for role, k := range stripe.Rows {
				node := stripe.Homes.At(role).Node
				lap[k].Nodes = [2]int{node, node}
			}
		}
		for _, p := range lap {
			in.sealedOn = append(in.sealedOn, p.Nodes[0])
		}
	}
}
