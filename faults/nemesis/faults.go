//go:build linux

package nemesis

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/faults/disk"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Each fault starts from a healthy cluster, and leaves every node running.
var faults = map[string]func(*nemesis) error{
	"kill":      func(n *nemesis) error { n.rig.Kill(n.victim); return n.reboot(nil) },
	"power-cut": func(n *nemesis) error { return n.reboot(n.rig.CutPower(n.Rand, n.victim)) },
	"bounce":    (*nemesis).bounce,
	"blackout":  (*nemesis).blackout,
	"pause":     func(n *nemesis) error { return n.pause(func(s syscall.Signal) { n.rig.Signal(s, n.victim) }) },
	"pause-member": func(n *nemesis) error {
		return n.pause(func(s syscall.Signal) { n.rig.SignalMember(s, n.roles.Leader) })
	},
	"kill-member": func(n *nemesis) error { n.rig.SignalMember(syscall.SIGKILL, n.roles.Leader); n.endure(); return nil },

	"isolate":         func(n *nemesis) error { return n.cut(rig.Between([]int{n.victim}, n.rig.All(n.victim))) },
	"mute":            func(n *nemesis) error { return n.cut(func(f rig.Flow) bool { return f.From == n.victim }) },
	"deafen":          func(n *nemesis) error { return n.cut(func(f rig.Flow) bool { return f.To == n.victim }) },
	"firewall":        (*nemesis).firewall,
	"firewall-leader": func(n *nemesis) error { n.aim(n.roles.Leader); return n.firewall() },
	"partial":         (*nemesis).partial,

	"wipe":        func(n *nemesis) error { n.fresh(); return n.reboot(n.rig.Wipe(n.victim)) },
	"swap-disk":   func(n *nemesis) error { n.fresh(); return errors.Join(n.rig.Wipe(n.victim), n.rig.Boot(n.victim)) },
	"roll-back":   (*nemesis).rollBack,
	"amnesia":     (*nemesis).amnesia,
	"rot":         (*nemesis).rot,
	"rot-catalog": (*nemesis).rotCatalog,
	"fill":        func(n *nemesis) error { return n.afflict(pick(n, disk.Full, disk.Quota)) },
	"fail-disk":   func(n *nemesis) error { return n.afflict(disk.Failed) },

	// These two go past the promises. Only a clear error is due, and then recovery.
	"both-copies": (*nemesis).bothCopies,
	"no-majority": (*nemesis).noMajority,
}

// reboot starts the victim again, once work has gone on without it.
func (n *nemesis) reboot(err error) error {
	n.endure()
	return errors.Join(err, n.rig.Boot(n.victim))
}

// bounce restarts a node before the others can notice that it has gone.
func (n *nemesis) bounce() error {
	return errors.Join(n.rig.CutPower(n.Rand, n.victim), n.rig.Boot(n.victim))
}

func (n *nemesis) blackout() error {
	n.fresh()
	return errors.Join(n.rig.CutPower(n.Rand, n.rig.All()...), n.rig.Boot(n.rig.All()...))
}

func (n *nemesis) pause(send func(syscall.Signal)) error {
	send(syscall.SIGSTOP)
	n.endure()
	send(syscall.SIGCONT)
	return nil
}

func (n *nemesis) cut(flows func(rig.Flow) bool) error {
	n.rig.Cut(flows)
	n.endure()
	n.rig.Cut(nil)
	return nil
}

// firewall lets a node call others and hear their answers, but not be called.
func (n *nemesis) firewall() error {
	return n.cut(func(f rig.Flow) bool { return f.To == n.victim && f.Request })
}

// partial cuts a node off from some of the others, but not from all.
func (n *nemesis) partial() error {
	others := n.rig.All(n.victim)
	n.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:1+n.IntN(len(others)-1)]
	n.note += fmt.Sprint(", cut from ", others)
	return n.cut(rig.Between([]int{n.victim}, others))
}

func (n *nemesis) rollBack() error {
	rollBack, err := n.rig.Snapshot(n.victim)
	if err != nil {
		return err
	}
	n.endure()
	return errors.Join(rollBack(), n.rig.Boot(n.victim))
}

// amnesia is the case in which plain Raft forgets. Commits reach a bare majority of the members.
// One of those then loses them, and meets those that were behind, with as few others as can recover.
func (n *nemesis) amnesia() error {
	followers := without(n.roles.Members, n.roles.Leader)
	behind, holders := followers[:len(followers)/2], followers[len(followers)/2:]
	forgetful, late := holders[0], append([]int{n.roles.Leader}, holders[min(2, len(holders)):]...)
	n.note += fmt.Sprintf(", %d forgets, %v are behind and %v start late", forgetful, behind, late)
	forget := func() error { return n.rig.Wipe(forgetful) }
	if n.IntN(3) > 0 {
		var err error
		if forget, err = n.rig.Snapshot(forgetful); err != nil {
			return err
		}
	}
	for _, node := range behind {
		n.rig.SignalMember(syscall.SIGSTOP, node)
	}
	n.work.AwaitProgress(n.note)
	err := errors.Join(n.rig.CutPower(n.Rand, n.rig.All()...), forget(), n.rig.Boot(n.rig.All(late...)...))
	sleep.For(n.ctx, 2*repairAfter) // long enough for a recovery
	return errors.Join(err, n.rig.Boot(late...))
}

// rot spoils some of one node's files: half by a bit, which their parity restores, and half wholly.
// Reads or the scrubber must find them all, and each must then be as it was, or gone.
func (n *nemesis) rot() error {
	const most = 20
	files := n.rig.StoredFiles(n.victim)
	n.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	spoiled := map[string][]byte{}
	for _, path := range files {
		was, err := os.ReadFile(path)
		if err != nil || !bytes.HasSuffix(was, []byte("chirpdb\x02")) || len(spoiled) == most {
			continue // it is gone, or unfinished
		}
		if spoiled[path] = was; len(spoiled)%2 == 0 {
			err = rig.FlipBit(n.Rand, path)
		} else {
			err = rig.Blank(path, len(was))
		}
		if err != nil {
			return err
		}
	}
	n.work.Await(history.Repaired, func() error {
		maps.DeleteFunc(spoiled, func(path string, was []byte) bool {
			now, err := os.ReadFile(path)
			return err != nil || bytes.Equal(now, was)
		})
		if len(spoiled) > 0 {
			return fmt.Errorf("the rotten files %v are still there", slices.Sorted(maps.Keys(spoiled)))
		}
		return nil
	})
	return nil
}

func (n *nemesis) rotCatalog() error {
	n.aim(pick(n, n.roles.Members...))
	n.rig.Kill(n.victim)
	path := pick(n, n.rig.CatalogFiles(n.victim)...)
	n.note += ", in " + path
	err := errors.Join(rig.FlipBit(n.Rand, path), n.rig.Boot(n.victim))
	n.endure()
	return err
}

func (n *nemesis) afflict(a disk.Ailment) error {
	d := pick(n, n.rig.Disks(n.victim)...)
	n.note += fmt.Sprintf(", %s is %s", d, a)
	err := d.Afflict(a)
	n.endure()
	return errors.Join(err, d.Cure(a))
}

// bothCopies stops two nodes that the catalog can do without.
func (n *nemesis) bothCopies() error {
	down := n.rig.All(n.roles.Leader)
	down = down[len(down)-2:]
	if len(without(n.roles.Members, down...)) <= len(n.roles.Members)/2 {
		n.note += ", skipped in so small a cluster"
		return nil
	}
	n.note += fmt.Sprint(", down are ", down)
	n.rig.Kill(down...)
	n.work.ExpectRowsUnavailable(down)
	return n.rig.Boot(down...)
}

func (n *nemesis) noMajority() error {
	down := n.roles.Members[:(len(n.roles.Members)+1)/2]
	n.note += fmt.Sprint(", down are ", down)
	n.rig.Kill(down...)
	n.work.ExpectCatalogUnavailable()
	return n.rig.Boot(down...)
}
