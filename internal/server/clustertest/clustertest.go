// Package clustertest gives tests a real cluster: the chirpdb binary, one
// process for each node, on loopback.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"

	// Without this, go test would keep a cached pass after the server changed.
	_ "github.com/kestrel-ridge/chirpdb/internal/server/node"
)

// How the nodes are run.
const (
	Memory      = 256 << 20
	RepairAfter = 6 * time.Second
	Tick        = RepairAfter / 30
)

// The binary is kept in the repository's bin directory, so that packages which
// are tested together link it only once.
var build = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	dir := filepath.Join(root, "bin", "test", strings.NewReplacer(" ", "-", ":", "-").Replace(runtime.Version()))
	lock, err := config.Lock(dir)
	for ; errors.Is(err, errs.Conflict); lock, err = config.Lock(dir) {
		time.Sleep(50 * time.Millisecond)
	}
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := os.Setenv("XDG_STATE_HOME", filepath.Join(dir, "state")); err != nil { // so that no pipe is spooled in the user's home
		return "", err
	}
	program := filepath.Join(dir, "chirpdb")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", program, "./cmd/chirpdb")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return program, nil
})

// Binary returns the path of chirpdb, built from this source tree.
func Binary(t testing.TB) string {
	t.Helper()
	program, err := build()
	must(t, err)
	return program
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Cluster is a running local cluster.
type Cluster struct {
	*config.Cluster
	t testing.TB
}

// Start runs a new cluster, as Run does.
func Start(t testing.TB, nodes, segmentsPerNode int) *Cluster {
	t.Helper()
	dir, err := config.InitLocal(filepath.Join(t.TempDir(), "cluster"), nodes, segmentsPerNode, ReservePorts(t, nodes*config.PortsPerNode), config.Local{Memory: Memory, RepairAfter: RepairAfter, Tick: Tick})
	must(t, err)
	return Run(t, dir)
}

// ReservePorts returns the first of n free ports that no other test will take,
// even while nothing listens on them. The port before them is held as a lock.
func ReservePorts(t testing.TB, n int) int {
	t.Helper()
	// These lie between the ports that `cluster start` draws and those of outgoing connections.
	const first, block, blocks = 18000, 100, 140
	if n >= block {
		t.Fatalf("a test's cluster has fewer than %d ports", block)
	}
	for _, i := range rand.Perm(blocks) {
		var held []net.Listener
		for port := first + i*block; len(held) <= n; port++ {
			l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				break
			}
			held = append(held, l)
		}
		free := len(held) > n
		for j, l := range held {
			if free && j == 0 {
				t.Cleanup(func() { l.Close() })
			} else {
				l.Close()
			}
		}
		if free {
			return first + i*block + 1
		}
	}
	t.Fatal("there are no free ports")
	return 0
}

// Run runs a local cluster until the test ends. If the test fails, the end of
// each node's log is shown.
func Run(t testing.TB, dir *config.Cluster) *Cluster {
	t.Helper()
	c := &Cluster{dir, t}
	dir.Local.Tick = cmp.Or(dir.Local.Tick, dir.Local.RepairAfter/30) // one that an earlier release made has none

	// The nodes are stopped when this pipe closes, so also if the test's process dies.
	stopper := exec.Command("sh", "-c", `read -r _; exec "$0" cluster stop --dir "$1"`, Binary(t), c.Dir)
	stopper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := stopper.StdinPipe()
	must(t, err)
	must(t, stopper.Start())
	t.Cleanup(func() {
		if t.Failed() {
			c.showLogs()
		}
		pipe.Close()
		must(t, stopper.Wait())
		c.checkLogs()
	})
	c.Restart()
	return c
}

// checkLogs fails the test for a line that is not a JSON object, or has a key twice.
func (c *Cluster) checkLogs() {
	for _, n := range c.Nodes {
		text, _ := os.ReadFile(c.LogFile(n.ID)) // a test may have wiped the node
		for line := range bytes.Lines(text) {
			if !isRecord(line) {
				c.t.Errorf("node %d logged something other than a JSON object with distinct keys: %s", n.ID, line)
				break
			}
		}
	}
}

func isRecord(line []byte) bool {
	var fields map[string]json.RawMessage
	if json.Unmarshal(line, &fields) != nil {
		return false
	}
	decoder, keys := json.NewDecoder(bytes.NewReader(line)), 0
	for _, err := decoder.Token(); err == nil && decoder.More(); keys++ {
		if _, err = decoder.Token(); err == nil {
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	return keys == len(fields)
}

func (c *Cluster) showLogs() {
	const tail = 4 << 10
	for _, n := range c.Nodes {
		text, _ := os.ReadFile(c.LogFile(n.ID))
		c.t.Logf("node %d:\n%s", n.ID, text[max(0, len(text)-tail):])
	}
}

// Restart starts whichever nodes are down, and waits until all serve.
func (c *Cluster) Restart() {
	c.t.Helper()
	must(c.t, c.Start(context.Background(), Binary(c.t)))
}

// Client returns the administrator's client. If some nodes are named, it talks
// only to those.
func (c *Cluster) Client(only ...int) *client.Client {
	c.t.Helper()
	return c.open(c.Dir, only)
}

// User adds an ordinary user, and returns their client.
func (c *Cluster) User(name string, only ...int) *client.Client {
	c.t.Helper()
	must(c.t, c.AddUser(api.Caller{Name: name}, func(a api.Account) error { return c.Client().AddUser(c.t.Context(), a) }))
	return c.open(c.UserDir(name), only)
}

func (c *Cluster) open(dir string, only []int) *client.Client {
	c.t.Helper()
	opened, err := client.Open(dir, only...)
	must(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	return opened
}

// Signal sends a signal to a node, and to its catalog member if it has one.
func (c *Cluster) Signal(node int, signal syscall.Signal) {
	c.t.Helper()
	pid, err := c.PID(node)
	must(c.t, err)
	if pid == 0 {
		c.t.Fatalf("node %d is not running", node)
	}
	must(c.t, syscall.Kill(-pid, signal))
}

// Lose deletes some files at one moment, as the nodes see it. They could otherwise restore one copy from another that is about to go.
func (c *Cluster) Lose(paths ...string) {
	c.t.Helper()
	for _, n := range c.Members() {
		c.Signal(n.ID, syscall.SIGSTOP)
		defer c.Signal(n.ID, syscall.SIGCONT)
	}
	for _, path := range paths {
		must(c.t, os.Remove(path))
	}
}

// Kill ends a node as a crash would, and waits until it has gone.
func (c *Cluster) Kill(node int) {
	c.t.Helper()
	c.Signal(node, syscall.SIGKILL)
	must(c.t, c.Stop(context.Background(), c.Nodes[node]))
}
