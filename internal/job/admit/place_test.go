package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func idle(nodes int, disk int64) Cluster {
	c := Cluster{Memory: map[int]int64{}, Disk: disk}
	for id := range nodes {
		c.Memory[id] = 1 << 30
	}
	return c
}

// It would otherwise hold up the whole queue until the cluster was empty, and then fail.
func TestAPlanThatNoWaitMakesRoomForIsPassedOver(t *testing.T) {
	alternatives := &plan.Alternatives{Plans: []plan.Alternative{
		{Others: 2, Speed: 2, Seconds: 1, Work: 2, Disk: 300},
		{Others: 2, Speed: 2, Seconds: 2, Work: 4, Disk: 100},
	}}
	c := idle(4, 200)
	if alternatives.Trim(); CheckDisk(alternatives, c) != nil {
		t.Fatal("the plan that fits was dropped")
	}
	if g, _ := Place(&Job{Alternatives: alternatives}, nil, c); g.Disk > c.Disk {
		t.Errorf("it is granted %d bytes of %d", g.Disk, c.Disk)
	}
}

func TestAPlanThatNeedNotWaitForItsBusiestNodeIsKept(t *testing.T) {
	alternatives := &plan.Alternatives{Plans: []plan.Alternative{
		{Others: 4, Speed: 4, Seconds: 1, Work: 4, AllToAll: true},
		{Others: 4, Speed: 4, Seconds: 1.1, Work: 4.4},
	}}
	alternatives.Trim()
	busy := &Job{Grant: &Grant{Nodes: []int{0}}, Work: map[int]float64{0: 10}}
	if g, _ := Place(&Job{Alternatives: alternatives}, []*Job{busy}, idle(4, 0)); alternatives.Plans[g.Plan].AllToAll {
		t.Error("it waits for the one busy node")
	}
}

// A node that has no work of its own left may have no memory left either.
func TestAJobGoesWhereItsMemoryIsFree(t *testing.T) {
	now := time.Now()
	long := &Job{Due: now.Add(time.Hour), Grant: &Grant{Nodes: []int{2, 3}, Memory: 1 << 30}, Work: map[int]float64{2: 900, 3: 900}}
	short := &Job{Due: now, Grant: &Grant{Nodes: []int{0, 1}}, Work: map[int]float64{0: 0.1, 1: 0.1}}
	job := &Job{Due: now.Add(time.Second), Length: 1, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{{Others: 2, Speed: 2, Seconds: 1, Work: 2, Memory: 1 << 30}}}}
	if Start([]*Job{long, short, job}, idle(4, 0)); job.Grant == nil {
		t.Error("it waits for the long job's memory, though other nodes have room")
	}
}

func TestAPlanIsNarrowedOnlyForJobsThatAreDueSoon(t *testing.T) {
	alternatives := &plan.Alternatives{Plans: []plan.Alternative{
		{Others: 4, Speed: 4, Seconds: 1, Work: 4},
		{Others: 2, Speed: 2, Seconds: 1.2, Work: 2.4},
	}}
	job := &Job{User: "ann", Length: 1, Due: time.Unix(100, 0), Alternatives: alternatives}
	for due, want := range map[int64]int{90: 2, 105: 2, 500: 4} {
		other := &Job{User: "bob", Due: time.Unix(due, 0)}
		if g, _ := Place(job, []*Job{other}, idle(4, 1)); len(g.Nodes) != want {
			t.Errorf("beside a job that is due at %d, it takes %d nodes, not %d", due, len(g.Nodes), want)
		}
	}
}

func TestALongJobIsNotNarrowedForABurstOfShortOnes(t *testing.T) {
	job := &Job{User: "ann", Length: 2, Due: epoch.Add(time.Hour), Alternatives: &plan.Alternatives{Plans: []plan.Alternative{
		{Others: 16, Speed: 16, Seconds: 2, Work: 32},
		{Others: 4, Speed: 4, Seconds: 6, Work: 24},
	}}}
	var short []*Job
	for i := range 12 {
		short = append(short, &Job{ID: fmt.Sprint(i), User: fmt.Sprint(i), Length: 0.2, Due: epoch})
	}
	for lasted, want := range map[time.Duration]int{time.Second: 16, time.Minute: 4} {
		var lag Lag
		lag.Advance(epoch, nil)
		lag.Advance(epoch, short)
		lag.Advance(epoch.Add(lasted), short)
		c := idle(16, 1)
		c.Usual, c.Surge = lag.Crowd()
		if g, _ := Place(job, short, c); len(g.Nodes) != want {
			t.Errorf("in a crowd that has lasted %v, it takes %d nodes, not %d", lasted, len(g.Nodes), want)
		}
	}
}

func TestAGrantHasTheWaitForEarlierWork(t *testing.T) {
	job := &Job{Due: epoch, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{{Others: 2, Speed: 2, Seconds: 1, Work: 2}}}}
	earlier := &Job{Grant: &Grant{Nodes: []int{0, 1}}, Work: map[int]float64{0: 2, 1: 4}}
	later := &Job{Due: epoch.Add(time.Hour), Grant: &Grant{Nodes: []int{0}}, Work: map[int]float64{0: 50}}
	if g, _ := Place(job, []*Job{earlier, later}, idle(2, 0)); g.Wait != 3 {
		t.Errorf("it waits %g s", g.Wait)
	}
}

func TestOtherUsersMakeTheftsDearer(t *testing.T) {
	w := newWorld(t, 32)
	c, alternatives := ClusterOf(w.reports), w.alternatives(28)
	crowding := func(others []*Job) float64 {
		grant, _ := Place(&Job{Length: alternatives.Length(), Alternatives: alternatives}, others, c)
		return grant.Crowding
	}
	if idle, busy := crowding(nil), crowding([]*Job{{User: "a"}, {User: "b"}}); idle != 0 || busy < 1 {
		t.Errorf("a second's move costs others %v s when idle, and %v beside two users", idle, busy)
	}
}
