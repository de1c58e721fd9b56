package catalog_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A claim's renewal has half its lifetime, whatever is left of the budget for dials.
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
