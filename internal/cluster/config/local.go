package config

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	loopback = "127.0.0.1"

	// Free ports are drawn from below the range of outgoing connections, one of
	// which could otherwise take a port while its node restarts.
	firstFreePort, lastFreePort = 2048, 16383

	startLimit = 3 * time.Minute  // besides the time that the catalog takes to load
	stopLimit  = 15 * time.Second // before a node is killed
	pollPeriod = 25 * time.Millisecond
)

// Local says how the nodes of a cluster on this machine are run.
type Local struct {
	// Memory is each node's budget for jobs in bytes, or 0 for an equal share.
	Memory int64 `json:"memory,omitempty"`
	// Pin gives each node its own share of the cores that Start may use.
	Pin bool `json:"pin,omitempty"`
	// RepairAfter is how long a node may be down before its copies are rebuilt,
	// or 0 for the default.
	RepairAfter time.Duration `json:"repair_after_ns,omitempty"`
	// Tick is the pace of work in the background, or 0 for the default. Tests shorten it.
	Tick time.Duration `json:"tick_ns,omitempty"`
}

// InitLocal makes the directory of a cluster on loopback. Its ports follow on
// from firstPort, or are free ones if that is 0.
func InitLocal(dir string, nodes, segmentsPerNode, firstPort int, local Local) (*Cluster, error) {
	if nodes < MinNodes || nodes > MaxNodes {
		return nil, errs.Invalid.Errorf("a cluster has %d to %d nodes, so that its catalog outlives any one; not %d", MinNodes, MaxNodes, nodes)
	}
	var hosts []string
	var chooser Cluster
	if firstPort == 0 {
		var err error
		if hosts, err = chooser.freeLoopback(nodes); err != nil {
			return nil, err
		}
	}
	for i := len(hosts); i < nodes; i++ {
		hosts = append(hosts, string(join(loopback, firstPort+i*PortsPerNode)))
	}
	c, err := Init(dir, hosts, segmentsPerNode, &local)
	if err == nil {
		c.claims = chooser.claims
	}
	return c, err
}

// freeLoopback finds addresses for n more nodes, and claims them for as long as c is in use.
// It starts at random, so that it seldom takes the ports of a cluster that is stopped.
func (c *Cluster) freeLoopback(n int) ([]string, error) {
	const slots = (lastFreePort - firstFreePort) / PortsPerNode
	var found []string
	for i, start := 0, rand.IntN(slots); i < slots && len(found) < n; i++ {
		address := join(loopback, firstFreePort+(start+i)%slots*PortsPerNode)
		if c.clash(-1, address) == nil && c.claim(address) {
			found = append(found, string(address))
		}
	}
	if len(found) < n {
		return nil, errs.Overloaded.Errorf("there are free ports for only %d of %d nodes: choose others with --port", len(found), n)
	}
	return found, nil
}

// claim reports whether a node's ports are free, and keeps other clusters from choosing them before the node listens.
// The lock is the UDP port of the same number, which is not in the node's way, and goes with its process.
func (c *Cluster) claim(address Address) bool {
	lock, err := net.ListenPacket("udp", string(address))
	if err != nil {
		return false
	}
	if !free(string(address)) || !free(address.Catalog()) || !free(address.SQL()) {
		_ = lock.Close()
		return false
	}
	c.claims = append(c.claims, lock)
	return true
}

func free(address string) bool {
	l, err := net.Listen("tcp", address)
	return err == nil && l.Close() == nil
}

// LogFile returns where a node that Start ran has its log.
func (c *Cluster) LogFile(node int) string { return filepath.Join(c.NodeDir(node), "node.log") }

// PID returns the process that runs a node on this machine, or 0 if none does.
func (c *Cluster) PID(node int) (int, error) { return holder(c.NodeDir(node)) }

func (c *Cluster) mustBeLocal() error {
	if c.Local == nil {
		return errs.Invalid.Errorf("%s was made for separate machines: start and stop `chirpdb node` on each of them", c.Dir)
	}
	return nil
}

// Start runs program as each of some nodes that has no process, or as each of
// all if none is named. It returns once they serve and see each other. The
// processes outlive the caller.
func (c *Cluster) Start(ctx context.Context, program string, waiting ...Node) error {
	if err := c.mustBeLocal(); err != nil {
		return err
	}
	probe, err := c.newProbe()
	if err != nil {
		return err
	}
	defer probe.Close()

	if len(waiting) == 0 {
		waiting = c.Members()
	}
	if err := c.checkAddressesFree(ctx, probe, waiting); err != nil {
		return err
	}
	total := len(waiting)
	started := map[int]bool{}
	exits := make(chan error, total)
	for wait := (startWait{polled: monotonic.Now()}); ; {
		// This is asked each time round, since a process that was just killed
		// holds its directory for a moment longer.
		for _, n := range waiting {
			if pid, err := c.PID(n.ID); err != nil {
				return err
			} else if pid == 0 && !started[n.ID] {
				started[n.ID] = true
				if err := c.spawn(program, n.ID, exits); err != nil {
					return err
				}
			}
		}
		var still []Node
		asking, cancel := context.WithTimeout(ctx, startLimit)
		if _, founded := c.origin(); !founded { // these nodes' marks are no copies
			_ = probe.Call(asking, waiting[0].ID, CreatePath, Create{IfAllAnswer: true}, nil) // it may be down, or have a catalog
		}
		statuses := c.ask(asking, probe, waiting)
		cancel()
		for i, s := range statuses {
			if !s.Up || s.Sees < total {
				still = append(still, waiting[i])
			}
		}
		if waiting = still; len(waiting) == 0 {
			return nil
		}
		select {
		case err := <-exits:
			return err
		case <-ctx.Done():
		case <-time.After(pollPeriod + time.Duration(total)*time.Millisecond):
		}
		if ctx.Err() != nil || wait.isOver(monotonic.Now(), statuses) {
			return errs.Unavailable.Errorf("gave up waiting for %d of %d nodes to serve: see `chirpdb cluster status`, and %s",
				len(waiting), total, c.LogFile(waiting[0].ID))
		}
	}
}

// checkAddressesFree refuses if a node that has no process answers all the same. A copy of a cluster has the original's
// addresses and certificates, so the original would pass for it, and take the commands that were meant for the copy.
func (c *Cluster) checkAddressesFree(ctx context.Context, probe *rpc.Peers, nodes []Node) error {
	var stopped []Node
	for _, n := range nodes {
		if pid, err := c.PID(n.ID); err != nil {
			return err
		} else if pid == 0 {
			stopped = append(stopped, n)
		}
	}
	for _, s := range c.ask(ctx, probe, stopped) {
		if pid, err := c.PID(s.Node); err != nil {
			return err
		} else if s.Up && pid == 0 { // or another command has just started it
			return errs.Conflict.Errorf("node %d already serves at %s, but not from %s: if that is a copy, stop the original first, or commands for the copy would reach it",
				s.Node, s.Address, c.Dir)
		}
	}
	return nil
}

// startWait counts the time in which no node was loading the catalog, since a large one may take any time.
type startWait struct {
	polled time.Time
	idle   time.Duration
}

// isOver takes in a poll, and reports whether the limit has passed.
func (w *startWait) isOver(now time.Time, statuses []Status) bool {
	if !slices.ContainsFunc(statuses, func(s Status) bool { return s.LoadingCatalog }) {
		w.idle += now.Sub(w.polled)
	}
	w.polled = now
	return w.idle > startLimit
}

// RemakeIfDeleted writes the settings and credential of a local cluster's node again, if they have gone.
func (c *Cluster) RemakeIfDeleted(node int) error {
	if _, err := OpenNode(c.NodeDir(node)); !errors.Is(err, errs.NotFound) {
		return nil
	}
	if last := c.Nodes[node].lastIssued(); last > 0 || c.Nodes[node].GivenUp { // the catalog takes only one certificate of each later generation
		return c.remake(node, last+1)
	}
	if err := c.writeNode(node, false); err != nil {
		return err
	}
	return c.tellUsers()
}

// spawn starts a node, and sends an error to exits if it ever ends.
func (c *Cluster) spawn(program string, node int, exits chan<- error) error {
	dir := c.NodeDir(node)
	if err := c.RemakeIfDeleted(node); err != nil {
		return err
	}
	logPath := c.LogFile(node)
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(program, "node", "--dir", dir)
	if c.Local.Memory != 0 {
		cmd.Args = append(cmd.Args, "--memory", strconv.FormatInt(c.Local.Memory, 10))
	}
	if c.Local.RepairAfter != 0 {
		cmd.Args = append(cmd.Args, "--repair-after", c.Local.RepairAfter.String())
	}
	if c.Local.Tick != 0 {
		cmd.Args = append(cmd.Args, "--tick", c.Local.Tick.String())
	}
	cmd.Stdout, cmd.Stderr, cmd.Dir = log, log, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.Local.Pin {
		err = startPinned(cmd, node, len(c.Nodes))
	} else {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	go func() {
		_ = cmd.Wait() // its state is reported below
		text, _ := os.ReadFile(logPath)
		text = bytes.TrimSpace(text)
		last := struct{ Msg string }{string(text[bytes.LastIndexByte(text, '\n')+1:])}
		_ = json.Unmarshal([]byte(last.Msg), &last) // or else it stopped before its log began
		exits <- errs.Unavailable.Errorf("node %d stopped (%s), saying: %s\nIts log is %s. Any other nodes still run: `chirpdb cluster stop` ends them",
			node, cmd.ProcessState, last.Msg, logPath)
	}()
	return nil
}

// Stop ends the processes of some nodes, and returns once they have gone.
func (c *Cluster) Stop(ctx context.Context, nodes ...Node) error {
	if err := c.mustBeLocal(); err != nil {
		return err
	}
	signals := []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT} // a paused node must wake to stop
	for began := monotonic.Now(); ; signals = nil {
		if time.Since(began) > stopLimit {
			signals = []syscall.Signal{syscall.SIGKILL}
		}
		running := 0
		for _, n := range nodes {
			pid, err := c.PID(n.ID)
			if err != nil {
				return err
			} else if pid == 0 {
				continue
			}
			running++
			for _, signal := range signals {
				if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
					return fmt.Errorf("stopping node %d, process %d: %w", n.ID, pid, err)
				}
			}
		}
		if running == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		time.Sleep(pollPeriod)
	}
}
