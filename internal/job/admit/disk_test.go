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
