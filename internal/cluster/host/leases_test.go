package host_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// claim has a new client keep a lease, with one key under it. The client dials only the given nodes.
func (c *cluster) claim(key string, oneTry bool, through ...int) *catalog.Catalog {
	var members []catalog.Member
	for _, node := range through {
		members = append(members, catalog.Member{Node: node, Addr: c.nodes[node].CatalogAddr})
	}
	c.clients++
	client := must(catalog.New(catalog.Config{Node: 100 + c.clients, Members: members, TLS: c.identity(c.view.Self(), 0).Client(trust.AnyNode)}))
	c.t.Cleanup(client.Close)
	c.await("a claim", func() bool { // the members may be electing or recovering
		_, err := client.Claim(c.t.Context(), nil, key, true)
		if err != nil && oneTry {
			c.t.Fatal(err)
		}
		return err == nil
	})
	return client
}

func TestAPauseOfTheLeaderEndsOnlyTheLeasesThatAreNotKeptUp(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string][]int{"deposed": {0}, "with too few left to depose it": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.lead(0)
			const holders = 40 // etcd would revoke 16 at a time
			for i := range holders {
				c.claim(fmt.Sprint("kept/", i), false, 0, 1, 2, 3)
			}
			c.lead(0) // a claim may have waited out an election
			for _, node := range paused {
				c.signal(node, syscall.SIGSTOP)
			}
			time.Sleep(c.Catalog().Timeouts().Claim + time.Second)
			for _, node := range paused {
				c.signal(node, syscall.SIGCONT)
			}
			count := func(prefix string) (n int) {
				c.await("the catalog to answer", func() bool {
					entries, _, err := c.Catalog().List(t.Context(), prefix, catalog.ListOptions{})
					n = len(entries)
					return err == nil
				})
				return n
			}
			// Two lifetimes outlast any revocation that the pause has held up.
			for range 2 {
				check(c.claim("abandoned", true, 3).SetMembers([]catalog.Member{{Addr: freeAddr()}}))
				c.await("a lease that is not renewed to run out", func() bool { return count("abandoned") == 0 })
			}
			if kept := count("kept/"); kept != holders {
				t.Errorf("%d of %d holders still have their leases", kept, holders)
			}
		})
	}
}
