package catalog_test

import (
	"context"
	"fmt"
	"net"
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
					all = append(all, catalog.Member{Node: node, Addr: fmt.Sprintf("node%d:%d", node, roster)})
				}
				return all
			}
			c := must(catalog.New(catalog.Config{Nodes: nodes, Members: members(1), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr < "node2" {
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
