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
	c.trunk, c.across = max(rate[0], rate[1]), members[0]*members[1]/float64(len(side)*len(side))
}

// crossing returns the seconds that some traffic needs of the trunk, in each direction.
// Nodes are granted with no regard to rooms, so any two are as likely to talk as any others.
func (c *cluster) crossing(bytes float64) float64 {
	if c.trunk == 0 || c.oneMachine {
		return 0
	}
	return bytes * c.across / c.trunk
}
