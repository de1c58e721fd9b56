package host

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestGivingUpANodeWithdrawsAGenerationThatIsAheadOfTheClocks(t *testing.T) {
	const issued = 2e9
	cfg := Config{Dir: t.TempDir(), Nodes: []member.Node{{ID: 0}, {ID: 1}, {ID: 2}}}
	if _, err := Restore(cfg, "ours", RestoreRequest{Users: []string{"admin"}, AcceptLoss: true, LastNode: 2, Without: []int{2}, Issued: map[int]int{2: issued}}); err != nil {
		t.Fatal(err)
	}
	if _, order, err := readRestore(cfg.Dir); err != nil || order.Without[2] <= issued || order.Without[1] != 0 {
		t.Errorf("the order is %+v: %v", order, err)
	}
}
