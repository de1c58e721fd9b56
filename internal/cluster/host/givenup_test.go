package host

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestGivingUpANodeWithdrawsAMachineManyGenerationsOn(t *testing.T) {
	const generation = 16
	withdraws := func(issued map[int]int) bool {
		t.Helper()
		order := recovery.Restore{Without: map[int]int{}}
		req := RestoreRequest{AcceptLoss: true, LastNode: 2, Without: []int{2}, Issued: issued}
		if err := chooseAwaited(Config{Dir: t.TempDir()}, []member.Node{{ID: 0}, {ID: 1}, {ID: 2}}, req, &order); err != nil {
			t.Fatal(err)
		}
		return generation < order.Without[2]
	}
	if !withdraws(map[int]int{2: generation}) {
		t.Error("its certificate stays good, though the cluster's directory names it")
	}
	var broken error
	if !withdraws(nil) {
		broken = errors.New("its certificate stays good")
	}
	knownbug.Expect(t, "A restore with loss may overlook what no node remembers", broken)
}
