package admit

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestAFullNodeDoesNotHideTheRoomOfAnotherOnItsMachine(t *testing.T) {
	reports := make([]load.Report, 4)
	for i, free := range []int64{2, 17, 3, 5} {
		reports[i].Node, reports[i].DiskFree, reports[i].Machine = i, free, uint64(1+i/3)
	}
	if got := ClusterOf(reports).Disk; got != 17+5 {
		t.Errorf("the cluster has %d free", got)
	}
}

func TestNodesThatShareADiskEachAddTheRoomThatTheyWouldGiveBack(t *testing.T) {
	var reports []load.Report
	shared := t.TempDir()
	for node := range 3 {
		monitor := load.NewMonitor(load.Config{
			Node: node, Dirs: []string{shared}, Machine: load.Idle{ID: 1, Cores: 1, Free: 1000},
			DisksKept: func() (kept, reclaimable int64) { return 100, 50 },
		})
		reports = append(reports, monitor.Report())
	}
	if got, want := ClusterOf(reports).Disk, int64(1000-100+3*50); got != want {
		t.Errorf("jobs may take %d bytes, want %d", got, want)
	}
}

func TestNodesOfOneMachineEachAddTheirOwnDisks(t *testing.T) {
	var reports []load.Report
	shared := t.TempDir()
	for node := range 3 {
		reports = append(reports, load.NewMonitor(load.Config{Node: node, Dirs: []string{t.TempDir(), shared}, Machine: load.Idle{ID: 1, Cores: 1, Free: 1000}}).Report())
	}
	if got := ClusterOf(reports).Disk; got != 4000 {
		t.Errorf("jobs may take %d bytes of four disks of 1000", got)
	}
}

// withDisks returns two nodes that each have so many bytes free, and so many of tiles.
func withDisks(free, spilled int64) Cluster {
	usage := load.Usage{MemoryBudget: 1, Spilled: spilled}
	return ClusterOf([]load.Report{{Node: 0, DiskFree: free, Usage: usage}, {Node: 1, DiskFree: free, Usage: usage}})
}

func needing(user string, nodes int, disk, spill int64) *Job {
	only := plan.Alternative{Others: nodes, Speed: 1, Seconds: 0.1, Work: 0.1, Disk: disk, Spill: spill}
	return &Job{ID: user, User: user, Length: 1, Alternatives: &plan.Alternatives{Plans: []plan.Alternative{only}}}
}

func TestWhatARunningJobHasTakenCountsOnce(t *testing.T) {
	large := needing("large", 2, 800, 300)
	Start([]*Job{large}, withDisks(500, 0))
	large.Written = 400
	const left = 200 - 500/slackShare
	for disk, want := range map[int64]int{left: 1, left + 1: 0} {
		if started := Start([]*Job{large, needing("small", 2, disk, 0)}, withDisks(200, 100)); len(started) != want {
			t.Errorf("%d jobs of %d bytes start beside one that was granted 800 of 1000", len(started), disk)
		}
	}
}

func TestSmallJobsStartThoughAnIngestHasTakenWhatALargeOneReserved(t *testing.T) {
	for disk, want := range map[int64]int{7: 1, 8: 0} {
		for _, before := range [][]*Job{nil, {needing("medium", 2, 20, 0)}} {
			large := needing("large", 2, 950, 900)
			Start([]*Job{large}, withDisks(500, 0))
			if started := Start(append(before, large, needing("small", 2, disk, 0)), withDisks(400, 0)); len(started) != want {
				t.Errorf("%d jobs of %d bytes start with 800 free, behind %d that wait", len(started), disk, len(before))
			}
		}
	}
}

func TestSmallJobsTakeOnlyASliverOfASpillsRoomAndNoneOfAResults(t *testing.T) {
	for spill, want := range map[int64]int{900: 3, 0: 0} {
		large, started := needing("large", 2, 1000, spill), 0
		Start([]*Job{large}, withDisks(500, 0))
		for range 20 { // each has ended when the next comes
			started += len(Start([]*Job{large, needing("small", 2, 3, 0)}, withDisks(500, 0)))
		}
		if started != want {
			t.Errorf("%d jobs of 3 bytes start beside one that has reserved all 1000, with %d for spill", started, spill)
		}
	}
}

func TestJobsDoNotFillTheDisksToTheBrimBesideOneThatIsNearlyDone(t *testing.T) {
	large := needing("large", 2, 800, 0)
	Start([]*Job{large}, withDisks(500, 0))
	large.Written = 790
	if started := Start([]*Job{large, needing("other", 2, 50, 0)}, withDisks(30, 0)); len(started) > 0 {
		t.Error("a job takes the last 50 bytes but the 10 that another needs")
	}
}

func TestSmallJobsStarveNoneThatNeedsAllTheDisk(t *testing.T) {
	running := needing("running", 2, 7, 7)
	Start([]*Job{running}, withDisks(400, 0))
	if started := Start([]*Job{running, needing("large", 2, 800, 0), needing("small", 2, 7, 0)}, withDisks(400, 0)); len(started) > 0 {
		t.Errorf("%s starts", started[0].ID)
	}
}

func TestAJobWaitsForTheRoomOfAnothersSpill(t *testing.T) {
	if err := CheckDisk(needing("small", 2, 100, 0).Alternatives, withDisks(0, 500)); err != nil {
		t.Error(err)
	}
}

func TestASpillMustFitTheNodesOfItsPlan(t *testing.T) {
	c, narrow, wide := withDisks(500, 0), needing("a", 1, 600, 600), needing("a", 2, 900, 900)
	if err := CheckDisk(narrow.Alternatives, c); !errors.Is(err, errs.Overloaded) {
		t.Errorf("a spill of 600 bytes on a node with 500 got %v", err)
	}
	narrow.Alternatives.Plans = append(narrow.Alternatives.Plans, wide.Alternatives.Plans...)
	if g, _ := Place(narrow, nil, c); len(g.Nodes) != 2 || CheckDisk(narrow.Alternatives, c) != nil {
		t.Errorf("the job got %+v", g)
	}
}
