package schedule

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAHolderThatIdlesTheRestIsEvicted(t *testing.T) {
	const nodes = 16
	for name, c := range map[string]struct {
		waits func(a *Attempt, holder int) bool
		long  time.Duration // after a second of fetching
		want  []int
	}{
		"two slow holders":          {func(_ *Attempt, holder int) bool { return holder == 3 || holder == 9 }, 2 * time.Second, []int{3}},
		"the last to answer":        {func(_ *Attempt, holder int) bool { return holder == 3 }, time.Second / 2, nil},
		"the bottleneck, by little": {func(a *Attempt, holder int) bool { return holder == 3 && a.Index/nodes == 0 }, 10 * time.Second, nil},
		"a busy neighbour":          {func(a *Attempt, holder int) bool { return holder == 3 && (a.Node == 2 || a.Node == 4) }, 10 * time.Second, nil},
		"a stalled neighbour":       {func(a *Attempt, holder int) bool { return holder == 3 && (a.Node == 2 || a.Node == 4) }, 12 * time.Second, []int{3}},
		"the bottleneck, briefly":   {func(_ *Attempt, holder int) bool { return holder == 3 }, 1900 * time.Millisecond, nil},
		"a congested network":       {func(a *Attempt, holder int) bool { return (a.Index+holder)%4 > 0 }, time.Minute, nil},
		"one slow reader":           {func(a *Attempt, _ int) bool { return a.Node == 3 }, time.Minute, nil},
	} {
		s := simulate(t, transposes(nodes, 16), nodes)
		for s.Stage() == 0 {
			for _, a := range s.Offer(0) {
				s.Finish(a, 0)
			}
		}
		attempts := s.Offer(0)
		s.Laggard(time.Second)
		for _, a := range attempts {
			for holder := range nodes {
				if a.Node != holder && c.waits(a, holder) {
					s.Complain(a.Task, a.Node, holder, time.Second)
				}
			}
		}
		var evicted []int
		if holder := s.Laggard(time.Second + c.long); holder != Nobody {
			evicted = append(evicted, holder)
			if stopped := s.Drop(holder); len(stopped) != len(attempts) {
				t.Errorf("%s: %d of %d attempts go on waiting for it", name, len(attempts)-len(stopped), len(attempts))
			}
		}
		if !slices.Equal(evicted, c.want) {
			t.Errorf("%s: evicted %v, want %v", name, evicted, c.want)
		}
	}
}
