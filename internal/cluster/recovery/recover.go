package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// recoverIfDue is given a poll that found no leader for this node to follow.
func (l *loop) recoverIfDue(ctx context.Context, got answers) error {
	r, t, self := l.guess(), l.Timing(), l.cfg.Self.Node
	for _, s := range got {
		if own := l.Roster(); own.rejects(s.Roster) { // an administrator must choose between them
			return twoCatalogs(own, s.Roster)
		}
	}
	var restore *Restore
	err, stuck := l.suffice(got, r), got.stuck(r, got[self].Promise, t)
	if err != nil && l.restore != nil {
		restore, err = l.restore, got.sufficeToRestore(r, *l.restore)
		stuck = !got.any(func(s Status) bool { return s.Votes && !s.overdue(t) })
	} else if err == nil && !got.any(Status.hasEntries) {
		err = l.confirmNew(ctx, got)
	}
	if err != nil || !stuck || got.any(func(s Status) bool { return s.Coordinating }) {
		l.due = time.Time{}
		return errors.Join(cmp.Or(err, got.failure()), l.inTurn(ctx, func() error { l.reload(); return nil }))
	}
	if l.due.IsZero() {
		l.due = monotonic.Now()
	}
	// The lowest node goes first. It waits one turn for any that are missing, since a rejoin would cost them more.
	lower, _ := got.split(r.All(), func(s Status) bool { return s.From.Node < self })
	_, missing := got.split(r.All(), anyStatus)
	if time.Since(l.due) < time.Duration(len(lower)+min(len(missing), 1))*t.stagger() || monotonic.Now().Before(l.resume) {
		return got.failure()
	}
	if len(missing) > 0 && l.overtaken(ctx, got, time.Duration(len(lower))*t.stagger()+rand.N(t.stagger()/2)) {
		return got.failure()
	}
	l.due = time.Time{}
	l.locked(func() { l.mu.coordinating = true })
	defer l.locked(func() { l.mu.coordinating = false })
	if err = l.recover(ctx, r, got, restore); err != nil {
		l.cfg.Log.Warn("a recovery of the catalog failed, and will be tried again", "error", err)
		l.locked(func() { l.mu.failure = err.Error() })
	}
	l.backOff() // even after a success, since its members may all fail
	return err
}

// suffice is answers.suffice, unless a backup has shown the latest log to be old. Many disks have then been put back.
func (l *loop) suffice(a answers, r Roster) error {
	if err := a.suffice(r); err != nil || !l.provedOlder(a, r) {
		return err
	}
	return errs.Unavailable.Errorf("the catalog's logs are older than the backup that `chirpdb catalog restore` was given: bring back the members' later disks, or repeat it with --accept-loss")
}

func (l *loop) provedOlder(a answers, r Roster) bool {
	latest, ok := a.latest(r)
	return ok && l.olderThan > 0 && l.olderThan <= a.reached() && *a[latest].Log == l.older
}

// overtaken waits a turn, and reports whether another node has begun a recovery since a poll. A poll that
// waits for a silent node outlasts every node's turn, and so alone would have them all begin at once.
func (l *loop) overtaken(ctx context.Context, got answers, turn time.Duration) bool {
	if !sleep.For(ctx, turn) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timing().call())
	defer cancel()
	begun := func(s Status) bool { return s.Coordinating || s.Promise != got[s.From.Node].Promise }
	return gather(slices.Collect(maps.Keys(got)), begun, func(node int) (Status, error) { return l.Call(ctx, node) }).any(begun)
}

// stuck reports whether only a recovery can give a node with some promise a leader. One crash or pause never makes it so.
func (a answers) stuck(r Roster, promise uint64, t Timing) bool {
	var newest uint64
	for _, s := range a {
		newest = max(newest, s.Incarnation)
	}
	if newest < promise {
		return true
	}
	idle := func(s Status) bool { return s.Incarnation < newest || !s.Votes }
	seats := r.founders()
	absent, _ := a.split(seats, idle)
	waiting, _ := a.split(seats, func(s Status) bool { return idle(s) || s.overdue(t) })
	steady, _ := a.split(seats, func(s Status) bool { return s.Steady && slices.Contains(waiting, s.From.Node) })
	return len(absent) >= logQuorum(len(seats)) || len(waiting) >= readQuorum(len(seats)) || len(steady) >= Majority(len(seats))
}

// recover founds a new incarnation with the nodes that have just answered.
func (l *loop) recover(ctx context.Context, r Roster, up answers, restore *Restore) error {
	var incarnation uint64
	for _, s := range up {
		incarnation = max(incarnation, s.Promise+1)
	}
	now := up.now()
	if restore != nil {
		// It must exceed even the incarnations and revisions that every disk has forgotten: hence the clocks.
		incarnation = max(incarnation, uint64(max(now.UnixMicro(), 0)), uint64(restore.Revision)+1)
		maps.DeleteFunc(up, func(node int, _ Status) bool { return restore.givesUp(node) })
	}
	promises, refused := l.gatherPromises(ctx, slices.Collect(maps.Keys(up)), incarnation)
	f := Founding{Cluster: Cluster{Incarnation: incarnation}, Roster: r, Reached: promises.reached()}
	switch err := l.suffice(promises, r); {
	case err == nil:
		founder := promises.founder(r)
		if !promises[founder].hasEntries() {
			f.Roster.Founding, f.Roster.Founded = promises[founder].ID, uint64(max(now.UnixMicro(), 0))
		} else if borrower, ok := promises.borrower(r); ok && promises[founder].Unfit {
			f.Lender, founder = &Lender{Replica{ID: promises[founder].ID}, *promises[founder].Log}, borrower
		}
		return l.found(ctx, f, founder, promises)
	case restore == nil || refused != nil && l.suffice(up, r) == nil:
		return cmp.Or(refused, err)
	}
	if err := promises.sufficeToRestore(r, *restore); err != nil {
		return cmp.Or(refused, err)
	}
	f.Restore, f.Roster = restore, Roster{Format: Format, Founding: r.Founding, Founded: r.Founded, Restored: incarnation, Withdrawn: restore.withdrawals(r.Withdrawn, now)}
	for _, node := range slices.Sorted(maps.Keys(promises))[:min(len(promises), MaxSeats)] {
		f.Roster.Seats = append(f.Roster.Seats, promises[node].From)
	}
	for _, node := range slices.Sorted(maps.Keys(restore.Removed)) {
		if _, answers := up[node]; !answers && restore.stillRemoved(node, r) {
			f.Removed = append(f.Removed, node)
		}
	}
	if founder, hasLog := promises.latest(r); hasLog && promises[founder].hasEntries() && !l.provedOlder(promises, r) {
		return l.found(ctx, f, founder, promises)
	}
	if restore.Revision == 0 {
		return errs.Unavailable.Errorf("no log of the catalog survives: give `chirpdb catalog restore` a backup")
	}
	f.FromBackup, f.Reached = true, 0
	return l.found(ctx, f, l.cfg.Self.Node, promises)
}

// found has one node found an incarnation, and the others that promised it start their members.
func (l *loop) found(ctx context.Context, f Founding, founder int, promises answers) error {
	seats := f.Roster.founders()
	if !holds(seats, founder) {
		// With two more voters, of which one never runs, every majority still includes a majority of the seats.
		seats = append(slices.Clip(seats), Seat{Node: founder})
		f.Replicas = append(f.Replicas, Replica{ID: newID(founder)})
	}
	for _, node := range nodesOf(seats) {
		replica := Replica{ID: newID(node)}
		if p, ok := promises[node]; ok {
			replica = Replica{ID: p.ID, Addr: p.From.CatalogAddr}
		}
		f.Replicas = append(f.Replicas, replica)
	}
	f.ID = promises[founder].ID
	founding, done := l.forFounder.limit(ctx, l.Timing().founding())
	result, err := l.cfg.Network.Found(founding, founder, f)
	done()
	if latest, ok := promises.latest(f.Roster); ok && errors.Is(err, errs.NotFound) {
		l.older, l.olderThan = *promises[latest].Log, f.Reached
	}
	if err != nil {
		l.cfg.Log.Warn("the chosen node could not found the catalog", "incarnation", f.Incarnation, "founder", founder, "error", err)
		return fmt.Errorf("node %d could not found the catalog: %w", founder, err)
	}
	if !result.sameQuorums(f.Roster) {
		l.locked(func() { l.mu.found, l.mu.foundAt = result, monotonic.Now() })
		return errs.Unavailable.Errorf("the latest log has another roster, of nodes %v", result.Nodes())
	}
	ctx, cancel := context.WithTimeout(ctx, l.Timing().Hung())
	defer cancel()
	var starting sync.WaitGroup
	for _, node := range nodesOf(seats) {
		if _, ok := promises[node]; ok && node != founder {
			starting.Go(func() { _ = l.cfg.Network.Start(ctx, node, f.Cluster) }) // one that misses this rejoins
		}
	}
	starting.Wait()
	l.cfg.Log.Info("the catalog has a new incarnation", "incarnation", f.Incarnation, "founder", founder,
		"nodes", slices.Sorted(maps.Keys(promises)), "with_loss", f.Restore != nil, "from_backup", f.FromBackup)
	return nil
}
