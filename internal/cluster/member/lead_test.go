package member_test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestDutiesLeaveTheFirstNodeForHomesOfTheirOwn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, homes := membertest.New(t, 12, 1), map[int]string{}
		for _, name := range []string{"admission", "table", "catalog"} {
			began, ended := make(chan int, 100), make(chan int, 100)
			lead := func(node int) {
				c.Views[node].Lead(t.Context(), name, func(ctx context.Context, _ catalog.Cond) {
					began <- node
					<-ctx.Done()
					ended <- node
				})
			}
			go lead(0)
			<-began
			for node := 1; node < len(c.Views); node++ {
				go lead(node)
			}
			home := <-began
			if former := <-ended; former != 0 || home < recovery.MaxSeats || homes[home] != "" {
				t.Errorf("%s went from node %d to %d, and the others to %v", name, former, home, homes)
			}
			homes[home] = name
		}
	})
}

func TestADutyLeavesASlowHomeAndDoesNotBounceBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const home = recovery.MaxSeats
		c, began := membertest.New(t, 12, 1), make(chan int, 100)
		lead := func(node int) {
			c.Views[node].Lead(t.Context(), "admission", func(ctx context.Context, _ catalog.Cond) {
				began <- node
				<-ctx.Done()
			})
		}
		mark := func(node int, verdicts ...health.Verdict) {
			if err := c.Views[0].SetHealth(t.Context(), node, verdicts); err != nil {
				t.Fatal(err)
			}
		}
		go lead(home)
		<-began
		go lead(0)
		go lead(1)
		slow := health.Verdict{Part: health.OfLink, State: health.Slow}
		mark(home, slow)
		standIn := <-began
		mark(home)
		mark(standIn, slow)
		if next := <-began; standIn+next != 1 {
			t.Errorf("the duty went from its home to node %d, and then to node %d", standIn, next)
		}
		select {
		case node := <-began:
			t.Errorf("node %d then took it from a sound node", node)
		case <-time.After(2 * time.Second):
		}
	})
}
