// Package host is a node's part in the catalog. Every node is a client. Up to six
// have a seat as witnesses, and one, three or five of those run a member.
//
// Raft is safe only if voters never forget, and a disk that was wiped or put back
// from a copy breaks that. Four rules restore it:
//
//  1. A commit is acknowledged, or shown to a reader, only once a majority of the
//     witnesses have synced its position in the log.
//  2. A member whose log ends before the furthest position witnessed talks only to
//     members whose logs do not, until it has caught up.
//  3. A member with no log, one that fails on its log, or one that has applied entries that
//     were undone, is removed from Raft and comes back as a learner.
//     Only the mark left by Init lets it found a catalog.
//  4. A member that starts does so in a new era of terms, which voids any vote that it has forgotten.
package host

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const (
	witnessPath = rpc.Prefix + "catalog/witness"
	greetPath   = rpc.Prefix + "catalog/greet"
	logPath     = rpc.Prefix + "catalog/log"
	fatePath    = rpc.Prefix + "catalog/fate"

	founderFile = "founder"

	// Past the first joinAtOnce, nodes that start together join joinEvery apart.
	// Each join reads the whole registry, and is news to every other node.
	joinAtOnce = 100
	joinEvery  = 40 * time.Millisecond
)

// Config is a node's settings.
type Config struct {
	Node int
	// Dir is the catalog's own directory on this node.
	Dir string
	// Listen is where a member on this node listens.
	Listen string
	// Nodes is the cluster when this node's settings were written, indexed by number.
	Nodes []member.Node
	// The node's pair, and the nodes' authority.
	CertFile, KeyFile, CAFile string
	// Identity is made of those files. The host tells it which certificates have been withdrawn.
	Identity *trust.Identity
}

func (c Config) credentials() etcd.Credentials {
	return etcd.Credentials{CertFile: c.CertFile, KeyFile: c.KeyFile, CAFile: c.CAFile}
}

// memberDir differs by incarnation, so that a restore leaves the data that it replaces.
func memberDir(dir string, incarnation uint64) string {
	return filepath.Join(dir, fmt.Sprint("member-", incarnation))
}

// Init marks a directory as that of a new cluster's node. Call it once, when the cluster is made.
func Init(dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(dir, founderFile), nil)
}

// Host does a node's duties to the catalog until it is closed.
type Host struct {
	cfg          Config
	catalog      *catalog.Catalog
	peers        *rpc.Peers // its own, since it must work before there is a view
	ledger, eras *ledger
	eraNoted     chan struct{}
	view         atomic.Pointer[member.View]
	joined       uint64
	refused      chan error

	adopting sync.Mutex
	roster   atomic.Pointer[Roster]

	life  context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// Open starts a node's duties, and returns without waiting for other nodes.
func Open(cfg Config) (*Host, error) {
	if cfg.Node < 0 || cfg.Node >= len(cfg.Nodes) || cfg.Nodes[cfg.Node].State == member.Removed {
		return nil, errs.Invalid.Errorf("node %d is not among the %d in its settings", cfg.Node, len(cfg.Nodes))
	}
	err := disk.MkdirAll(cfg.Dir, 0o700)
	if err != nil {
		return nil, err
	}
	h := &Host{
		cfg: cfg, ledger: openLedger(filepath.Join(cfg.Dir, marksFile)), eras: openLedger(filepath.Join(cfg.Dir, erasFile)),
		eraNoted: make(chan struct{}, 1), refused: make(chan error, 1),
	}
	r := readRoster(cfg.Dir)
	if r.Version == 0 {
		r = founders(cfg.Nodes)
	}
	h.roster.Store(&r)
	id := cfg.Identity
	id.Withdraw(r.Withdrawn.With(withdrawn(cfg.Nodes)))
	h.catalog, err = catalog.New(catalog.Config{
		Node: cfg.Node, Nodes: len(cfg.Nodes), Members: r.members(), TLS: id.Client(trust.AnyNode),
	})
	if err != nil {
		return nil, err
	}
	h.peers = rpc.NewPeers(cfg.Node, id, h.addr)
	h.peers.Among(len(cfg.Nodes))
	h.life, h.stop = context.WithCancel(context.Background())
	h.tasks.Go(func() { h.supervise(h.life) })
	h.tasks.Go(func() { h.askAround(h.life) })
	return h, nil
}

func (h *Host) addr(node int) string {
	if node == h.cfg.Node {
		return h.cfg.Nodes[node].Addr
	}
	if view := h.view.Load(); view != nil && view.Live(node) {
		return view.Addr(node)
	}
	for _, s := range h.Roster().Seats {
		if s.Node == node {
			return s.Addr
		}
	}
	if view := h.view.Load(); view != nil {
		return view.Addr(node)
	}
	return ""
}

// Routes adds the calls between hosts. They must be served before Join, which may depend on them.
func (h *Host) Routes(mux *http.ServeMux) {
	mux.Handle(witnessPath, rpc.JSON(h.serveWitness))
	mux.Handle(greetPath, rpc.JSON(h.serveGreeting))
	mux.Handle(logPath, rpc.JSON(h.serveLog))
	mux.Handle(fatePath, rpc.JSON(h.serveFate))
}

// Catalog returns the node's client.
func (h *Host) Catalog() *catalog.Catalog { return h.catalog }

// Join waits for the catalog, registers the nodes if the cluster is new, and keeps
// this node alive in the view until ctx ends.
func (h *Host) Join(ctx context.Context) (*member.View, error) {
	if !sleep.For(ctx, h.joinDelay()) {
		return nil, ctx.Err()
	}
	known, err := h.cfg.known()
	if err != nil {
		slog.Warn("ignoring an unreadable list of added nodes", "error", err)
		known = h.cfg.Nodes
	}
	var roster *catalog.Follower
	err = member.Persist(ctx, "waiting for the catalog", func() (err error) {
		if err := member.Seed(ctx, h.catalog, h.cfg.Nodes); err != nil {
			return err
		}
		if err := member.Recall(ctx, h.catalog, known); err != nil {
			return err
		}
		roster, err = h.catalog.Follow(ctx, rosterKey)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := h.adoptRecord(roster.Get(rosterKey)); err != nil {
		return nil, err
	}
	h.joined = h.Roster().Incarnation
	h.tasks.Go(func() { h.followRoster(h.life, roster) })
	view, err := member.Join(ctx, h.catalog, h.cfg.Node)
	if err != nil {
		return nil, err
	}
	h.view.Store(view)
	h.tasks.Go(func() { h.noteAdded(h.life, view) })
	h.tasks.Go(func() { view.Lead(h.life, "catalog", h.steward) })
	return view, nil
}

func (h *Host) joinDelay() time.Duration {
	return time.Duration(max(0, h.cfg.Node-joinAtOnce)) * joinEvery
}

// Joined returns the incarnation that Join found.
func (h *Host) Joined() uint64 { return h.joined }

// Close gives up the node's session, and then stops its member.
func (h *Host) Close() {
	h.catalog.Close()
	h.stop()
	h.tasks.Wait()
	h.peers.Close()
	h.ledger.close()
	h.eras.close()
}
