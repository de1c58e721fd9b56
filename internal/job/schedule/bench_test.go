package schedule

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// BenchmarkJob offers after every single event, which is the dearest way to drive a schedule.
func BenchmarkJob(b *testing.B) {
	for _, method := range []string{"transposes", "blocks", "packed"} {
		for _, nodes := range []int{75, 300, 1000} {
			graph := transposes(nodes, 16)
			if even := graph.Near; method == "blocks" {
				graph = newCluster(nodes, 0).blocks(8*nodes, func(i int) []int { return even(flow.Task{Index: i}) }).graph
			} else if method == "packed" {
				graph = newCluster(nodes, 0).blocks(2*nodes, packed).graph
			}
			b.Run(fmt.Sprint(method, "/", nodes), func(b *testing.B) {
				tasks := 0
				for b.Loop() {
					tasks += drive(graph, nodes)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(tasks), "µs/task")
			})
		}
	}
}

// drive runs a job whose tasks take 0.1 to 0.3 s, and counts them.
func drive(graph Graph, nodes int) (tasks int) {
	type event struct {
		*Attempt
		at     time.Duration
		arrive bool
	}
	s, random := New(graph), rand.New(rand.NewPCG(1, 1))
	for node := range nodes {
		s.Join(node, 6, true, nil)
	}
	var events []event
	post := func(e event) {
		i, _ := slices.BinarySearchFunc(events, e, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		events = slices.Insert(events, i, e)
	}
	for now := time.Duration(0); !s.Done(); events = events[1:] {
		for _, a := range s.Offer(now) {
			if post(event{a, now + duration(0.1+0.2*random.Float64()), false}); a.Away {
				post(event{a, now + 20*time.Millisecond, true})
			}
		}
		if e := events[0]; e.arrive {
			s.Arrived(e.Task, e.Node, e.at-e.Start, e.at)
		} else if counts, _ := s.Finish(e.Attempt, e.at); counts {
			tasks++
		}
		now = events[0].at
	}
	return tasks
}
