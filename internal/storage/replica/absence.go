package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

const (
	// rackPatience is how long a rack that is away is expected back.
	rackPatience = 6 * time.Hour
	// together is how far apart the leases of nodes that fail at one moment may run out.
	together = 15 * time.Second
)

// Absence is why a node's copies are out of reach, as far as can be told from the others that are too.
// Machines seldom break together, but a switch or a fuse takes many, and then their disks are sound.
type Absence int

// The absences, from the least likely to end to the most.
const (
	Alone      Absence = iota // or it is not away, or is being drained
	WithOthers                // some other node went with it
	WithRack                  // so is most of its rack, and not yet for rackPatience
)

// findAbsences returns the absence of each active node that is down or flapping, given when each went down.
func (r *Roster) findAbsences(downSince func(node int) time.Time) map[int]Absence {
	absences, inRack, awayInRack := map[int]Absence{}, map[string]int{}, map[string]int{}
	for id, n := range r.Nodes {
		if n.State != member.Active {
			continue
		}
		if inRack[n.Rack]++; !r.IsLive(id) || r.Health.Away(id, health.NoSegment) > 0 {
			absences[id] = Alone
			awayInRack[n.Rack]++
		}
	}
	wentTogether := func(a, b int) bool {
		bothFlap := min(r.Health.Away(a, health.NoSegment), r.Health.Away(b, health.NoSegment)) > 0
		return a != b && (bothFlap || downSince(a).Sub(downSince(b)).Abs() <= together)
	}
	away := slices.Collect(maps.Keys(absences))
	for id := range absences {
		if rack := r.Nodes[id].Rack; rack != "" && awayInRack[rack] >= 2 && 2*awayInRack[rack] > inRack[rack] {
			absences[id] = WithRack
		} else if slices.ContainsFunc(away, func(other int) bool { return wentTogether(id, other) }) {
			absences[id] = WithOthers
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
	return r.drains(site) || r.Health.Away(site.Node, site.Segment) > s.repairAfter && !s.Maintained(r, site.Node)
}
