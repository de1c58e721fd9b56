package health

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A part is slow if it takes slowFactor times as long as is typical of its peers, and long enough to matter.
// It is sound again only once it is within half of that limit.
const (
	slowFactor = 10
	// leastPing is more than a scheduler's queue adds beside processor hogs.
	leastPing = 75 * time.Millisecond
	// leastProbe is ProbeBytes at 130 Mbit/s.
	leastProbe = 4 * time.Millisecond
	// leastDiskOp is more than a sound hard disk takes to seek, and to move a mebibyte.
	leastDiskOp = 25 * time.Millisecond
	// A large job moves so much that it waits for disks with 1/throughputFactor of the usual throughput. leastPerMiB is 200 MiB/s.
	throughputFactor, leastPerMiB = 4, 5 * time.Millisecond
	// leastSync and leastWake are what users notice in the catalog's leader, for which a small job waits many times.
	// On an overloaded machine a leader wakes up to 55 ms late for its own work alone, as the next leader would.
	leastSync, leastWake = 15 * time.Millisecond, leastPing
	// busyRoundTrips is how many of a busy node's round trips a probe may spend in queues.
	busyRoundTrips = 10
)

// finding is what one round's reports say of a part. If it is neither slow nor quick, they leave that open.
type finding struct {
	slow, quick bool
	factor      float64
	evidence    string
}

// peerTimes lists the times of a part's peers. That is most of the work of judging, and few findings need it.
type peerTimes = func() []time.Duration

func listed(peers []time.Duration) peerTimes { return func() []time.Duration { return peers } }

// compare weighs the time that a part takes over something against the times of its peers.
func compare(what string, took time.Duration, peers peerTimes, least time.Duration) finding {
	return compareBy(slowFactor, what, took, peers, least)
}

func compareBy(factor int, what string, took time.Duration, list peerTimes, least time.Duration) finding {
	if took <= least/2 {
		return finding{quick: true}
	}
	peers := list()
	if len(peers) < 2 {
		return finding{}
	}
	typical := max(median(peers), time.Microsecond)
	limit := max(least, time.Duration(factor)*typical)
	return finding{
		slow: took > limit, quick: took <= limit/2, factor: float64(factor) * float64(took) / float64(limit),
		evidence: fmt.Sprintf("%s takes %.1f ms, against %.1f ms for its peers", what, 1000*took.Seconds(), 1000*typical.Seconds()),
	}
}

// median returns the upper one, so that a cluster of which half is slow marks nobody.
func median(times []time.Duration) time.Duration {
	sorted := slices.Clone(times)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// Neighbourhood is the latest reports of a few nodes that are near each other in the ring of witnesses.
type Neighbourhood map[int]Report

func (h Neighbourhood) sightings(node int) (all []Sighting) {
	for _, r := range h {
		if s, ok := r.Seen[node]; ok {
			all = append(all, s)
		}
	}
	return all
}

// others returns what measure gives for each node but one, where it gives anything.
func (h Neighbourhood) others(node int, measure func(node int) (time.Duration, bool)) peerTimes {
	return sync.OnceValue(func() (all []time.Duration) {
		counted := map[int]bool{node: true}
		for _, r := range h {
			for other := range r.Seen {
				if counted[other] {
					continue
				}
				counted[other] = true
				if took, ok := measure(other); ok {
					all = append(all, took)
				}
			}
		}
		return all
	})
}

// silent reports whether a node has several witnesses, and none can call it.
func (h Neighbourhood) silent(node int) bool {
	seen := h.sightings(node)
	return len(seen) >= 2 && !slices.ContainsFunc(seen, func(s Sighting) bool { return !s.Silent })
}

// answered reports whether some witness's last ping of a node was answered by one process.
func (h Neighbourhood) answered(node int, boot string) bool {
	return slices.ContainsFunc(h.sightings(node), func(s Sighting) bool { return s.Boot == boot })
}

// ping returns the median of all the recent pings of a node.
func (h Neighbourhood) ping(node int) (_ time.Duration, ok bool) {
	var all []time.Duration
	for _, s := range h.sightings(node) {
		all = append(all, s.Pings...)
	}
	if len(all) == 0 {
		return 0, false
	}
	return median(all), true
}

// bestPing returns the median at the witness that finds a node quickest, since another may be late itself.
func (h Neighbourhood) bestPing(node int) (best time.Duration, ok bool) {
	for _, s := range h.sightings(node) {
		if len(s.Pings) > 0 && (!ok || median(s.Pings) < best) {
			best, ok = median(s.Pings), true
		}
	}
	return best, ok
}

// process finds a node that answers late, as one that is swapping does. Every witness must have met that more than once.
func (h Neighbourhood) process(node int) finding {
	took, ok := h.ping(node)
	if !ok {
		return finding{}
	}
	f, agreeing := compare("a small call", took, h.others(node, h.bestPing), leastPing), 0
	for _, s := range h.sightings(node) {
		if s.Silent {
			continue
		}
		if len(s.Pings) < KeptPings || slices.Sorted(slices.Values(s.Pings))[len(s.Pings)-2] <= leastPing {
			f.slow = false
		}
		agreeing++
	}
	// A full link delays its answers, but not its own timers.
	f.slow = f.slow && agreeing >= 2 && !h[node].Computing && (!h.busy(node) || h[node].Overslept > leastPing/2)
	return f
}

// probes returns the times of the recent probes that crossed a node's link in one direction, whichever end made them.
func (h Neighbourhood) probes(node, direction int) (times []time.Duration) {
	for _, s := range h.sightings(node) {
		times = append(times, s.Probe[direction])
	}
	for _, s := range h[node].Seen {
		times = append(times, s.Probe[In+Out-direction])
	}
	return slices.DeleteFunc(times, func(took time.Duration) bool { return took == 0 })
}

// peersProbes returns the best probe of each other node. A probe crosses two links, so a quick one clears both.
func (h Neighbourhood) peersProbes(node, direction int) peerTimes {
	return h.others(node, func(other int) (time.Duration, bool) {
		if times := h.probes(other, direction); len(times) > 0 {
			return slices.Min(times), true
		}
		return 0, false
	})
}

// carriesMuch reports whether a link has lately carried more, in one direction, than a slow one could.
func (h Neighbourhood) carriesMuch(node, direction int) bool {
	took := time.Duration(ProbeBytes / max(1, h[node].Carried[direction]) * float64(time.Second))
	return !compare("", took, h.peersProbes(node, direction), leastProbe).slow
}

func (h Neighbourhood) busy(node int) bool {
	return h[node].Computing || h.carriesMuch(node, In) || h.carriesMuch(node, Out)
}

// link finds a node none of whose probes is quick, in some direction.
func (h Neighbourhood) link(node int) finding {
	queued := func() time.Duration {
		took, _ := h.ping(node)
		if h.busy(node) {
			took *= busyRoundTrips
		}
		return took
	}
	quick := true
	for direction, verb := range [...]string{In: "receiving", Out: "sending"} {
		times, peers := h.probes(node, direction), h.peersProbes(node, direction)
		if len(times) == 0 {
			return finding{}
		}
		best := slices.Min(times)
		f := compare(fmt.Sprint(verb, " ", ProbeBytes>>10, " KiB"), best, peers, leastProbe)
		if f.slow && len(times) >= Witnesses && compare("", best-queued(), peers, leastProbe).slow && !h.carriesMuch(node, direction) {
			return f
		}
		quick = quick && f.quick
	}
	return finding{quick: quick}
}

// lag finds a member of the catalog that syncs more slowly than the others, or wakes later. The second shows that its whole machine stalls.
func (h Neighbourhood) lag(node int) (sync, wake finding) {
	own := h[node].Lags.Own
	var syncs, wakes []time.Duration
	for _, peer := range h[node].Lags.Peers {
		syncs, wakes = append(syncs, peer.Sync), append(wakes, peer.Wake)
	}
	unknown := func(took time.Duration) bool { return took == 0 }
	return compare("each sync of its log", own.Sync, listed(slices.DeleteFunc(syncs, unknown)), leastSync),
		compare("waking", own.Wake, listed(slices.DeleteFunc(wakes, unknown)), leastWake)
}

// disk finds a disk that was slow in each of its last rounds, beside the disks of the other nodes.
func (h Neighbourhood) disk(node, segment int) finding {
	rounds := h[node].Disks[segment]
	if len(rounds) < KeptDiskRounds {
		return finding{}
	}
	peers := func() (all []time.Duration) {
		for other, r := range h {
			for peer, rounds := range r.Disks {
				switch {
				case other == node || len(rounds) == 0:
				case h[node].Probes[segment].Latest && r.Probes[peer].Took > 0: // a probe is compared only with probes
					all = append(all, r.Probes[peer].Took)
				default:
					all = append(all, slices.Min(rounds))
				}
			}
		}
		return all
	}
	f := compare("each read, write or sync", slices.Min(rounds), peers, leastDiskOp)
	if f.slow { // a node times its own disks, so whatever delays its answers is in those times too
		queued, _ := h.ping(node)
		f.slow = compare("", slices.Min(rounds)-queued, peers, leastDiskOp).slow
	}
	return f
}

// throughput finds a node whose disks are slow at large transfers, though each operation may be quick enough.
// It goes by distant nodes if most of those are known, since a whole neighbourhood may be slow.
func (h Neighbourhood) throughput(node int, distant [DistantNodes]time.Duration) finding {
	own, heard := h[node]
	if !heard {
		return finding{}
	}
	peers := listed(slices.DeleteFunc(distant[:], func(took time.Duration) bool { return took == 0 }))
	if len(peers()) <= DistantNodes/2 {
		peers = h.others(node, func(other int) (time.Duration, bool) { return h[other].DiskPerMiB, h[other].DiskPerMiB > 0 })
	}
	return compareBy(throughputFactor, "each MiB", own.DiskPerMiB, peers, leastPerMiB)
}
