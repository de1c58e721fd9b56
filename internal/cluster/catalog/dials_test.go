package catalog_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// A claim's renewal has half its lifetime.
func TestACallOnALargeClusterGetsPastTwoLostMembersInTime(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{299, 1000} {
		synctest.Test(t, func(t *testing.T) {
			port := (&reader{stuck: "none"}).serve(t)
			members := func(roster int) (all []catalog.Member) {
				for node := range 5 {
					all = append(all, catalog.Member{Node: node, Addr: fmt.Sprintf("seat%d:%d", node, roster)})
				}
				return all
			}
			c := must(catalog.New(catalog.Config{Nodes: nodes, Members: members(1), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr < "seat2" {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return port.DialContext(ctx)
			}}))
			defer c.Close()
			for roster := 1; roster <= 3; roster++ { // each of which closes every connection
				if err := c.SetMembers(members(roster)); err != nil {
					t.Fatal(err)
				}
				began := time.Now()
				if _, err := c.Get(t.Context(), "quick"); err != nil || time.Since(began) > c.Timeouts().Claim/2 {
					t.Errorf("on %d nodes, with roster %d, a call took %v: %v", nodes, roster, time.Since(began), err)
				}
			}
		})
	}
}

func TestAChangeOfSeatsKeepsTheConnectionsToMembersThatStay(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		port := (&reader{stuck: "none"}).serve(t)
		var dials atomic.Int32
		members := []catalog.Member{{Node: 1, Addr: "seat1:1"}, {Node: 2, Addr: "seat2:1"}, {Node: 3, Addr: "seat3:1"}}
		c := must(catalog.New(catalog.Config{Members: members[1:], Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			return port.DialContext(ctx)
		}}))
		defer c.Close()
		for _, seats := range [][]catalog.Member{members[1:], members, members[:2]} {
			if err := c.SetMembers(seats); err != nil {
				t.Fatal(err)
			}
			if _, err := c.Get(t.Context(), "quick"); err != nil || dials.Load() != 1 {
				t.Errorf("with members %v there have been %d dials: %v", seats, dials.Load(), err)
			}
		}
	})
}

// electing is a member that has no leader until some time.
type electing struct {
	reader
	until time.Time
}

func (m *electing) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if time.Now().Before(m.until) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return m.reader.Txn(ctx, r)
}

func TestANodeSitsOutAnElectionButLeavesAMemberThatStaysWithoutALeader(t *testing.T) {
	t.Parallel()
	election := timeouts.For(1000).Election
	for leaderless, wantDials := range map[time.Duration]int32{election * 3 / 4: 1, time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			own, others, server := bufconn.Listen(1<<16), (&reader{stuck: "none"}).serve(t), grpc.NewServer()
			pb.RegisterKVServer(server, &electing{until: time.Now().Add(leaderless)})
			go server.Serve(own) //nolint:errcheck // it ends with the test
			defer server.Stop()
			var dials atomic.Int32
			c := must(catalog.New(catalog.Config{
				Node: 300, Nodes: 1000, Members: []catalog.Member{{Node: 0, Addr: "own:1"}, {Node: 1, Addr: "b:1"}, {Node: 2, Addr: "c:1"}},
				Relay: func(context.Context, string, int64) (catalog.Changes, error) { panic("nothing is followed") },
				Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if dials.Add(1); addr == "own:1" {
						return own.DialContext(ctx)
					}
					return others.DialContext(ctx)
				},
			}))
			defer c.Close()
			began := time.Now()
			if _, err := c.Get(t.Context(), "quick"); err != nil || dials.Load() != wantDials || time.Since(began) > c.Timeouts().Claim/4 {
				t.Errorf("with no leader for %v, a call took %v and %d dials: %v", leaderless, time.Since(began), dials.Load(), err)
			}
		})
	}
}
