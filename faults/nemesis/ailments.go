//go:build linux

package nemesis

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/disk"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// ailments leave a node working, but badly. Each lasts until the cluster has had time to name the node, and work has gone on beside it.
var ailments = map[string]func(*nemesis) error{
	"slow-link": func(n *nemesis) error {
		n.rig.Throttle(rig.Between([]int{n.victim}, n.rig.All(n.victim)), 200e3)
		defer n.rig.Cut(nil)
		n.work.RequireVerdict(n.victim)
		n.endure()
		return nil
	},
	"slow-disk": func(n *nemesis) error {
		d := pick(n, n.rig.Disks(n.victim)...)
		err := d.Afflict(disk.Slow)
		n.work.RequireVerdict(n.victim)
		n.endure()
		return errors.Join(err, d.Cure(disk.Slow))
	},
	"stutter": func(n *nemesis) error {
		signal := func(s syscall.Signal) func() { return func() { n.rig.Signal(s, n.victim) } }
		return n.alternate(signal(syscall.SIGSTOP), time.Second, signal(syscall.SIGCONT), time.Second/10)
	},
	"flap": func(n *nemesis) error {
		cut := func() { n.rig.Cut(rig.Between([]int{n.victim}, n.rig.All(n.victim))) }
		return n.alternate(cut, 4*time.Second, func() { n.rig.Cut(nil) }, 2*time.Second)
	},
	"hung-disk": func(n *nemesis) error { return n.afflict(disk.Hung) },
	"blink":     (*nemesis).blink,
}

// blink silences one node after another, for long enough that calls are hedged, but not for a verdict.
// So each call that lost its race goes on beside the winner, or just after it.
func (n *nemesis) blink() error {
	for until := n.log.Now() + 4*n.Hold; n.log.Now() < until && n.ctx.Err() == nil; {
		node, length := pick(n, n.rig.All()...), time.Duration(150+n.IntN(900))*time.Millisecond
		hold := func() { sleep.For(n.ctx, length) }
		cut := func(flows func(rig.Flow) bool) { n.rig.Cut(flows); hold(); n.rig.Cut(nil) }
		switch n.IntN(6) {
		case 0:
			cut(rig.Between([]int{node}, n.rig.All(node)))
		case 1:
			cut(func(f rig.Flow) bool { return f.From == node })
		case 2:
			cut(func(f rig.Flow) bool { return f.To == node })
		case 3:
			d := pick(n, n.rig.Disks(node)...)
			err := d.Afflict(disk.Hung)
			hold()
			if err := errors.Join(err, d.Cure(disk.Hung)); err != nil {
				return err
			}
		default: // only a pause also silences it to clients
			n.rig.Signal(syscall.SIGSTOP, node)
			hold()
			n.rig.Signal(syscall.SIGCONT, node)
		}
		sleep.For(n.ctx, time.Duration(n.IntN(300))*time.Millisecond)
	}
	n.endure()
	return nil
}

func (n *nemesis) endureAilment() {
	if n.work.AwaitVerdict(n.victim) {
		n.note += "; the cluster named it"
	}
	n.endure()
}

// alternate does and undoes something in turn, for as long as an ailment lasts.
func (n *nemesis) alternate(do func(), done time.Duration, undo func(), undone time.Duration) error {
	ctx, stop := context.WithCancel(n.ctx)
	var turns sync.WaitGroup
	turns.Go(func() {
		for ctx.Err() == nil {
			do()
			sleep.For(ctx, done)
			undo()
			sleep.For(ctx, undone)
		}
	})
	n.endureAilment()
	stop()
	turns.Wait()
	return nil
}
