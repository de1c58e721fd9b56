package admit

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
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
	for node := range 3 {
		monitor := load.NewMonitor(load.Config{
			Node: node, Dirs: []string{t.TempDir()}, Machine: load.Idle{ID: 1, Cores: 1, Free: 1000},
			DisksKept: func() (kept, reclaimable int64) { return 100, 50 },
		})
		reports = append(reports, monitor.Report())
	}
	if got, want := ClusterOf(reports).Disk, int64(1000-100+3*50); got != want {
		t.Errorf("jobs may take %d bytes, want %d", got, want)
	}
}
