package gate

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAFloodLeavesRoomForAnothersTask(t *testing.T) {
	g, now := &Gate[int]{Slots: 1}, time.Unix(0, 0)
	due := func(seconds time.Duration) *Ticket[int] { return &Ticket[int]{Due: now.Add(seconds * time.Second)} }
	g.inside = []*Ticket[int]{due(500)}
	if g.fits(now, due(400)) {
		t.Error("a task that is nearly as patient took the room")
	}
	if !g.fits(now, due(30)) {
		t.Error("an urgent task had to wait")
	}
}

func TestAGateKeepsItsOrderAndItsLimits(t *testing.T) {
	g, random := &Gate[int]{Slots: 3, Memory: 20}, rand.New(rand.NewPCG(1, 0))
	var waiting, inside []*Ticket[int]
	for step := range 5000 {
		now := time.Unix(int64(step), 0)
		if all := slices.Concat(waiting, inside); random.IntN(16) < len(all) {
			leaver := all[random.IntN(len(all))]
			same := func(other *Ticket[int]) bool { return other == leaver }
			waiting, inside = slices.DeleteFunc(waiting, same), slices.DeleteFunc(inside, same)
			g.Leave(leaver)
		} else {
			waiting = append(waiting, &Ticket[int]{Due: time.Unix(int64(step+random.IntN(100)), 0), Memory: random.Int64N(8)})
			g.Enter(waiting[len(waiting)-1])
			slices.SortStableFunc(waiting, func(a, b *Ticket[int]) int { return a.Due.Compare(b.Due) })
		}
		for next := g.Admit(now); next != nil; next = g.Admit(now) {
			if next != waiting[0] {
				t.Fatalf("step %d: a task passed one that came first", step)
			}
			waiting, inside = waiting[1:], append(inside, next)
		}
		var want int64
		for _, ticket := range inside {
			want += ticket.Memory
		}
		tasks, used := g.Usage()
		if tasks != len(waiting)+len(inside) || used != want || used > g.Memory || len(inside) > 2*g.Slots || len(inside) == 0 && tasks > 0 {
			t.Fatalf("step %d: of %d tasks %d are inside, with %d bytes counted as %d", step, tasks, len(inside), want, used)
		}
	}
}
