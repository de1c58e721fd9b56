package host_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

// nodeEnv holds the settings with which the test binary becomes a node that has nothing but a host.
const nodeEnv = "CHIRPDB_TEST_HOST"

func TestMain(m *testing.M) {
	if settings := os.Getenv(nodeEnv); settings != "" {
		var cfg host.Config
		check(json.Unmarshal([]byte(settings), &cfg))
		go func() {
			if _, err := open(context.Background(), cfg).Join(context.Background()); err != nil {
				log.Print(err)
			}
		}()
		_, _ = io.Copy(io.Discard, etcd.PolledStdin()) // until the test has gone
		return
	}
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func identity(cfg host.Config) *trust.Identity {
	return must(etcd.Credentials{CertFile: cfg.CertFile, KeyFile: cfg.KeyFile, CAFile: cfg.CAFile}.Identity())
}

func open(ctx context.Context, cfg host.Config) *host.Host {
	cfg.Identity = identity(cfg)
	h, mux := must(host.Open(cfg)), http.NewServeMux()
	h.Routes(mux)
	h.AllowFounding(recovery.DespiteSilence)
	go rpc.Serve(ctx, must(net.Listen("tcp", cfg.Nodes[cfg.Node].Addr)), cfg.Identity, mux) //nolint:errcheck // ends with ctx
	return h
}

// cluster is real processes, but for its last node, which is the test's own and never fails.
type cluster struct {
	t         testing.TB
	dir       string
	authority trust.Authority
	pairs     sync.Map // by node and generation
	nodes     []member.Node
	processes map[int]*exec.Cmd
	listens   map[int]string // where members listen that are behind a gate

	*host.Host
	closePort func()
	view      *member.View
	keys      int // how many have been acknowledged
	clients   int // how many claim has made
}

// Ports stay above those that outgoing connections and other packages' tests take, since nodes stop and start.
// Several processes may run these tests at once, so each claims blocks of ports, by listening on a block's first for good.
const firstPort, portBlock = 61000, 64

var ports struct {
	sync.Mutex
	last, end int
	claims    []net.Listener
}

func freeAddr() string {
	ports.Lock()
	defer ports.Unlock()
	syscall.ForkLock.RLock() // or a process being started would hold the port for a moment
	defer syscall.ForkLock.RUnlock()
	for block := firstPort; block+portBlock < 1<<16; {
		if ports.last++; ports.last < ports.end {
			if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports.last)); err == nil {
				check(l.Close())
				return l.Addr().String()
			}
		} else if claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", block)); err == nil {
			ports.last, ports.end, ports.claims = block, block+portBlock, append(ports.claims, claim)
		} else {
			block += portBlock
		}
	}
	panic("there are no free ports")
}

func freeAddrs() member.Addrs { return member.Addrs{Addr: freeAddr(), CatalogAddr: freeAddr()} }

func newCluster(t testing.TB, nodes int) *cluster {
	c := joinCluster(t, nodes, "")
	c.awaitWhole()
	return c
}

// joinCluster returns as soon as the test's own node has joined. racks has a letter for each node, or is empty.
func joinCluster(t testing.TB, nodes int, racks string) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), authority: must(trust.NewAuthority("nodes")), processes: map[int]*exec.Cmd{}}
	addrs := make([]member.Addrs, nodes)
	for node := range addrs {
		addrs[node] = freeAddrs()
		check(host.Init(c.catalogDir(node)))
	}
	c.nodes = member.Layout(addrs, 1)
	for node, rack := range racks {
		c.nodes[node].Rack = string(rack)
	}
	t.Cleanup(func() {
		for node := range c.processes {
			c.kill(node)
		}
		for node := range c.nodes {
			if t.Failed() {
				t.Logf("node %d:\n%s", node, c.log(node))
			}
		}
	})
	for node := range nodes - 1 {
		c.start(node)
	}
	serving, closePort := context.WithCancel(t.Context())
	c.Host, c.closePort = open(serving, c.config(nodes-1)), closePort
	t.Cleanup(c.Close)
	c.view = must(c.Join(t.Context()))
	return c
}

func (c *cluster) path(name string, node int) string {
	return filepath.Join(c.dir, fmt.Sprint(name, node))
}

func (c *cluster) catalogDir(node int) string {
	return filepath.Join(c.path("disks", node), "system", "catalog")
}

// segment returns one of the two directories that stand for a node's data disks.
func (c *cluster) segment(node, i int) string {
	return filepath.Join(c.path("disks", node), fmt.Sprint("segment-", i))
}

func (c *cluster) log(node int) string {
	text, _ := os.ReadFile(c.path("log", node))
	return string(text)
}

func (c *cluster) listen(node int) string { return cmp.Or(c.listens[node], c.nodes[node].CatalogAddr) }

func (c *cluster) config(node int) host.Config {
	cfg := host.Config{
		Node: node, Dir: c.catalogDir(node), Fixed: c.catalogDir(node), Listen: c.listen(node), Nodes: c.nodes,
		CertFile: c.path("cert", node), KeyFile: c.path("key", node), CAFile: c.path("ca", node),
	}
	for i := range 2 {
		_ = os.MkdirAll(c.segment(node, i), 0o700) // a test may have broken it
		cfg.Homes = append(cfg.Homes, filepath.Join(c.segment(node, i), "catalog"))
	}
	issued, _ := c.pairs.LoadOrStore([2]int{node, c.nodes[node].Generation}, must(c.authority.IssueNode(node, c.nodes[node].Generation)))
	pair := issued.(trust.Pair)
	for path, text := range map[string][]byte{cfg.CertFile: pair.Cert, cfg.KeyFile: pair.Key, cfg.CAFile: c.authority.Cert} {
		check(os.WriteFile(path, text, 0o600))
	}
	return cfg
}

func (c *cluster) start(nodes ...int) {
	for _, node := range nodes {
		out := must(os.OpenFile(c.path("log", node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		cmd := exec.Command(must(os.Executable()))
		cmd.Env = append(os.Environ(), nodeEnv+"="+string(must(json.Marshal(c.config(node)))))
		cmd.Stderr, cmd.SysProcAttr = out, &syscall.SysProcAttr{Setpgid: true}
		must(cmd.StdinPipe())
		check(cmd.Start())
		check(out.Close())
		c.processes[node] = cmd
	}
}

// signal reaches a node and its member.
func (c *cluster) signal(node int, s syscall.Signal) {
	check(syscall.Kill(-c.processes[node].Process.Pid, s))
}

func (c *cluster) kill(nodes ...int) {
	for _, node := range nodes {
		c.signal(node, syscall.SIGKILL)
	}
	for _, node := range nodes {
		_ = c.processes[node].Wait() // it was killed
		delete(c.processes, node)
	}
}

// copyDisk returns a function that puts a node's disk back as it is now.
func (c *cluster) copyDisk(node int) (putBack func()) {
	c.signal(node, syscall.SIGSTOP)
	check(exec.Command("cp", "-R", "--sparse=always", c.path("disks", node), c.path("copy", node)).Run())
	c.signal(node, syscall.SIGCONT)
	return func() {
		c.wipe(node)
		check(os.Rename(c.path("copy", node), c.path("disks", node)))
	}
}

func (c *cluster) wipe(node int) { check(os.RemoveAll(c.path("disks", node))) }

// await has no bearing on speed: its limit only turns a hang into a failure with logs.
func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 60*time.Second {
			c.t.Fatalf("still waiting for %s; the roster is %+v", what, c.Roster())
		}
	}
}

// awaitWhole waits until the roster is steady, and each of its nodes has one voter, on the only log that it keeps.
func (c *cluster) awaitWhole() {
	c.t.Helper()
	c.await("every member to vote", func() bool {
		r := c.Roster()
		raft, err := c.Raft().Cluster(c.t.Context())
		return err == nil && r.Version > 0 && r.Next == nil && len(raft.Replicas) == len(r.Seats) &&
			!slices.ContainsFunc(r.Nodes(), func(node int) bool {
				logs := c.logs(node)
				if !raft.Votes(node) || len(logs) != 1 || !strings.HasSuffix(logs[0], fmt.Sprintf("-%x", raft.Of(node)[0].ID)) {
					return true
				}
				status, err := c.status(node)
				return err != nil || status.Header.MemberId != raft.Of(node)[0].ID || status.Leader == 0
			})
	})
}

// logs returns the directories of a node's members.
func (c *cluster) logs(node int) []string {
	return must(filepath.Glob(filepath.Join(c.path("disks", node), "*", "catalog", "log-*")))
}

// dial returns a connection to a node's member.
func (c *cluster) dial(node int, more ...grpc.DialOption) *grpc.ClientConn {
	tls := credentials.NewTLS(c.identity(c.view.Self(), 0).Client(trust.AnyNode))
	return must(grpc.NewClient("passthrough:///"+c.listen(node), append(more, grpc.WithTransportCredentials(tls), grpc.WithNoProxy())...))
}

func (c *cluster) status(node int) (*pb.StatusResponse, error) {
	conn := c.dial(node)
	defer conn.Close()
	return pb.NewMaintenanceClient(conn).Status(c.t.Context(), &pb.StatusRequest{})
}

// lead makes a node's member the leader.
func (c *cluster) lead(node int) {
	c.t.Helper()
	c.await("the leader to move", func() bool {
		status, err := c.status(node)
		if err != nil || status.Leader == 0 || status.Leader == status.Header.MemberId {
			return status.GetLeader() != 0
		}
		conn := c.dial(recovery.Replica{ID: status.Leader}.Node())
		defer conn.Close()
		_, _ = pb.NewMaintenanceClient(conn).MoveLeader(c.t.Context(), &pb.MoveLeaderRequest{TargetID: status.Header.MemberId}) // checked next time
		return false
	})
}

// refuses checks that the catalog stays silent for several election times, rather than answer without the last keys.
func (c *cluster) refuses(why string) {
	c.t.Helper()
	c.await("a node to say: "+why, func() bool { return strings.Contains(fmt.Sprint(c.Trouble()), why) })
	ctx, cancel := context.WithTimeout(c.t.Context(), 1500*time.Millisecond)
	defer cancel()
	if entries, _, err := c.Catalog().List(ctx, "key/", catalog.ListOptions{}); !errors.Is(err, errs.Unavailable) {
		c.t.Fatalf("the catalog answered with %d of %d acknowledged keys, and error %v", len(entries), c.keys, err)
	}
}

// write commits some more keys, one at a time.
func (c *cluster) write(keys int) {
	c.t.Helper()
	for range keys {
		key := fmt.Sprintf("key/%06d", c.keys)
		if _, err := c.Catalog().Commit(c.t.Context(), []catalog.Cond{{Key: key}}, catalog.Put(key, []byte(key))); err != nil {
			c.t.Fatalf("writing %s: %v", key, err)
		}
		c.keys++
	}
}

// verify waits for the catalog to answer, and checks that it has every acknowledged key.
func (c *cluster) verify() {
	c.t.Helper()
	c.await("the catalog to answer", func() bool {
		entries, _, err := c.Catalog().List(c.t.Context(), "key/", catalog.ListOptions{})
		if err == nil && len(entries) != c.keys {
			c.t.Fatalf("the catalog has %d of %d acknowledged keys", len(entries), c.keys)
		}
		return err == nil
	})
}

func (c *cluster) identity(node, generation int) *trust.Identity {
	return must(trust.NewIdentity(must(c.authority.IssueNode(node, generation)), c.authority.Cert, nil))
}

func (c *cluster) restore(cluster string, req host.RestoreRequest) error {
	req.Users, req.LastNode = []string{user.Everyone}, len(c.nodes)-1
	_, err := host.Restore(c.config(0), cluster, req)
	return err
}

// backUp returns a backup, which needs an administrator.
func (c *cluster) backUp() *bytes.Buffer {
	var backup bytes.Buffer
	must(c.Catalog().Commit(c.t.Context(), nil, catalog.PutJSON("user/admin", api.Caller{Name: "admin", Admin: true})))
	check(c.Catalog().Backup(c.t.Context(), "ours", &backup))
	return &backup
}
