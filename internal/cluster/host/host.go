// Package host is a node's part in the catalog. Every node is a client, and up to six run a member.
// It gives package recovery its disks and its network, and changes the roster as nodes come and go.
package host

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const (
	// founderFile stands for the empty log of a new cluster's node, until that has a real one.
	founderFile = "founder"

	retryAfter = 50 * time.Millisecond
)

// Config is a node's settings.
type Config struct {
	Node int
	// Dir is the catalog's own directory on this node.
	Dir string
	// Homes lists the directories in which a member may keep its files, best first. It moves to the next if one fails.
	// Each is made only if its parent exists. If Dir is listed, it alone is a proper home. If not, it is the last refuge.
	Homes []string
	// Segments has the directory of each segment, which is the parent of any home on it.
	Segments map[int]string
	// Former lists directories in which a member may have kept its files under other options. Their logs are read and cleared away, but none is made there.
	Former []string
	// LeftOut lists such directories on disks that the node has not been given. They are only read.
	LeftOut []string
	// Doubtful lists those that may be another's, since this node may be a copy. Their logs are never used, but a later one makes the node's own count as outdated.
	Doubtful []string
	// ForgetLeftOut, unless it is nil, is called once the node needs nothing that is in LeftOut or Doubtful.
	ForgetLeftOut func() error `json:"-"`
	// Fixed is a directory that the node has whatever its options. It is Dir if empty.
	Fixed string
	// SignsOfUse lists prefixes, of which some key has one once anything has been done in a catalog.
	SignsOfUse []string
	// Listen is where a member on this node listens.
	Listen string
	// Nodes is the cluster when this node's settings were written, indexed by number.
	Nodes []member.Node
	// The node's pair, and the nodes' authority.
	CertFile, KeyFile, CAFile string
	// Identity is made of those files. The host tells it which certificates have been withdrawn.
	Identity *trust.Identity
	// Dial connects to other nodes. Nil means TCP.
	Dial rpc.Dial `json:"-"`
	// Members runs the node's members. Nil means etcd, in child processes.
	Members Members `json:"-"`
}

func (c Config) credentials() etcd.Credentials {
	return etcd.Credentials{CertFile: c.CertFile, KeyFile: c.KeyFile, CAFile: c.CAFile}
}

func (c Config) homes() []string {
	if slices.Contains(c.Homes, c.Dir) {
		return c.Homes
	}
	return append(slices.Clip(c.Homes), c.Dir)
}

func (c Config) fixed() string { return cmp.Or(c.Fixed, c.Dir) }

func (c Config) formerHomes() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.Former))), func(dir string) bool { return slices.Contains(c.homes(), dir) })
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
	cfg      Config
	catalog  *catalog.Catalog
	peers    *rpc.Peers // its own, since it must work before there is a view
	disks    *disks
	node     *recovery.Node
	view     atomic.Pointer[member.View]
	hasView  chan struct{} // closed once view is set
	lags     atomic.Pointer[health.Lags]
	joined   uint64 // Roster.Restored, as Join found it
	migrated bool   // as Join found the catalog
	now      atomic.Pointer[func() time.Time]
	isNew    bool // it started with a founder's mark
	refused  chan error
	told     atomic.Bool   // the first founder, of leave to found
	unsaved  chan struct{} // the roster has changed
	turn     chan struct{} // full while a node that this one relays for is joining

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
	backup, restore, err := readRestore(cfg.Dir)
	if err != nil {
		return nil, err
	}
	cfg.Members = cmp.Or[Members](cfg.Members, children{})
	h := &Host{cfg: cfg, refused: make(chan error, 1), unsaved: make(chan struct{}, 1), turn: make(chan struct{}, 1), hasView: make(chan struct{})}
	h.UseClock(time.Now)
	_, err = os.Stat(filepath.Join(cfg.Dir, founderFile))
	h.isNew = err == nil
	copies, err := cfg.settleRivals()
	if err != nil {
		return nil, err
	}
	r, id := cfg.newestRoster(copies), cfg.Identity
	// Only the roster speaks of removals: a restore may have undone those in the settings.
	kept := slices.DeleteFunc(slices.Clone(cfg.Nodes), func(n member.Node) bool { return n.State == member.Removed })
	id.Withdraw(r.Withdrawn.With(withdrawn(kept)))
	if h.disks, err = newDisks(h); err != nil {
		return nil, err
	}
	moved := map[int]recovery.Addrs{}
	for _, n := range cfg.Nodes {
		if n.Generation > r.Withdrawn[n.ID] {
			moved[n.ID] = seatOf(n).Addrs
		}
	}
	h.catalog, err = catalog.New(catalog.Config{
		Node: cfg.Node, Nodes: member.Size(cfg.known()), Members: membersOf(r.All()), Relay: h.relay(), TLS: id.Client(trust.AnyNode), Origin: id.Origin, Dial: cfg.Dial,
	})
	if err != nil {
		return nil, errors.Join(err, h.disks.lock.Close())
	}
	h.node = recovery.New(recovery.Config{
		Self: seatOf(cfg.Nodes[cfg.Node]), Roster: r, Moved: moved, Others: founders(cfg.Nodes).Nodes(), Outsiders: outsiders(cfg.Nodes), Restore: restore, Backup: backup,
		Timing: h.timing, Disk: h.disks, Network: network{h}, Raft: h.Raft(), Changed: h.rosterChanged, Log: slog.Default(),
	})
	h.rosterChanged(r, h.node.Seats())
	h.peers = rpc.NewPeers(cfg.Node, id, h.addr)
	h.Advise(h.peers)
	h.life, h.stop = context.WithCancel(context.Background())
	h.tasks.Go(func() {
		if h.disks.awaitLock(h.life) {
			h.node.Run(h.life)
		}
	})
	h.tasks.Go(func() { h.saveRosters(h.life) })
	h.tasks.Go(func() { h.followDrag(h.life) })
	go h.disks.tendHomes(h.life) // Close does not wait for a disk that hangs
	return h, nil
}

// timing is that for quick disks.
func (h *Host) timing() recovery.Timing { return recovery.Timing(h.catalog.Timeouts().Election) }

func (h *Host) memberChanged() {
	h.catalog.Redial()
	h.node.Wake()
}

// UseClock has the host tell by the cluster's time which nodes are under maintenance.
func (h *Host) UseClock(now func() time.Time) { h.now.Store(&now) }

// Raft returns the catalog's membership.
func (h *Host) Raft() catalog.Raft { return catalog.Raft{Catalog: h.catalog} }

// Trouble returns what this node knows that the catalog is waiting for, or nil.
func (h *Host) Trouble() error { return h.node.Trouble() }

// HasHadCatalog reports whether this node shows a sign of one. A node with no log shows one by lacking its mark.
func (h *Host) HasHadCatalog() (bool, error) {
	if h.Roster().IsFounded() {
		return true, nil
	}
	log, err := h.node.OwnLog()
	return log == nil && !h.isNew || log != nil && *log != recovery.Position{}, err
}

// AllowFounding gives leave to found a catalog, and tells the founders. It reports false if this node knows one.
func (h *Host) AllowFounding(leave recovery.Leave) bool {
	if !h.node.AllowFounding(leave) {
		return false
	}
	if !h.told.Swap(true) { // they also hear of it whenever they poll, or this node asks around
		go h.greetAll(h.life, h.Roster().Nodes()[:1])
	}
	return true
}

// Loading reports whether this node's member is reading the catalog's files, or being sent them.
func (h *Host) Loading() bool { return h.node.Loading() }

// Home returns the directory in which this node's member keeps its files, or "" if the node has no seat.
func (h *Host) Home() string {
	if !slices.Contains(h.Roster().Nodes(), h.cfg.Node) {
		return ""
	}
	return h.disks.home().dir
}

// Catalog returns the node's client.
func (h *Host) Catalog() *catalog.Catalog { return h.catalog }

// Join waits for the catalog, registers the nodes if the cluster is new, and keeps
// this node alive in the view until ctx ends.
func (h *Host) Join(ctx context.Context) (*member.View, error) {
	h.awaitTurn(ctx)
	h.tasks.Go(func() { h.askAround(h.life) })
	var roster *catalog.Follower
	var seated bool
	known, own := h.cfg.known(), h.cfg.Nodes[h.cfg.Node]
	joining := ctx
	err := member.Persist(ctx, "waiting for the catalog", func() (err error) {
		migrations, err := h.catalog.Migrations(ctx) // before this build writes to a later one's catalog
		if err != nil {
			return err
		}
		h.migrated = !slices.ContainsFunc(migration.Known, func(name string) bool { return migrations[name] != catalog.MigrationDone })
		// One call serves all the reads up to the claim. Confirm must be what makes it, since it compares what the node knew before.
		joining = catalog.Expecting(ctx, member.JoinKeys(own.ID)...)
		confirmed, err := h.node.Confirm(joining)
		if err != nil {
			return err
		}
		h.joined, seated = confirmed.Restored, confirmed.Holds(own.ID)
		if err := member.Seed(joining, h.catalog, h.cfg.Nodes); err != nil {
			return err
		}
		if err := member.Recall(joining, h.catalog, known); err != nil {
			return err
		}
		if err := member.Introduce(joining, h.catalog, own, h.cfg.Identity.Self().Serial); err != nil {
			return err
		}
		roster, err = h.catalog.FollowShared(ctx, catalog.RosterKey)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !seated { // a member waits until it votes
		h.disks.forgetLeftOut()
	}
	h.tasks.Go(func() { h.followRoster(h.life, roster) })
	view, err := member.Join(joining, h.catalog, h.cfg.Node, h.cfg.Identity.Self().Generation())
	if err != nil {
		return nil, err
	}
	if !recovery.IsRecord(roster.Get(catalog.RosterKey).Value) {
		if err := member.Persist(ctx, "marking the catalog as this release's", func() error { return h.shutOutEarlierReleases(ctx) }); err != nil {
			return nil, err
		}
	}
	h.view.Store(view)
	close(h.hasView)
	h.catalog.Heed(func(node int) bool { return fitToServe(node, view.Health()) })
	h.tasks.Go(func() { h.restartWhenDue(h.life, view) })
	h.tasks.Go(func() { h.leadOnlyIfFit(h.life, view) })
	h.tasks.Go(func() { h.compareLags(h.life) })
	h.tasks.Go(func() { h.noteAdded(h.life, view) })
	h.tasks.Go(func() { view.Lead(h.life, "catalog", h.reconcileMembers) })
	if h.isNew && h.cfg.Nodes[h.cfg.Node].Rack != "" {
		h.awaitSpread(ctx, view)
	}
	// Whoever restarts nodes in turn takes this one's serving as leave to stop the next. A large catalog takes too long to wait for.
	for began := monotonic.Now(); !h.node.Settled() && time.Since(began) < h.node.Timing().Rejoin(); {
		if !sleep.For(ctx, retryAfter/10) {
			return nil, ctx.Err()
		}
	}
	return view, nil
}

// JoinedMigrated reports whether the catalog had been through every migration when this node joined.
func (h *Host) JoinedMigrated() bool { return h.migrated }

// Close gives up the node's session, and then stops its member.
func (h *Host) Close() {
	h.catalog.Close()
	h.stop()
	h.tasks.Wait()
	h.peers.Close()
	_ = h.disks.lock.Close() // nothing was written to it
}
