package host_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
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
		_, _ = io.Copy(io.Discard, os.Stdin) // until the test has gone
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
	go rpc.Serve(ctx, must(net.Listen("tcp", cfg.Nodes[cfg.Node].Addr)), cfg.Identity, mux) //nolint:errcheck // ends with ctx
	return h
}

// cluster is real processes, but for its last node, which is the test's own and never fails.
type cluster struct {
	t         testing.TB
	dir       string
	authority trust.Authority
	nodes     []member.Node
	processes map[int]*exec.Cmd

	*host.Host
	closePort func()
	view      *member.View
	keys      int // how many have been acknowledged
}

// Ports stay above those that outgoing connections and other packages' tests take, since nodes stop and start.
var (
	firstPort = 61000 + 256*rand.Int32N(8)
	ports     atomic.Int32
)

func freeAddr() string {
	syscall.ForkLock.RLock() // or a process being started would hold the port for a moment
	defer syscall.ForkLock.RUnlock()
	for {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", firstPort+ports.Add(1))); err == nil {
			check(l.Close())
			return l.Addr().String()
		}
	}
}

func freeAddrs() member.Addrs { return member.Addrs{Addr: freeAddr(), CatalogAddr: freeAddr()} }

func newCluster(t testing.TB, nodes int) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), authority: must(trust.NewAuthority("nodes")), processes: map[int]*exec.Cmd{}}
	addrs := make([]member.Addrs, nodes)
	for node := range addrs {
		addrs[node] = freeAddrs()
		check(host.Init(c.catalogDir(node)))
	}
	c.nodes = member.Layout(addrs, 1)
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
	c.awaitWhole()
	return c
}

func (c *cluster) path(name string, node int) string {
	return filepath.Join(c.dir, fmt.Sprint(name, node))
}

func (c *cluster) catalogDir(node int) string { return c.path("catalog", node) }

func (c *cluster) log(node int) string {
	text, _ := os.ReadFile(c.path("log", node))
	return string(text)
}

func (c *cluster) config(node int) host.Config {
	cfg := host.Config{
		Node: node, Dir: c.catalogDir(node), Listen: c.nodes[node].CatalogAddr, Nodes: c.nodes,
		CertFile: c.path("cert", node), KeyFile: c.path("key", node), CAFile: c.path("ca", node),
	}
	pair := must(c.authority.IssueNode(node, c.nodes[node].Generation))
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
	check(exec.Command("cp", "-R", c.catalogDir(node), c.path("copy", node)).Run())
	c.signal(node, syscall.SIGCONT)
	return func() {
		c.wipe(node)
		check(os.Rename(c.path("copy", node), c.catalogDir(node)))
	}
}

func (c *cluster) wipe(node int) { check(os.RemoveAll(c.catalogDir(node))) }

// await has no bearing on speed: its limit only turns a hang into a failure with logs.
func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 60*time.Second {
			c.t.Fatalf("still waiting for %s; the roster is %+v", what, c.Roster())
		}
	}
}

// awaitWhole waits until the roster's members are Raft's voters, and each holds every commit.
func (c *cluster) awaitWhole() {
	c.t.Helper()
	var newest catalog.Mark
	c.await("every member to vote", func() bool {
		r := c.Roster()
		replicas, err := c.Catalog().Replicas(c.t.Context())
		logs := map[catalog.Replica]catalog.Mark{}
		for _, s := range r.Seats {
			if s.Member {
				log, _ := etcd.ReadLog(filepath.Join(c.catalogDir(s.Node), fmt.Sprint("member-", r.Incarnation)), r.Incarnation)
				logs[catalog.Replica{ID: log.ID, Addr: s.CatalogAddr}] = log.End
			}
		}
		whole, target := err == nil && r.Version > 0 && len(logs) == len(replicas), newest
		for _, each := range replicas {
			end, ok := logs[each]
			whole = whole && ok && target.Index > 0 && !end.Before(target)
			if newest.Before(end) {
				newest = end
			}
		}
		return whole
	})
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

func (c *cluster) awaitLog(node int, text string) {
	c.t.Helper()
	c.await(fmt.Sprintf("node %d to log %q", node, text), func() bool { return strings.Contains(c.log(node), text) })
}

func (c *cluster) identity(node, generation int) *trust.Identity {
	return must(trust.NewIdentity(must(c.authority.IssueNode(node, generation)), c.authority.Cert, nil))
}

func (c *cluster) restore(cluster string, backup io.Reader) error {
	info, entries, err := catalog.ReadBackup(backup)
	if err != nil {
		return err
	}
	return host.Restore(c.t.Context(), c.config(0), cluster, info, entries)
}
