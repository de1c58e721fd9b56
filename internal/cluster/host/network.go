package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// The paths name the protocol, so a node of another release seems to be down. It then has no part in a recovery,
// which would give it a member of its own, and by that a way into the catalog.
var (
	recoveryPrefix = rpc.Prefix + catalog.Protocol + "/catalog/"

	greetPath   = recoveryPrefix + "status"
	promisePath = recoveryPrefix + "promise"
	foundPath   = recoveryPrefix + "found"
	startPath   = recoveryPrefix + "start"
	logPath     = recoveryPrefix + "log"
)

// Routes adds the calls between hosts. They must be served before Join, which may depend on them.
func (h *Host) Routes(mux *http.ServeMux) {
	mux.Handle(greetPath, rpc.JSON(h.node.Greet)) // by this a node learns of a second catalog
	handle := func(path string, handler http.Handler) { mux.Handle(path, rpc.SameOrigin(h.cfg.Identity, handler)) }
	handle(promisePath, rpc.JSON(h.node.Promise))
	handle(relayPath, rpc.JSON(h.serveRelay))
	handle(turnPath, rpc.JSON(h.serveTurn))
	handle(dragPath, rpc.JSON(func(context.Context, struct{}) (int, error) { return h.node.Drag(), nil }))
	handle(logPath, http.HandlerFunc(h.serveLog))
	handle(foundPath, rpc.JSON(h.node.Found))
	handle(startPath, rpc.JSON(func(ctx context.Context, c recovery.Cluster) (struct{}, error) {
		return struct{}{}, h.node.Start(ctx, c)
	}))
}

// network is the node's recovery.Network.
type network struct{ *Host }

func (n network) Greet(ctx context.Context, node int, in recovery.Greeting) (s recovery.Status, err error) {
	if err = n.peers.Call(ctx, node, greetPath, in, &s); errors.Is(err, errs.Denied) && n.believesRefusal(ctx, node, in) {
		n.refuse(err)
	}
	return s, err
}

// believesRefusal reports whether a node's refusal of a greeting is the cluster's. One that has missed
// a restore may remember a removal which that undid. So after a restore, another seat must refuse too.
func (n network) believesRefusal(ctx context.Context, refuser int, in recovery.Greeting) bool {
	return in.Roster.Restored == 0 || slices.ContainsFunc(in.Roster.Nodes(), func(node int) bool {
		return node != refuser && node != n.cfg.Node && errors.Is(n.peers.Call(ctx, node, greetPath, in, nil), errs.Denied)
	})
}

func (n network) Promise(ctx context.Context, node int, incarnation uint64) (s recovery.Status, err error) {
	return s, n.peers.Call(ctx, node, promisePath, incarnation, &s)
}

func (n network) Found(ctx context.Context, node int, f recovery.Founding) (r recovery.Roster, err error) {
	return r, n.peers.Call(ctx, node, foundPath, f, &r)
}

func (n network) Start(ctx context.Context, node int, c recovery.Cluster) error {
	return n.peers.Call(ctx, node, startPath, c, nil)
}

func (h *Host) addr(node int) string {
	view := h.view.Load()
	if view != nil && view.Live(node) && node != h.cfg.Node {
		return view.Addr(node)
	}
	if addr := h.node.Addr(node); addr != "" {
		return addr
	}
	if view != nil {
		return view.Addr(node)
	}
	if node < len(h.cfg.Nodes) {
		return h.cfg.Nodes[node].Addr
	}
	return ""
}

// askAround finds a catalog that moved while this node was away. It asks one other node too, since all the seats that it knows may be in a rack that is down.
// A silent catalog may only be swamped. So a node that has a relay leaves the asking to that, and if it can't, asks one seat at a time.
func (h *Host) askAround(ctx context.Context) {
	for sleep.For(ctx, h.catalog.Timeouts().Lonely) {
		if time.Since(h.catalog.Heard()) > h.catalog.Timeouts().Lonely && !h.greetRelay(ctx) {
			seats := h.Roster().Nodes()
			if h.relay() != nil {
				seats = []int{seats[rand.IntN(len(seats))]}
			}
			h.greetAll(ctx, append(seats, h.unseated(1)...))
		}
	}
}

// unseated draws at most so many of the nodes that have no seat, as far as this one knows.
func (h *Host) unseated(most int) (nodes []int) {
	r := h.Roster()
	for _, node := range rand.Perm(len(h.cfg.Nodes)) {
		if len(nodes) < most && node != h.cfg.Node && h.cfg.Nodes[node].State != member.Removed && !r.Holds(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (h *Host) greetAll(ctx context.Context, nodes []int) {
	var wg sync.WaitGroup
	for _, node := range nodes {
		wg.Go(func() { _, _ = h.node.Call(ctx, node) }) // those that are down are tried again
	}
	wg.Wait()
}
