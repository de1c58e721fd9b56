package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// processName is the argv[0] with which any binary that holds this package becomes a member.
const processName = "chirpdb-catalog"

// The statuses with which the process ends. etcd's own fatal errors and panics give 1 and 2.
const (
	exitDamaged = 1
	// exitInnocent is a failure that says nothing against the member's data.
	exitInnocent = 3
	// exitOlder is errOlder.
	exitOlder = 4
)

var errUnseated = errors.New("it is no longer one of the catalog's replicas")

// wasted is how much of the database file must be free, besides half, to be worth rewriting.
const wasted = 256 << 20

func init() {
	sizeFiles() // not in an init of its own, since a member never returns from this one
	if os.Args[0] != processName {
		return
	}
	// The node decides when to stop, so that it can say goodbye first.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	status, err := serve(json.NewDecoder(PolledStdin()))
	if errors.Is(err, errUnseated) {
		slog.Info("the catalog member stopped", "because", err)
	} else {
		slog.Error("the catalog member stopped", "error", err)
	}
	os.Exit(status)
}

// child is the member's process, from the inside.
type child struct {
	Spec
	conns *connTable
	// opened is closed when a founder may open.
	opened chan struct{}
	// hasLog is set once its files have been verified, and count.
	hasLog       atomic.Bool
	origin       atomic.Pointer[trust.Origin] // set just before hasLog
	behind       atomic.Bool
	guard        *guard
	log          *boundedLog
	copying      transfers
	syncs, wakes lagTimes
	// drag is the last that the node has ordered, or 0.
	drag atomic.Int64
	// These are set once the member has its port.
	server atomic.Pointer[etcdserver.EtcdServer]
	port   net.Listener
}

func serve(stdin *json.Decoder) (status int, err error) {
	c := &child{opened: make(chan struct{})}
	if err := stdin.Decode(&c.Spec); err != nil {
		return exitInnocent, err
	}
	id, err := c.Identity()
	if err != nil {
		return exitInnocent, err
	}
	raftTick = c.Timeouts.Election / electionTicks
	c.conns = newConnTable(id, c.Timeouts.Dial)
	c.conns.withdraw(c.Withdrawn)
	go c.obey(stdin)
	go c.keepReporting()

	var server *etcdserver.EtcdServer
	if c.Founder {
		server, err = c.found()
	} else {
		server, err = c.join()
	}
	switch {
	case errors.Is(err, errOlder):
		return exitOlder, err
	case errors.Is(err, errs.Invalid):
		return exitInnocent, err
	case err != nil:
		return exitDamaged, err
	}
	if c.port, err = net.Listen("tcp", c.Listen); err != nil {
		return exitInnocent, err
	}
	if c.Founder {
		if err := c.prove(server); err != nil {
			return exitInnocent, err
		}
	}
	c.server.Store(server)
	// A member that is removed stops. etcd waits for this before it closes the database, under calls that are still reading.
	server.GoAttach(func() { select {} })
	callers := watchCallers(server, id.Self(), c.Timeouts.Claim, &c.drag)
	clients, peers := c.conns.split(c.port)
	failed, room := make(chan error), newRoom(server, c.log, func() (int64, error) { return spaceIn(filepath.Dir(c.Dir)) })
	go func() {
		failed <- Clients(server, room.quota, append(c.guard.screen(), room.screen(), grpc.InTapHandle(c.admit))...).Serve(callers.on(clients))
	}()
	// etcd's calls have no timeout, so a connection that it kept from before a cut would hold one up long after.
	raft := &http.Server{Handler: peerHandler(server, room.telling(c.guard), &c.copying, failed), IdleTimeout: time.Second, ReadHeaderTimeout: c.conns.handshake}
	go func() { failed <- raft.Serve(callers.on(peers)) }()
	go c.followDrag(server)
	go c.watchProgress(server)
	go timeWakes(&c.wakes)
	go skipBacklogs(server)
	go defragment(server)
	go room.keep(context.Background())
	go c.guard.keepTally()
	go c.guard.keepScrubbing()
	go func() {
		others := newComparer(c.guard, c.conns)
		others.hear = room.hear
		if !c.Founder {
			others.awaitAgreement()
			if err := c.prove(server); err != nil {
				failed <- err
			}
		}
		others.keepComparing()
	}()
	select {
	case err := <-failed:
		return exitInnocent, err
	case <-server.StoppingNotify():
		return exitInnocent, errUnseated
	}
}

// obey carries out the node's orders. It never waits for the disk, which may hang.
func (c *child) obey(stdin *json.Decoder) {
	for o := (order{}); stdin.Decode(&o) == nil; o = (order{}) {
		c.conns.withdraw(o.Withdraw)
		if o.Drag > 0 {
			c.drag.Store(int64(o.Drag))
		}
		if o.Open {
			close(c.opened)
		}
		if server := c.server.Load(); server != nil && o.HandOver != nil {
			go handOver(server, o.HandOver)
		}
		if o.Stop {
			if server := c.server.Load(); server != nil {
				_ = c.port.Close()                           // the next member needs it, even if this process cannot end
				_ = server.TryTransferLeadershipOnShutdown() // failing that, there is an election
			}
			break
		}
	}
	os.Exit(0) // if the node has died, its member goes with it
}

// keepReporting tells the node how the member stands, and so that it lives. It never waits for the disk.
func (c *child) keepReporting() {
	var last report
	for said := monotonic.Now(); ; {
		now, wait := report{HasLog: c.hasLog.Load(), Behind: c.behind.Load(), Copying: c.copying.within(recovery.Timing(c.Timeouts.Election).Hung())}, tick
		var changed <-chan struct{}
		if s := c.server.Load(); s != nil {
			changed = s.LeaderChanged()
			self := s.Cluster().Member(s.MemberID())
			// A founder that can't send its copy is elected, but commits nothing. Its first entries are of term 1.
			now.HasLeader, now.Learner = s.Leader() != 0 && s.Term() > 1, self == nil || self.IsLearner
		} else {
			now.Copying = true // it makes dozens of syncs before it has a port
		}
		if now != last || time.Since(said) > c.Timeouts.Election/2 {
			last, said = now, monotonic.Now()
			now.Lag = recovery.Lag{Sync: c.syncs.best(said), Wake: c.wakes.best(said)}
			say(now)
		}
		if !now.HasLog {
			wait = tick / 10
		}
		select {
		case <-changed:
		case <-time.After(wait):
		}
	}
}

// say writes a whole line at once. If that fails the node has died, and the process is about to end.
func say(r report) { _ = json.NewEncoder(os.Stdout).Encode(r) }

func draggedTick(drag int) time.Duration { return raftTick * time.Duration(max(1, drag)) }

// followDrag keeps Raft's clock at the pace that the node orders.
func (c *child) followDrag(s *etcdserver.EtcdServer) {
	var set int64
	for range time.Tick(c.Timeouts.Hedge) {
		if drag := c.drag.Load(); drag != set {
			raftClock(s).Reset(draggedTick(int(drag)))
			set = drag
		}
	}
}

// start runs etcd on the files in dir.
func (c *child) start(dir string) (*etcdserver.EtcdServer, error) {
	self := slices.IndexFunc(c.Replicas, func(r recovery.Replica) bool { return r.ID == c.ID })
	urls, err := types.NewURLs([]string{catalog.URL(c.Replicas[self])})
	if err != nil {
		return nil, err
	}
	name := c.Replicas[self].Addr
	cfg := Settings(dir, name, types.URLsMap{name: urls}, serverLog())
	cfg.TickMs = uint(draggedTick(c.Timeouts.Drag).Milliseconds()) // etcd's own limit on a request follows from this
	cfg.BootstrapDefragThresholdMegabytes = wasted >> 20
	// etcd's own TLS settings know nothing of withdrawals. With a name that no certificate has, they reach nobody.
	cfg.PeerTLSInfo = transport.TLSInfo{TrustedCAFile: c.CAFile, ServerName: "nobody.invalid"}
	s, err := NewServer(cfg)
	if err != nil {
		return nil, err
	}
	if err := secureCalls(s, c.conns.secure); err != nil {
		return nil, err
	}
	timeSyncs(s, &c.syncs)
	c.log = boundLog(s)
	s.Start()
	return s, nil
}

// defragment gives space back after a mass drop. It stops the member answering
// for a while, though not from storing the log, so a leader leaves it until it is a follower.
func defragment(s *etcdserver.EtcdServer) {
	for range time.Tick(time.Minute) {
		used := s.Backend().SizeInUse()
		if !leads(s) && s.Backend().Size()-used > max(used, wasted) {
			if err := s.Defragment(); err != nil {
				slog.Error("defragmenting the catalog", "error", err)
			}
		}
	}
}
