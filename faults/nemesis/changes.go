//go:build linux

package nemesis

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// changes are the faults that alter who the nodes are, or which of them keep the catalog.
// Each leaves as many nodes as it found.
var changes = map[string]func(*nemesis) error{
	"drain":   (*nemesis).drain,
	"remove":  (*nemesis).remove,
	"replace": (*nemesis).replace,

	"restore":      (*nemesis).restore,
	"cold-start":   (*nemesis).coldStart,
	"crash-rejoin": (*nemesis).crashRejoin,
	"member-disk":  (*nemesis).memberDisk,
	"old-disk":     (*nemesis).oldDisk,
}

// fewestNodes is the smallest cluster.
const fewestNodes = 3

// image is a copy of a node's disks.
type image struct {
	node     int
	age      string
	rollBack func() error
}

// keepImage saves a node's disks as they are now, for oldDisk.
func (n *nemesis) keepImage(age string) error {
	if !slices.Contains(n.Faults, "old-disk") {
		return nil
	}
	node := pick(n, n.rig.All()...)
	rollBack, err := n.rig.Snapshot(node)
	n.images = append(n.images, image{node, age, rollBack})
	return err
}

// oldDisk returns each saved image in turn, oldest first. Half the time the power has
// failed, and the node starts alone, so that it could take its old cluster for the whole.
func (n *nemesis) oldDisk() error {
	if err := n.keepImage("just now"); err != nil {
		return err
	}
	images := n.images
	n.images = nil
	for _, old := range images {
		if !n.awaitHealth() {
			break
		}
		n.fresh()
		n.note += fmt.Sprintf("; node %d has its disks from %s", old.node, old.age)
		down := []int{old.node}
		if n.IntN(2) == 0 {
			down, n.note = n.rig.All(), n.note+", and starts first"
		}
		err := errors.Join(n.rig.CutPower(n.Rand, down...), old.rollBack(), n.rig.Boot(old.node))
		n.linger()
		if err := errors.Join(err, n.rig.Boot(without(down, old.node)...)); err != nil {
			return err
		}
	}
	return nil
}

// forgetImages drops those of a machine that is leaving for good.
func (n *nemesis) forgetImages(node int) {
	n.images = slices.DeleteFunc(n.images, func(old image) bool { return old.node == node })
}

func (n *nemesis) add() error {
	if err := n.keepImage(fmt.Sprint("when there were ", len(n.rig.All()), " nodes")); err != nil {
		return err
	}
	if err := n.rig.Add(n.ctx); err != nil {
		return err
	}
	n.endure()
	n.awaitHealth()
	return n.work.UseNodes(n.rig.Members())
}

// spare stops the clients from asking for the victim's segments, which a drain refuses.
func (n *nemesis) spare() error {
	err := n.work.UseNodes(slices.DeleteFunc(n.rig.Members(), func(m config.Node) bool { return m.ID == n.victim }))
	n.fresh()
	return err
}

func (n *nemesis) drain() error {
	if len(n.rig.All()) == fewestNodes {
		return n.remove()
	}
	drain := []string{"cluster", "drain", fmt.Sprint(n.victim), "--dir", n.rig.Dir}
	if err := errors.Join(n.spare(), n.rig.Command(n.ctx, drain...)); err != nil {
		return err
	}
	n.endure()
	err := n.rig.Command(n.ctx, append(drain, "--cancel")...)
	n.endure() // so that every node has heard
	return errors.Join(err, n.work.UseNodes(n.rig.Members()))
}

// remove retires the victim and then adds a node, or the other way round in the smallest cluster.
func (n *nemesis) remove() error {
	steps := []func() error{func() error {
		n.forgetImages(n.victim)
		return errors.Join(n.spare(), n.rig.Remove(n.ctx, n.victim))
	}, n.add}
	if len(n.rig.All()) == fewestNodes {
		slices.Reverse(steps)
	}
	if err := steps[0](); err != nil {
		return err
	}
	return steps[1]()
}

func (n *nemesis) replace() error {
	n.fresh()
	n.forgetImages(n.victim)
	if err := n.rig.Wipe(n.victim); err != nil {
		return err
	}
	n.endure()
	n.work.AwaitDown(n.victim)
	return n.rig.Replace(n.ctx, n.victim)
}

// restore takes an administrator's steps after a disaster, though enough logs survive.
// Nothing may be lost, even if they say that it may.
func (n *nemesis) restore() error {
	backup := filepath.Join(n.rig.Dir, "backup.gz")
	if err := n.rig.Command(n.ctx, "catalog", "backup", backup, "--cluster", n.rig.Dir); err != nil {
		return err
	}
	n.fresh()
	flags := pick(n, nil, []string{"--accept-loss"})
	n.note += fmt.Sprint(", with the flags ", flags)
	err := errors.Join(n.rig.CutPower(n.Rand, n.rig.All()...), n.rig.WipeCatalog(n.victim), n.rig.Restore(n.ctx, n.victim, backup, flags...), n.rig.Boot(n.victim))
	n.linger()
	if err := errors.Join(err, n.rig.Boot(n.rig.All(n.victim)...)); err != nil || !n.awaitHealth() {
		return err
	}
	return n.keepImage("just after a restore")
}

// coldStart has the nodes start one by one, and the power fail again at about the time of their recovery.
func (n *nemesis) coldStart() error {
	n.fresh()
	nodes := n.rig.All()
	for range 2 {
		if err := n.rig.CutPower(n.Rand, nodes...); err != nil {
			return err
		}
		n.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		for _, node := range nodes {
			if err := n.rig.Boot(node); err != nil {
				return err
			}
			sleep.For(n.ctx, time.Duration(n.Int64N(int64(n.Hold)))/time.Duration(len(nodes)))
		}
		n.linger()
	}
	if !n.awaitHealth() {
		return nil
	}
	return n.keepImage("just after a cold start")
}

// crashRejoin crashes a member again while it is a learner, and again while it has two votes.
func (n *nemesis) crashRejoin() error {
	n.aim(pick(n, n.roles.Members...))
	others := without(n.roles.Members, n.victim)
	n.rig.Kill(n.victim)
	for _, step := range []rig.RejoinStep{rig.Learning, rig.Promoted} {
		reached, err := n.rig.CrashInRejoin(n.ctx, n.victim, pick(n, others...), len(n.roles.Members), step)
		if n.note += fmt.Sprintf("; crashed at %s: %t", step, reached); err != nil {
			return err
		}
		if len(n.roles.Members) > fewestNodes { // with three, the dead votes may stop commits until the node returns
			n.endure()
		}
	}
	return n.rig.Boot(n.victim)
}

// memberDisk takes away the disk that has a member's files, and later puts it back as it was.
func (n *nemesis) memberDisk() error {
	if spares := slices.DeleteFunc(slices.Clone(n.roles.Members), func(node int) bool { return !rig.HasTwoDisks(node) }); len(spares) > 0 {
		n.aim(pick(n, spares...))
	}
	plugIn, err := n.rig.UnplugCatalog(n.victim)
	if err != nil {
		return err
	}
	n.rig.SignalMember(syscall.SIGKILL, n.victim) // its open files would go on working
	n.endure()
	if rig.HasTwoDisks(n.victim) {
		n.work.Await(history.Repaired, func() error {
			if len(n.rig.CatalogFiles(n.victim)) == 0 {
				return fmt.Errorf("node %d has not rejoined the catalog on its other disk", n.victim)
			}
			return nil
		})
	}
	return plugIn()
}
