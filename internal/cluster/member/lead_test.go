package member_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

func TestANameThatIsGivenUpWhileTheCatalogIsAwayGoesToAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var away atomic.Bool
		c := membertest.New(t, 2, 1, grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if _, commits := req.(*pb.TxnRequest); commits && away.Load() {
				return nil, status.Error(codes.Unavailable, "there is no leader")
			}
			return handle(ctx, req)
		}))
		takeTurn := func(node int, work func()) (had bool) {
			turn, done := context.WithTimeout(t.Context(), time.Minute)
			defer done()
			c.Views[node].Hold(turn, "turn", func(context.Context, catalog.Cond) {
				defer done()
				had = true
				work()
			})
			return had
		}
		takeTurn(0, func() { away.Store(true) })
		away.Store(false)
		if !takeTurn(1, func() {}) {
			t.Error("the first node has kept the name")
		}
	})
}
