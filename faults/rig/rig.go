//go:build linux

// Package rig runs a cluster of real processes on loopback, and can break their
// processes, disks and links. It needs no privileges.
package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// Config describes a rig.
type Config struct {
	Dir     string
	Program string // from Build
	Nodes   int
	// Args are added to each node's command.
	Args []string
	// Direct leaves out the proxies, for timing. Links then cannot be cut.
	Direct bool
	// Died is told of a node that ended without being killed.
	Died func(node int, how error)
}

const (
	maxNodes        = 1024 // including those removed
	segmentsPerNode = 2
	firstPort       = 17400
	pollPeriod      = 10 * time.Millisecond
)

// Rig is a running cluster. Only one goroutine may break or mend it.
type Rig struct {
	*config.Cluster
	*Network
	config    Config
	subnet    string
	addresses int // how many have been given out
	images    int
	// KilledTogether counts the times that several nodes were killed at once.
	KilledTogether atomic.Int64
	listen         [maxNodes]config.Address
	processes      [maxNodes]atomic.Pointer[process]
	sockets        struct {
		sync.Mutex
		owners map[string]int
		asOf   time.Time // when the look that found them began
	}
}

type process struct {
	pid    int // also that of its group, which has its catalog member
	doomed atomic.Bool
	gone   chan struct{}
}

// Start makes a cluster, and returns when all its nodes serve.
func Start(ctx context.Context, cfg Config) (_ *Rig, err error) {
	r := &Rig{config: cfg}
	r.Network = newNetwork(r.nodeOf)
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	// Each rig has loopback addresses of its own, so that many can run at once.
	r.subnet = fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	hosts := make([]string, cfg.Nodes)
	for node := range hosts {
		if hosts[node], err = r.newAddress(node); err != nil {
			return nil, err
		}
	}
	if r.Cluster, err = config.Init(filepath.Join(cfg.Dir, "cluster"), hosts, segmentsPerNode, nil); err != nil {
		return nil, err
	}
	if err := r.Boot(r.All()...); err != nil {
		return nil, err
	}
	if err := r.CreateCatalog(ctx); err != nil {
		return r, err
	}
	return r, r.AwaitServing(ctx)
}

// All returns the nodes' numbers, but for some.
func (r *Rig) All(except ...int) (nodes []int) {
	for _, n := range r.Members() {
		if !slices.Contains(except, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// AwaitServing returns when every node serves and sees all the others.
func (r *Rig) AwaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		nodes, err := r.Status(ctx)
		if err != nil {
			return fmt.Errorf("waiting for the nodes in %s to serve: %w", r.Dir, err)
		}
		if !slices.ContainsFunc(nodes, func(s config.Status) bool { return !s.Up || s.Sees < len(nodes) }) {
			return nil
		}
		sleep.For(ctx, 5*pollPeriod)
	}
}

// Boot starts nodes that are down, without waiting for them.
func (r *Rig) Boot(nodes ...int) error {
	for _, node := range nodes {
		disks, err := r.diskFlags(node)
		if err != nil {
			return err
		}
		log, err := os.OpenFile(r.LogFile(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		cmd := exec.Command(r.config.Program, "node", "--dir", r.NodeDir(node), "--listen", string(r.listen[node]))
		cmd.Args = slices.Concat(cmd.Args, disks, r.config.Args)
		cmd.Stdout, cmd.Stderr = log, log
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
		if err := errors.Join(cmd.Start(), log.Close()); err != nil {
			return err
		}
		p := &process{pid: cmd.Process.Pid, gone: make(chan struct{})}
		r.processes[node].Store(p)
		go func() {
			defer close(p.gone)
			if err := cmd.Wait(); !p.doomed.Load() {
				r.processes[node].Store(nil)
				r.config.Died(node, err)
			}
		}()
	}
	return nil
}

// Signal signals some nodes that are running, and their catalog members.
func (r *Rig) Signal(signal syscall.Signal, nodes ...int) {
	for _, node := range nodes {
		if p := r.processes[node].Load(); p != nil {
			_ = syscall.Kill(-p.pid, signal) // it fails only if the node has just died, which is reported
		}
	}
}

// SignalMember signals a node's catalog member alone, if it has one.
func (r *Rig) SignalMember(signal syscall.Signal, node int) {
	if p := r.processes[node].Load(); p != nil {
		for _, pid := range children(p.pid) {
			_ = syscall.Kill(pid, signal) // it may have ended
		}
	}
}

// Kill ends some nodes at once, as a crash would, and waits until they have gone.
func (r *Rig) Kill(nodes ...int) {
	r.Signal(syscall.SIGSTOP, nodes...) // so that none outlives another
	if len(nodes) > 1 {
		r.KilledTogether.Add(1)
	}
	var dying sync.WaitGroup
	for _, node := range nodes {
		p := r.processes[node].Swap(nil)
		if p == nil {
			continue
		}
		p.doomed.Store(true)
		members := children(p.pid)
		_ = syscall.Kill(-p.pid, syscall.SIGKILL) // as in Signal
		dying.Go(func() {
			for <-p.gone; slices.ContainsFunc(members, running); {
				time.Sleep(pollPeriod)
			}
		})
	}
	dying.Wait()
}

// Close kills the cluster, and leaves its files.
func (r *Rig) Close() {
	for node := range r.processes {
		r.Kill(node)
	}
	r.close()
}

func children(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid)) // the pattern is sound
	for _, list := range lists {
		text, _ := os.ReadFile(list) // the thread may have ended
		var child int
		if _, err := fmt.Sscan(string(text), &child); err == nil {
			pids = append(pids, child)
		}
	}
	return pids
}

// running reports whether a process still has a thread that could write.
func running(pid int) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := p.Stat()
	return err == nil && (stat.State != "Z" || stat.NumThreads > 1)
}

// nodeOf returns the node that has a socket open, or outsider. One look at the
// processes serves all who were waiting for it. With a look each, links that are
// not cut would stall too, and their nodes would dial ever more connections.
func (r *Rig) nodeOf(socket uint32) int {
	asked := time.Now()
	r.sockets.Lock()
	defer r.sockets.Unlock()
	link := fmt.Sprintf("socket:[%d]", socket)
	if _, known := r.sockets.owners[link]; !known && socket != 0 && !r.sockets.asOf.After(asked) {
		r.sockets.owners, r.sockets.asOf = map[string]int{}, time.Now()
		for node := range r.processes {
			if p := r.processes[node].Load(); p != nil {
				r.noteSockets(node, append(children(p.pid), p.pid)...)
			}
		}
	}
	if node, known := r.sockets.owners[link]; known {
		return node
	}
	return outsider
}

func (r *Rig) noteSockets(owner int, pids ...int) {
	for _, pid := range pids {
		if proc, err := procfs.NewProc(pid); err == nil {
			links, _ := proc.FileDescriptorTargets() // it may have ended
			for _, link := range links {
				r.sockets.owners[link] = owner
			}
		}
	}
}
