//go:build linux

package nemesis

import (
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/faults/workload"
)

// LoseHomes is the name of a fault for clusters that seal their recordings.
const LoseHomes = "lose-homes"

// loseHomes stops as many nodes as a sealed recording survives, of those that the catalog can do without, and has it read.
// Rows that are not sealed may be out of reach meanwhile.
func (n *nemesis) loseHomes() error {
	all := n.rig.All()
	if len(all) < workload.LeastForStripes {
		return fmt.Errorf("it needs %d nodes", workload.LeastForStripes)
	}
	ref, losses := n.work.AwaitSealed()
	var down []int
	for _, i := range n.Perm(len(all)) {
		if len(down) < losses && 2*len(without(n.roles.Members, append(down, all[i])...)) > len(n.roles.Members) {
			down = append(down, all[i])
		}
	}
	n.note += fmt.Sprint(", down are ", down)
	err := n.rig.CutPower(n.Rand, down...)
	n.work.ExpectReadable(ref)
	n.linger()
	return errors.Join(err, n.rig.Boot(down...))
}
