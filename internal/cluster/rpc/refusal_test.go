package rpc_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// bothWays calls node 1 on the trunk and on a pipe.
func bothWays(ctx context.Context, p *rpc.Peers) []error {
	_, err := fetch(ctx, p, "", []byte("rows"))
	return []error{err, p.Call(ctx, 1, "/node/work", 0, nil)}
}

func TestAWithdrawnNodeIsRefusedOnOpenAndResumedConnections(t *testing.T) {
	for _, c := range []struct {
		refuser int
		want    error
	}{{1, errs.Denied}, {0, rpc.ErrUnreachable}} {
		for _, from := range []int{1, trust.Forever} { // it was replaced, or removed
			memnet.Test(t, func(t *testing.T) {
				nodes := rpctest.New(t, 2)
				var handled atomic.Int32
				var resumed atomic.Bool
				nodes[1].Mux.HandleFunc("/node/work", func(_ http.ResponseWriter, r *http.Request) {
					handled.Add(1)
					resumed.Store(r.TLS.DidResume)
				})
				var open []net.Conn
				nodes[0].Over(func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := memnet.Of(t).Dial(ctx, addr)
					open = append(open, conn)
					return conn, err
				})
				if err := errors.Join(bothWays(t.Context(), nodes[0].Peers)...); err != nil || !resumed.Load() {
					t.Fatalf("resumed: %v; %v", resumed.Load(), err)
				}
				first := open[:2]
				nodes[c.refuser].Identity.Withdraw(trust.Withdrawn{1 - c.refuser: from})
				for _, kind := range []string{"open", "resumed"} {
					for _, err := range bothWays(t.Context(), nodes[0].Peers) {
						if !errors.Is(err, c.want) || handled.Load() != 2 {
							t.Errorf("node %d refuses, on a connection that is %s: %d calls were handled, and one gave %v", c.refuser, kind, handled.Load(), err)
						}
					}
					first[0].Close()
					first[1].Close()
				}
			})
		}
	}
}

func TestAUserGetsNoPipeOrTrunk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		nodes, err := trust.NewAuthority("nodes")
		must(err)
		users, err := trust.NewAuthority("users")
		must(err)
		identity := func(pair trust.Pair, err error) *trust.Identity {
			must(err)
			id, err := trust.NewIdentity(pair, nodes.Cert, users.Cert)
			must(err)
			return id
		}
		l, err := memnet.Of(t).Listen("127.0.0.1:0")
		must(err)
		server := identity(nodes.IssueNode(1, 0, "127.0.0.1"))
		go func() {
			_ = rpc.Serve(t.Context(), l, server, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a user's call was handled") }))
		}()
		pair, err := users.IssueUser(trust.NodeName(0))
		user := rpc.NewPeers(0, identity(pair, err), func(int) string { return l.Addr().String() }).Over(memnet.Of(t).Dial)
		defer user.Close()
		for _, err := range append(bothWays(t.Context(), user), bothWays(t.Context(), user)...) {
			if err == nil {
				t.Error("a user's call succeeded")
			}
		}
	})
}
