package schedule

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkJob offers after every single event, which is the dearest way to drive a schedule.
func BenchmarkJob(b *testing.B) {
	for _, method := range []string{"transposes", "subbands"} {
		for _, nodes := range []int{75, 1000} {
			graph := transposes(nodes, 16)
			if method == "subbands" {
				graph = subbands(nodes, 1<<18, 128, true)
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
	s, random := New(rowsAtNear(graph, 1)), rand.New(rand.NewPCG(1, 1))
	for node := range nodes {
		s.Join(Worker{Node: node, Cores: 2, Slots: Slots(2), Speed: 1, Memory: 256, Chosen: true}, nil)
	}
	ending := map[int][]*Attempt{} // by millisecond
	for ms := 0; !s.Done(); ms++ {
		offer := func() {
			s.balance(time.Duration(ms) * time.Millisecond)
			for _, a := range s.Offer(time.Duration(ms) * time.Millisecond) {
				end := ms + 100 + random.IntN(200)
				ending[end] = append(ending[end], a)
			}
		}
		if ms%10 == 0 {
			offer()
		}
		for _, a := range ending[ms] {
			if counts, _ := s.Finish(a, time.Duration(ms)*time.Millisecond); counts {
				tasks++
			}
			offer()
		}
		delete(ending, ms)
	}
	return tasks
}
