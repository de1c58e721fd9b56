package etcd

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// processName is the argv[0] with which any binary that holds this package becomes a member.
const processName = "chirpdb-catalog"

// exitInnocent is the status of a failure that says nothing against the member's data.
// etcd's own fatal errors and panics give 1 and 2.
const exitInnocent = 3

// wasted is how much of the database file must be free, besides half, to be worth rewriting.
const wasted = 256 << 20

func init() {
	if os.Args[0] != processName {
		return
	}
	// The node decides when to stop, so that it can say goodbye first.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	status, err := serve(json.NewDecoder(os.Stdin))
	slog.Error("the catalog member stopped", "error", err)
	os.Exit(status)
}

func serve(stdin *json.Decoder) (status int, err error) {
	var spec Spec
	if err := stdin.Decode(&spec); err != nil {
		return exitInnocent, err
	}
	orders, witness := listen(stdin)
	id, err := spec.Identity()
	if err != nil {
		return exitInnocent, err
	}
	cfg, err := spec.settings()
	if err != nil {
		return exitInnocent, err
	}
	server, applied, err := openIn(cfg, spec.Era)
	if err == nil {
		err = scrub(server)
	}
	if err != nil {
		return 1, err
	}
	// Listening only now spares founding members from waiting on each other's silent ports.
	port, err := net.Listen("tcp", spec.Listen)
	if err != nil {
		return exitInnocent, err
	}
	applied.Incarnation = spec.Incarnation
	say(report{Mark: applied, Applied: true})
	g := &gate{server: server}
	if spec.Behind {
		if len(server.Cluster().Members()) == 1 {
			return 1, errors.New("its disk is from a time when it was the only member, and lacks later commits")
		}
		g.confine()
		go g.openAt(spec.Floor)
	}
	server.Start()
	notary := NewNotary(server, spec.Incarnation, witness)
	callers := watchCallers(notary, id.Self())
	door := newDoor(id)
	door.withdraw(spec.Withdrawn)
	clients, peers := door.split(port)
	failed := make(chan error)
	go func() { failed <- Clients(notary, quota).Serve(callers.on(clients)) }()
	// etcd's calls have no timeout, so a connection that it kept from before a cut would hold one up long after.
	raft := &http.Server{Handler: g.guard(etcdhttp.NewPeerHandler(cfg.Logger, server)), IdleTimeout: time.Second, ReadHeaderTimeout: handshakeTimeout}
	go func() { failed <- raft.Serve(callers.on(peers)) }()
	go g.skipBacklogs()
	go defragment(server)
	go keepScrubbing(server)

	var stall stalls
	for era, ticks := spec.Era, time.Tick(tick); ; leap(server, era) {
		select {
		case <-ticks:
			if stall.tick(server, spec.Incarnation, era) {
				say(report{Mark: stall.at, Applied: true})
			}
		case o := <-orders:
			era = max(era, o.Era)
			if o.Stop {
				_ = server.TryTransferLeadershipOnShutdown() // failing that, there is an election
				server.Backend().ForceCommit()
				os.Exit(0)
			}
			if o.Trust != 0 {
				g.trust(types.ID(o.Trust))
			}
			door.withdraw(o.Withdraw)
		case err := <-failed:
			return exitInnocent, err
		case <-server.StopNotify():
			// Started again on this data, it would only stop again, and cost the others an election each time.
			return 1, errors.New("it is no longer one of the catalog's replicas")
		}
	}
}

// listen returns the node's orders, and a way to have it witness one mark at a time.
func listen(stdin *json.Decoder) (<-chan order, func(catalog.Mark) error) {
	orders, verdicts := make(chan order, 64), make(chan error, 1)
	go func() {
		for o := (order{}); stdin.Decode(&o) == nil; o = (order{}) {
			switch {
			case o.Witnessed:
				verdicts <- nil
			case o.Unwitnessed != "":
				verdicts <- errors.New(o.Unwitnessed)
			default:
				orders <- o
			}
		}
		os.Exit(0) // the node has died, and its member goes with it
	}()
	return orders, func(mark catalog.Mark) error {
		say(report{Mark: mark})
		return <-verdicts
	}
}

// say writes a whole line at once. If that fails the node has died, and the process is about to end.
func say(r report) { _ = json.NewEncoder(os.Stdout).Encode(r) }

func (spec Spec) settings() (config.ServerConfig, error) {
	peers := types.URLsMap{}
	for _, addr := range spec.Peers {
		urls, err := types.NewURLs([]string{catalog.Scheme + addr})
		if err != nil {
			return config.ServerConfig{}, err
		}
		peers[addr] = urls
	}
	// etcd warns several times a second about a peer that is down.
	log := zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig()), os.Stderr, zap.ErrorLevel))
	cfg := Settings(spec.Dir, spec.Addr, peers, log.Named("catalog"))
	cfg.NewCluster, cfg.InitialClusterToken = spec.Found, fmt.Sprint("chirpdb-", spec.Incarnation)
	cfg.ElectionTicks *= catalog.Slack(spec.Nodes)
	cfg.BootstrapDefragThresholdMegabytes = wasted >> 20
	cfg.PeerTLSInfo = transport.TLSInfo{
		CertFile: spec.CertFile, KeyFile: spec.KeyFile, TrustedCAFile: spec.CAFile, ServerName: trust.AnyNode,
	}
	return cfg, nil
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
