package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

const (
	// rosterTick is how often the supervisor looks at the roster in memory.
	rosterTick = 200 * time.Millisecond
	// longestRest bounds the pause between starts of a member that keeps failing.
	longestRest = 5 * time.Second
)

// errUnfit is the end of a member whose data cannot be used again.
var errUnfit = errors.New("its data cannot be used")

// supervise runs this node's member for as long as it should have one.
func (h *Host) supervise(ctx context.Context) {
	for rest := retryAfter; ctx.Err() == nil; {
		began := time.Now()
		err := h.runOnce(ctx)
		if errors.Is(err, errUnfit) && ctx.Err() == nil {
			slog.Warn("the catalog member on this node is starting afresh", "cause", err)
			err = h.rejoin(ctx)
		}
		if err == nil || time.Since(began) > longestRest {
			rest = retryAfter
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("the catalog member on this node is not running", "error", err)
			sleep.For(ctx, rest)
			rest = min(2*rest, longestRest)
		}
	}
}

func (c Config) spec(r Roster) etcd.Spec {
	addr := c.Nodes[c.Node].CatalogAddr
	return etcd.Spec{
		Credentials: c.credentials(), Dir: memberDir(c.Dir, r.Incarnation), Incarnation: r.Incarnation,
		Listen: c.Listen, Addr: addr, Peers: []string{addr}, Withdrawn: r.Withdrawn, Nodes: len(c.Nodes),
	}
}

// runOnce runs the member on what its directory holds, until it ends.
func (h *Host) runOnce(ctx context.Context) error {
	r := h.Roster()
	spec := h.cfg.spec(r)
	log, err := etcd.ReadLog(spec.Dir, r.Incarnation)
	switch {
	case errors.Is(err, fs.ErrNotExist) && !r.memberAt(spec.Addr):
		sleep.For(ctx, rosterTick)
		return nil
	case errors.Is(err, fs.ErrNotExist) && h.isFounder(r):
		spec.Found, spec.Peers = true, nil
		for _, m := range r.members() {
			spec.Peers = append(spec.Peers, m.Addr)
		}
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: it has no log", errUnfit)
	case err != nil:
		return fmt.Errorf("%w: %w", errUnfit, err)
	}

	era, floor, err := h.beginEra(ctx, log.End)
	if err != nil || r.Incarnation != h.Roster().Incarnation {
		return err
	}
	spec.Era, spec.Floor = era.Term, floor
	spec.Withdrawn, spec.Behind = h.Roster().Withdrawn, log.End.Before(spec.Floor)
	if spec.Behind {
		slog.Info("the catalog member on this node is catching up", "has", log.End, "acknowledged", spec.Floor)
	}
	return h.run(ctx, spec)
}

func (h *Host) isFounder(r Roster) bool {
	_, err := os.Stat(filepath.Join(h.cfg.Dir, founderFile))
	return err == nil && r.Incarnation == 0 && r.Version <= 1
}

// awaitJury asks the newest witnesses known until enough answer.
func (h *Host) awaitJury(ctx context.Context) (greeting, error) {
	for warned := time.Now(); ; {
		r := h.Roster()
		known, err := h.askJury(ctx, r)
		if err == nil && !r.before(h.Roster()) {
			return known, nil
		}
		if err != nil && time.Since(warned) > longestRest {
			slog.Warn("waiting to start the catalog member on this node", "error", err)
			warned = time.Now()
		}
		if !sleep.For(ctx, retryAfter) {
			return known, ctx.Err()
		}
	}
}

// rejoin makes the member a new replica. Its data goes only after a majority of the
// others have agreed to remove the old one, which proves that they hold every commit.
func (h *Host) rejoin(ctx context.Context) error {
	if _, err := h.fetchRoster(ctx); err != nil {
		return err
	}
	r := h.Roster()
	spec := h.cfg.spec(r)
	replicas, err := h.catalog.Replicas(ctx)
	if err != nil {
		return err
	}
	for _, old := range replicas {
		if old.Addr == spec.Addr {
			if err := h.catalog.RemoveReplica(ctx, old.ID); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(h.forgetFounding(), os.RemoveAll(spec.Dir)); err != nil || !r.memberAt(spec.Addr) {
		return err
	}
	if err := h.catalog.AddLearner(ctx, spec.Addr); err != nil {
		return err
	}
	if replicas, err = h.catalog.Replicas(ctx); err != nil {
		return err
	}
	spec.Peers = nil
	for _, peer := range replicas {
		spec.Peers = append(spec.Peers, peer.Addr)
	}
	if !slices.ContainsFunc(replicas, func(p catalog.Replica) bool { return p.Addr == spec.Addr && p.Learner }) {
		return errs.Conflict.Errorf("the catalog's replicas changed while this one was joining")
	}
	return h.run(ctx, spec)
}

func (h *Host) forgetFounding() error { return os.RemoveAll(filepath.Join(h.cfg.Dir, founderFile)) }

// run returns when the member's process has ended.
func (h *Host) run(ctx context.Context, spec etcd.Spec) error {
	running, end := context.WithCancelCause(ctx)
	defer end(nil)
	audit := &audit{Host: h, dir: spec.Dir, running: running, condemn: end, started: make(chan struct{})}
	process, err := etcd.Start(spec, audit)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { h.followEras(running, process, catalog.Mark{Incarnation: spec.Incarnation, Term: spec.Era}) })
	tasks.Go(func() {
		settling, settled := context.WithCancel(running)
		defer settled()
		if spec.Behind {
			tasks.Go(func() { h.introduce(settling, process, spec.Floor, audit) })
		}
		if err := h.settle(settling, spec); err != nil {
			end(err)
		}
	})
	for running.Err() == nil && h.Roster().Incarnation == spec.Incarnation {
		process.Withdraw(h.Roster().Withdrawn)
		select {
		case <-process.Done():
			end(errors.New("its process ended"))
		case <-running.Done():
		case <-time.After(rosterTick):
		}
	}
	err = context.Cause(running)
	end(nil)
	tasks.Wait()
	if process.Stop() {
		return fmt.Errorf("%w: its process failed", errUnfit)
	}
	return err
}

// settle sees that a member that has just started is one of Raft's voters, promoting it
// if it is a learner. It returns once the member has caught up.
func (h *Host) settle(ctx context.Context, spec etcd.Spec) error {
	var goal catalog.Mark
	for rest := retryAfter; sleep.For(ctx, rest); rest = min(2*rest, time.Second) {
		log, err := etcd.ReadLog(spec.Dir, spec.Incarnation)
		if err != nil || log.End.Index == 0 {
			continue
		}
		if err := h.forgetFounding(); err != nil {
			return err
		}
		replicas, err := h.catalog.Replicas(ctx)
		if err != nil {
			continue
		}
		switch i := slices.IndexFunc(replicas, func(r catalog.Replica) bool { return r.ID == log.ID }); {
		case i < 0:
			return fmt.Errorf("%w: it has been removed from Raft", errUnfit)
		case replicas[i].Learner:
			// etcd would promote it with nine tenths of the log.
			if goal.Index == 0 {
				goal, _ = h.catalog.Mark(ctx) // asked for again if it failed
			}
			if goal.Index > 0 && !log.End.Before(goal) && h.catalog.Promote(ctx, log.ID) == nil {
				slog.Info("the catalog member on this node has caught up, and votes again")
				return nil
			}
		case !log.End.Before(spec.Floor):
			return nil
		}
	}
	return nil
}

// introduce tells a confined member of each peer whose log reaches the floor.
func (h *Host) introduce(ctx context.Context, process *etcd.Process, floor catalog.Mark, audit *audit) {
	var asking sync.WaitGroup
	for _, node := range h.Roster().Nodes() {
		if node == h.cfg.Node {
			continue
		}
		asking.Go(func() {
			for rest := retryAfter; ctx.Err() == nil; rest = min(2*rest, time.Second) {
				var log etcd.Log
				if h.peers.Call(ctx, node, logPath, floor.Incarnation, &log) == nil && !log.End.Before(floor) && audit.allows(ctx, node) {
					process.Trust(log.ID)
					return
				}
				sleep.For(ctx, rest)
			}
		})
	}
	asking.Wait()
}

func (h *Host) serveLog(_ context.Context, incarnation uint64) (etcd.Log, error) {
	return etcd.ReadLog(memberDir(h.cfg.Dir, incarnation), incarnation)
}
