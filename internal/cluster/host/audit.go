package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

var errUndone = fmt.Errorf("%w: it has applied entries that were never witnessed, and that the others have gone on without", errUnfit)

// An audit finds out whether what a member has applied is still in the log. Entries that no
// witness heard of can be undone by another member's old disk. Raft has no rule for that: this
// member would keep their effects, and acknowledge entries that it lacks, at which its leader panics.
type audit struct {
	*Host
	dir string
	// running ends with the member, and condemn ends it.
	running context.Context
	condemn context.CancelCauseFunc

	// atStart is what the member had applied when it started. It is set once started is closed.
	atStart catalog.Mark
	started chan struct{}
	passed  bool // its own log has gone on from atStart
}

// Applied has the members' logs consulted until one of them can tell.
func (a *audit) Applied(m catalog.Mark) {
	select {
	case <-a.started:
	default:
		a.atStart = m
		close(a.started)
	}
	go func() {
		decided := func(got []etcd.Fate) bool { return slices.Max(got) > etcd.Unknown }
		for rest := retryAfter; sleep.For(a.running, rest); rest = min(2*rest, time.Second) {
			if _, err := poll(a.running, a.Host, a.Roster().Nodes(), func(ctx context.Context, node int) (etcd.Fate, error) {
				return a.ask(ctx, node, m)
			}, decided); err == nil {
				return
			}
		}
	}()
}

// ask consults one node's log, and ends the member if that has gone on without m.
func (a *audit) ask(ctx context.Context, node int, m catalog.Mark) (fate etcd.Fate, err error) {
	if err = a.peers.Call(ctx, node, fatePath, m, &fate); fate == etcd.Undone {
		a.condemn(errUndone)
	}
	return fate, err
}

// allows reports whether the member may be let talk to a node.
func (a *audit) allows(ctx context.Context, node int) bool {
	select {
	case <-a.started:
	case <-ctx.Done():
		return false
	}
	fate, err := a.ask(ctx, node, a.atStart)
	return err == nil && fate != etcd.Undone
}

// Witness lets the member answer nothing until its own log shows that it started from sound data.
// Its database may have been ahead of what the log knew to be committed, and then Raft notices nothing.
func (a *audit) Witness(m catalog.Mark) error {
	if !a.passed {
		switch etcd.FateOf(a.dir, a.atStart) {
		case etcd.Unknown:
			return errors.New("it is catching up")
		case etcd.Undone:
			a.condemn(errUndone)
			return errUndone
		case etcd.Kept:
			a.passed = true
		}
	}
	return a.witness(a.running, m)
}

func (h *Host) serveFate(_ context.Context, m catalog.Mark) (etcd.Fate, error) {
	return etcd.FateOf(memberDir(h.cfg.Dir, m.Incarnation), m), nil
}
