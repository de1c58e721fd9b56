package repair

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// Margins says how many bytes could lose how many more nodes, as of the last tick. It counts one copy of each piece, on the site that leads its group.
type Margins struct {
	Bytes map[int]int64 `json:"bytes,omitempty"` // by margin
	// Short is those that should have further copies, and have too few copies within reach.
	Short int64 `json:"short,omitempty"`
	// Crowded is those that could not lose some rack.
	Crowded int64 `json:"crowded,omitempty"`
	// Unwalked says that some node has yet to count what lost+found now shares.
	Unwalked bool `json:"unwalked,omitempty"`
}

// Add adds another node's part.
func (m *Margins) Add(o Margins) {
	m.Short, m.Crowded, m.Unwalked = m.Short+o.Short, m.Crowded+o.Crowded, m.Unwalked || o.Unwalked
	if m.Bytes == nil {
		m.Bytes = map[int]int64{}
	}
	for margin, bytes := range o.Bytes {
		if m.Bytes[margin] += bytes; m.Bytes[margin] == 0 {
			delete(m.Bytes, margin)
		}
	}
}

// Margins returns this node's part of the cluster's.
func (rep *Repairer) Margins() (all Margins) {
	r := &rep.scheduler
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := r.files.Roster()
	view, racks := r.versions.View(roster), placement.RacksOf(roster)
	var repeated map[upkeep.Shard]int64
	if all.Unwalked = !r.walked.holds(linkChanges(r.files), func(sh upkeep.Shard) bool { return r.states[sh] != nil }); !all.Unwalked {
		repeated = r.walked.bytes
	}
	for sh, state := range r.states {
		place, here := state.Place, r.env.Site(sh.Segment)
		crowded, own := racks.Crowded(sh.Group, place.Homes), max(0, state.Digest.Bytes-repeated[sh])
		if sh.Group.K > 0 { // each home of rows counts its own, and the lead as much again for each that is out
			data, _ := place.Homes.Cut(sh.Group.K)
			margin := state.margin(sh.Group, view) // if it is negative nothing can be decoded, but each home's own rows can still be read
			counted := data.Where(func(home replica.Site) bool {
				return home == here || margin >= 0 && view.Out(home) && place.Lead(here, view)
			})
			bytes := int64(len(counted)) * own
			all.Add(Margins{Bytes: map[int]int64{max(0, margin): bytes}})
			if crowded {
				all.Crowded += bytes
			}
			continue
		} else if !place.Lead(here, view) {
			continue
		}
		var wanted, copied int64
		for _, f := range r.fillers {
			if progress := f.progress.Load(); progress != nil {
				wanted, copied = wanted+(*progress)[sh].wanted, copied+(*progress)[sh].copied
			}
		}
		if place.Further.Has(here) {
			copied = wanted
		} else if place.Further.Any(view.Out) {
			copied = 0
		}
		if !slices.ContainsFunc(roster.Sites, func(site replica.Site) bool { return !place.Homes.HasNode(site.Node) }) {
			wanted = 0 // the cluster has no further node
		}
		margin, copied := sh.Group.Margin(place.Homes, view.Out), min(copied, state.Digest.Bytes)
		if margin >= replica.LeastMargin { // with a home out, a further copy is only the second
			wanted = max(0, wanted-copied)
		}
		copied = min(copied, own)
		all.Add(Margins{Bytes: map[int]int64{margin: own - copied, margin + max(placement.FurtherHomes, place.Further.Len()): copied}, Short: wanted})
		if crowded {
			all.Crowded += own
		}
	}
	return all
}

// Status is how a shard stood at the last tick.
type Status struct {
	Place placement.Place
	// Stuck is why its group has nowhere to go, if that is so.
	Stuck placement.Cause
}

// Statuses returns those of this node's shards.
func (rep *Repairer) Statuses() map[upkeep.Shard]Status {
	rep.scheduler.mu.Lock()
	defer rep.scheduler.mu.Unlock()
	all := make(map[upkeep.Shard]Status, len(rep.scheduler.states))
	for sh, state := range rep.scheduler.states {
		all[sh] = Status{state.Place, state.Last.Stuck}
	}
	return all
}
