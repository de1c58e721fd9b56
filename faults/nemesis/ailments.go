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
