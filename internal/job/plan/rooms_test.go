package plan

import (
	"math/rand/v2"
	"testing"
)

func TestATrunkBetweenTwoRoomsIsPriced(t *testing.T) {
	const n, trunk = 74, 625e6
	random, nodes := rand.New(rand.NewPCG(1, 1)), rentedMachines(n)
	room := func(i int) bool { return i%3 == 0 }
	for i := range nodes {
		for _, j := range random.Perm(n) {
			if len(nodes[i].Far) < 20 && (room(i) != room(j) && random.IntN(4) > 0 || i != j && random.IntN(100) == 0) {
				nodes[i].Far = append(nodes[i].Far, j)
			}
		}
		if nodes[i].FarRate = trunk / (n * 2 / 3); room(i) {
			nodes[i].FarRate *= 2
		}
	}
	r := evenJob.on(nodes, Transpose)
	r.Width = n
	c, wire := choose(t, r), 0.0
	for _, stage := range c.Stages {
		wire += float64(stage.Predicted.WireBytes)
	}
	if least := wire * 2 / 9 / trunk; c.Seconds < least || c.Seconds > 1.5*least {
		t.Errorf("predicted %.1f s, where the trunk needs %.1f s", c.Seconds, least)
	}
}

func TestBusyNodesAreNotARoom(t *testing.T) {
	for _, busy := range []int{1, 6, 8} {
		nodes := rentedMachines(16)
		for i := range nodes {
			for j := range busy {
				if nodes[i].FarRate = 1e6; i != j {
					nodes[i].Far = append(nodes[i].Far, j)
				}
			}
		}
		if c := newCluster(Request{Nodes: nodes}); c.trunk != 0 {
			t.Errorf("%d busy nodes are taken to be behind a trunk", busy)
		}
	}
}
