package replica

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// rackPatience is how long a rack that is away is expected back.
const rackPatience = 6 * time.Hour

// Absence is why a node's copies are out of reach, as far as can be told from the others that are too.
// Machines seldom break together, but a switch or a fuse takes many, and then their disks are sound.
type Absence int

// The absences, from the least likely to end to the most.
const (
	Alone      Absence = iota // or it is not away, or is being drained
	WithOthers                // some other node is away too
	WithRack                  // so is most of its rack, and not yet for rackPatience
)

// findAbsences returns the absence of each active node that is down or flapping, unless it is Alone.
func (r *Roster) findAbsences() map[int]Absence {
	absences, inRack, awayInRack := map[int]Absence{}, map[string]int{}, map[string]int{}
	for id, n := range r.Nodes {
		if n.State != member.Active {
			continue
		}
		if inRack[n.Rack]++; !r.IsLive(id) || r.Health.Away(id, health.NoSegment) > 0 {
			absences[id] = WithOthers
			awayInRack[n.Rack]++
		}
	}
	if len(absences) < 2 {
		return nil
	}
	for id := range absences {
		if rack := r.Nodes[id].Rack; rack != "" && awayInRack[rack] >= 2 && 2*awayInRack[rack] > inRack[rack] {
			absences[id] = WithRack
		}
	}
	return absences
}

// Absence returns that of a node.
func (s *Store) Absence(r *Roster, node int) Absence {
	if r.absences[node] == WithRack && !r.IsLive(node) && time.Since(s.DownSince(r, node)) > rackPatience {
		return WithOthers
	}
	return r.absences[node]
}

// Leaving reports whether a site's copies are to go elsewhere, though they may still be read: its node or its disk
// is being drained, or is flapping and has been away for as long in all as would make it lost.
func (s *Store) Leaving(r *Roster, site Site) bool {
	return r.Is(site.Node, member.Draining) || r.Draining[site.Segment] ||
		r.Health.Away(site.Node, site.Segment) > s.repairAfter && !s.Maintained(r, site.Node)
}
