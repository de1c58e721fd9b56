package plan

import "github.com/kestrel-ridge/chirpdb/internal/cluster/load"

// findRooms looks for two rooms of nodes joined by a trunk, a slow link that they all share.
//
// Each node lists the peers whose replies are slow. A busy node is on many lists, but finds
// no others slow. Behind a trunk, the two rooms list each other.
func (c *cluster) findRooms(reports []load.Report) {
	lists, listed, seed := make([][]int, len(reports)), make([][]int, len(reports)), 0
	for i := range reports {
		for _, id := range reports[i].Far {
			if j, up := c.index[id]; up {
				lists[i], listed[j] = append(lists[i], j), append(listed[j], i)
			}
		}
	}
	for i := range reports {
		if min(len(lists[i]), len(listed[i])) > min(len(lists[seed]), len(listed[seed])) {
			seed = i
		}
	}
	// Sides are 1 and -1. Each node goes opposite to most of those that it lists or is listed by.
	side := make([]int, len(reports))
	side[seed] = 1
	for range 3 {
		for i := range side {
			votes := 0
			for _, others := range [][]int{lists[i], listed[i]} {
				for _, j := range others {
					votes -= side[j]
				}
			}
			if votes != 0 {
				side[i] = max(-1, min(1, votes))
			}
		}
	}
	// A room's agreeing nodes are those that list only the other room, but for one peer in ten.
	var members, agreeing, rate [2]float64
	room := func(i int) int { return max(0, side[i]) }
	for i := range side {
		across := 0
		for _, j := range lists[i] {
			if room(j) != room(i) {
				across++
			}
		}
		if members[room(i)]++; across > 0 && 10*across >= 9*len(lists[i]) {
			agreeing[room(i)], rate[room(i)] = agreeing[room(i)]+1, rate[room(i)]+reports[i].FarRate
		}
	}
	if 2*agreeing[0] <= members[0] || 2*agreeing[1] <= members[1] {
		return
	}
	c.trunk = max(rate[0], rate[1])
	for i := range side {
		c.nodes[i].room = room(i)
	}
}

// crossing returns the seconds that the stage in hand needs of the trunk, in its
// busier direction. Each node's bytes are taken to go to all others alike.
func (p *pricer) crossing() float64 {
	if p.trunk == 0 || p.oneMachine {
		return 0
	}
	var in, out [2]float64
	for _, i := range p.active {
		n, u := &p.nodes[i], p.burdens[i].serving.plus(p.share[i], p.burdens[i].own)
		in[n.room], out[n.room] = in[n.room]+u[linkIn]/n.wire, out[n.room]+u[linkOut]/n.wire
	}
	return max(out[0]*in[1], out[1]*in[0]) / (in[0] + in[1] + nothing) / p.trunk
}
