package client

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func TestAnOlderDirectoryLearnsOfWithdrawals(t *testing.T) {
	const stale = 3
	nodes, dir := rpctest.New(t, 7), t.TempDir()
	var addresses []string
	for i, n := range nodes[:stale+1] {
		addresses = append(addresses, n.Addr)
		n.Mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
		if i != stale {
			n.Identity.Withdraw(rpc.Withdrawn{stale: 1})
		}
	}
	// The other nodes lend their identities to clients that know of no withdrawal.
	lenders := nodes[stale+1:]
	check := func(when string, reachable map[int]bool) {
		t.Helper()
		p := newVettedPeers(&config.Credential{Dir: dir, Identity: lenders[0].Identity}, func() []string { return addresses })
		defer p.Close()
		lenders = lenders[1:]
		for _, node := range []int{stale, 0} {
			reply, err := p.Do(t.Context(), node, http.MethodGet, "/v1/signals")
			if err == nil {
				reply.Close()
			}
			if (err == nil) != reachable[node] || err != nil && !errors.Is(err, rpc.ErrUnreachable) {
				t.Errorf("%s, node %d gave %v", when, node, err)
			}
		}
	}
	check("while the withdrawn node says nothing of it", map[int]bool{0: true})

	dir = t.TempDir()
	nodes[stale].Identity.Withdraw(rpc.Withdrawn{0: 1, 1: 1, 2: 1})
	check("while it calls the others withdrawn", map[int]bool{0: true})

	for _, n := range nodes[:stale] {
		n.Stop()
	}
	check("while it alone answers", nil)
}
