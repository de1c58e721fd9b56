package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// widthAmong returns how many of 64 nodes a job takes, in a lasting crowd of so many other users whose jobs are due just after it.
func widthAmong(users int, size float64, plans ...plan.Alternative) int {
	job := &Job{User: "ann", Size: size, Due: epoch, Alternatives: &plan.Alternatives{Plans: plans}}
	job.Length = job.Alternatives.Length()
	var crowd []*Job
	for user := range users {
		crowd = append(crowd, &Job{User: fmt.Sprint(user), Length: 1, Due: epoch.Add(time.Second)})
	}
	c := idle(64, 0)
	c.Usual = float64(users + 1)
	grant, _ := Place(job, crowd, c)
	return len(grant.Nodes)
}

func spreadOn(nodes int, seconds, work float64) plan.Alternative {
	return plan.Alternative{Others: nodes, Speed: float64(nodes), Seconds: seconds, Work: work}
}

func TestAFullClusterMakesWorkDearerOnlyForJobsThatGoInTurn(t *testing.T) {
	for _, c := range []struct {
		users, want int
		size        float64
	}{{users: 0, size: 0.1, want: 32}, {users: 3, size: 0.1, want: 32}, {users: 9, size: 0.1, want: 8}, {users: 9, size: 30, want: 32}} {
		if got := widthAmong(c.users, c.size, spreadOn(32, 0.5, 8), spreadOn(8, 1.3, 7)); got != c.want {
			t.Errorf("among %d users, a job of size %g takes %d nodes, not %d", c.users, c.size, got, c.want)
		}
	}
}

func TestABurstFillsTheClusterAtOnce(t *testing.T) {
	job := &Job{User: "ann", Length: 0.5, Due: epoch.Add(time.Second), Alternatives: &plan.Alternatives{Plans: []plan.Alternative{spreadOn(32, 0.5, 8), spreadOn(8, 1.3, 6)}}}
	var burst []*Job
	for user := range 12 {
		burst = append(burst, &Job{User: fmt.Sprint(user), Length: 0.35, Due: epoch})
	}
	c := idle(64, 0)
	c.Usual, c.Surge = 1, 12
	if grant, _ := Place(job, burst, c); len(grant.Nodes) != 8 {
		t.Errorf("it takes %d nodes", len(grant.Nodes))
	}
}

func TestNoCrowdMakesAJobMoreThanThreeTimesAsLong(t *testing.T) {
	if got := widthAmong(200, 3, spreadOn(64, 6, 380), spreadOn(32, 11, 300), spreadOn(8, 24, 190)); got != 32 {
		t.Errorf("it takes %d nodes", got)
	}
}

func TestAJobTakesTheFewFreeNodesIfThatIsQuickest(t *testing.T) {
	long := &Job{Grant: &Grant{Nodes: []int{1, 2, 3, 4, 5, 6, 7}}, Work: map[int]float64{1: 90, 2: 90, 3: 90, 4: 90, 5: 90, 6: 90, 7: 90}}
	job := &Job{Length: 1, Due: epoch, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{spreadOn(8, 1, 8), spreadOn(1, 7, 7)}}}
	if grant, _ := Place(job, []*Job{long}, idle(8, 0)); len(grant.Nodes) != 1 {
		t.Errorf("it waits for %v", grant.Nodes)
	}
}

func TestAForcedWidthHoldsUpOnlyItsOwnUser(t *testing.T) {
	busy := running("busy", 0, 5, 0, 1, 2, 3)
	queued := func(user string, due time.Duration, nodes int) *Job {
		alternatives := &plan.Alternatives{Fixed: true, Plans: []plan.Alternative{spreadOn(nodes, 1, float64(nodes))}}
		return &Job{ID: fmt.Sprint(due), User: user, Length: 1, Due: epoch.Add(due), Alternatives: alternatives}
	}
	wide, own, other := queued("ann", 1, 8), queued("ann", 2, 2), queued("bob", 3, 2)
	jobs := []*Job{busy, wide, own, other}
	if started := Start(jobs, idle(8, 0)); len(started) != 1 || started[0] != other {
		t.Fatalf("%d jobs start, and bob's has %+v", len(started), other.Grant)
	}
	report(busy, 0.1, 0, 1, 2, 3)
	report(other, 50, other.Grant.Nodes...)
	if Start(jobs, idle(8, 0)); wide.Grant == nil {
		t.Error("it waits for the job that passed it")
	}
}
