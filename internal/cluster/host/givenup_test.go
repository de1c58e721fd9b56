package host

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestGivingUpANodeWithdrawsAMachineManyGenerationsOn(t *testing.T) {
	const many, aheadOfTheClock = 1000, 2e9
	for generation, issued := range map[int]map[int]int{many: nil, aheadOfTheClock: {2: aheadOfTheClock}} {
		cfg := Config{Dir: t.TempDir(), Nodes: []member.Node{{ID: 0}, {ID: 1}, {ID: 2}}}
		left, err := Restore(cfg, "ours", RestoreRequest{Users: []string{"admin"}, AcceptLoss: true, LastNode: 2, Without: []int{2}, Issued: issued})
		if err != nil {
			t.Fatal(err)
		}
		_, order, err := readRestore(cfg.Dir)
		if err != nil {
			t.Fatal(err)
		}
		if good := order.GoodFrom(); good[2] <= generation || good[1] != 0 || left.GoodFrom[2] != good[2] {
			t.Errorf("node 2 has reached generation %d, and the restore leaves good %v, and says %v", generation, good, left.GoodFrom)
		}
	}
}

func TestAnOrderSaysWhetherTheDirectoryWasAtHand(t *testing.T) {
	for untold, issued := range map[bool]map[int]int{true: nil, false: {}} {
		cfg := Config{Dir: t.TempDir(), Nodes: []member.Node{{ID: 0}, {ID: 1}, {ID: 2}}}
		if _, err := Restore(cfg, "ours", RestoreRequest{Users: []string{"admin"}, AcceptLoss: true, LastNode: 2, Without: []int{2}, Issued: issued}); err != nil {
			t.Fatal(err)
		}
		if _, order, err := readRestore(cfg.Dir); err != nil || order.Untold != untold {
			t.Errorf("with the certificates %#v, the order is %+v: %v", issued, order, err)
		}
	}
}
