package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestTwinsKeepApartWhileThereAreTwoNodes(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, pairs := 1+random.IntN(6), 1+random.IntN(20)
		homes := make([][]int, pairs)
		for i := range homes {
			order := random.Perm(1 + random.IntN(nodes))
			homes[i] = order[:min(len(order), random.IntN(3))]
		}
		s := simulate(t, Graph{
			Stages: []flow.Stage{{Tasks: 2 * pairs, Twins: true}},
			Needs:  func(flow.Task) []flow.Need { return nil },
			Near:   func(t flow.Task) []int { return homes[t.Index%pairs] },
		}, nodes)
		s.speed[random.IntN(nodes)] = 0.2
		lossAt := random.IntN(30)
		s.run(func() {
			switch lossAt--; {
			case lossAt == 0 && nodes > 2 && seed%2 == 0:
				s.stop(s.Drop(0))
			case lossAt == 0 && nodes > 2:
				s.StandDown(0)
			}
			// A spare attempt may join its twin, rather than wait for a slow node.
			for _, a := range s.live {
				_, running := s.left[a]
				twin := flow.Task{Index: (a.Index + pairs) % (2 * pairs)}
				beside := slices.ContainsFunc(s.attempts[twin], func(b *Attempt) bool { return !b.Spare && b.Node == a.Node })
				if running && nodes > 1 && !a.Spare && (beside || nodes > 3 && s.Holder(twin) == a.Node) {
					t.Fatalf("seed %d: %+v is on the node of its twin", seed, a)
				}
			}
		})
	}
}

func TestATwinDoesNotWaitForTheOnlyOtherNode(t *testing.T) {
	s := simulate(t, Graph{
		Stages: []flow.Stage{{Tasks: 12, Twins: true}},
		Needs:  func(flow.Task) []flow.Need { return nil },
		Near:   func(flow.Task) []int { return []int{0, 1} },
	}, 2)
	s.speed[1] = 1e-4
	if took := s.run(func() {}); took > 5*time.Second {
		t.Errorf("1.2 s of work took %v", took)
	}
}

func TestTwinsPartByRackAndShareTheWork(t *testing.T) {
	const nodes, each = 12, 20
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		graph := subbands(nodes, nodes*each, 4, true)
		graph.Racks = Racks{}
		for k, node := range random.Perm(nodes) {
			graph.Racks[node] = fmt.Sprint(k % int(2+seed%3))
		}
		s := simulate(t, graph, nodes)
		s.speed[random.IntN(nodes)] = 0.5
		took, together := s.run(func() {}), 0
		for i := range nodes * each {
			if graph.Racks[s.ran[flow.Task{Stage: joinStage, Index: i}]] == graph.Racks[s.ran[flow.Task{Stage: joinStage, Index: i + nodes*each}]] {
				together++
			}
		}
		// Of two racks, the one with the slow node must still do half. Only spare attempts, at its three slots, may join their twins.
		if limit := ideal(graph, nodes-1) * 115 / 100; took > limit || together > 3 {
			t.Errorf("seed %d: %v against %v, with %d twins in one rack", seed, took, limit, together)
		}
	}
}
