package member_test

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestDutiesLeaveTheFirstNodeForHomesOfTheirOwn(t *testing.T) {
	t.Parallel()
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
}
