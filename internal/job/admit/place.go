package admit

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

const (
	// mostMemory is the largest part of a node's memory that one job reserves. A job that
	// needs more uses what is free, and spills the rest.
	mostMemory = 0.45
)

// A running job keeps 1/slackShare more room than its results take.
const slackShare = 8

// node is one node as one job finds it.
type node struct {
	id        int
	speed     float64 // at this job
	wait, all float64 // seconds of the work that is due before this job, and of all work
	sending   float64 // the part of wait that is rows for jobs on other nodes
	held      float64 // the seconds until the jobs that have reserved its memory end
	lasts     float64 // the same, allowing for those that have already run for long
	budget    int64
	free      int64 // memory that is not reserved
}

// view is the cluster as one job finds it.
type view struct {
	alternatives *plan.Alternatives
	nodes        map[int]*node
	// holders and others have the nodes that the job may use, in the order in which they
	// would end a usual share of it.
	holders, others []*node
	sending         float64 // the holders' mean
	toll            float64 // on each node-second of its work
	running         int     // the other jobs that have started
	lasts           float64 // the seconds until all of those have ended
	cluster         Cluster
	// The running jobs have yet to write so many bytes, and may spill so many in all.
	unwritten, spill int64
	// slack is kept for their results too, since disks fill unevenly, and reports of their room are late.
	slack   int64
	largest *Job // by its grant of disk
}

func newView(job *Job, jobs []*Job, c Cluster) *view {
	v := &view{alternatives: cmp.Or(job.Alternatives, new(plan.Alternatives)), nodes: make(map[int]*node, len(c.Memory)), cluster: c}
	for id, budget := range c.Memory {
		n := &node{id: id, speed: v.alternatives.Speed(id), budget: budget, free: budget}
		if v.nodes[id] = n; slices.Contains(v.alternatives.Spared, id) {
			continue
		}
		if _, holds := slices.BinarySearch(v.alternatives.Holders, id); holds {
			v.holders = append(v.holders, n)
		} else {
			v.others = append(v.others, n)
		}
	}
	for _, other := range jobs {
		if other != job && other.Grant != nil {
			v.enter(other, !other.Due.After(job.Due))
		}
	}
	v.toll = c.tollAmong(job, jobs)
	for _, n := range v.holders {
		v.sending += n.sending / float64(len(v.holders))
	}
	// Of equals, the last are taken: away from the catalog, and warm from the job before.
	soonest := func(a, b *node) int { return cmp.Or(compareNodes(a, b, job.Length), b.id-a.id) }
	slices.SortFunc(v.holders, soonest)
	slices.SortFunc(v.others, soonest)
	return v
}

// compareNodes puts first the node that would sooner end a usual share of a job, and of equals the less busy.
func compareNodes(a, b *node, length float64) int {
	return cmp.Or(cmp.Compare(a.wait+length/a.speed, b.wait+length/b.speed), cmp.Compare(a.all, b.all))
}

// enter counts a running job's work and reservations.
func (v *view) enter(job *Job, earlier bool) {
	v.running++
	v.slack += (job.Grant.Disk - job.Grant.Spill) / slackShare
	v.unwritten, v.spill = v.unwritten+max(0, job.Grant.Disk-job.Grant.Spill-job.Written), v.spill+job.Grant.Spill
	if v.largest == nil || job.Grant.Disk > v.largest.Grant.Disk {
		v.largest = job
	}
	for id, seconds := range job.Work {
		if n := v.nodes[id]; n != nil {
			if n.all += seconds; earlier {
				n.wait += seconds
				if _, own := slices.BinarySearch(job.Grant.Nodes, id); !own {
					n.sending += seconds
				}
			}
		}
	}
	seconds := 0.0
	for _, id := range job.Grant.Nodes {
		seconds = max(seconds, job.Work[id]+job.loan.Waits[id])
	}
	lasts := max(seconds, job.Age/ageShare)
	v.lasts = max(v.lasts, lasts)
	for _, id := range job.Grant.Nodes {
		if n := v.nodes[id]; n != nil {
			n.free, n.held, n.lasts = n.free-n.reservation(job.Grant.Memory), max(n.held, seconds), max(n.lasts, lasts)
		}
	}
}

func (n *node) reservation(memory int64) int64 {
	return min(memory, int64(mostMemory*float64(n.budget)))
}

// fits reports whether a node has a job's memory. A job may take half of what is free, so that a smaller one still fits.
func (n *node) fits(memory int64) bool { return 2*n.reservation(memory) <= n.free }

// team returns the best nodes for a plan. Those that have its memory come first.
func (v *view) team(b *plan.Alternative) []*node {
	team := make([]*node, 0, b.Width())
	take := func(nodes []*node, count int) {
		for _, fits := range []bool{true, false} {
			for k := 0; k < len(nodes) && count > 0; k++ {
				if nodes[k].fits(b.Memory) == fits {
					team, count = append(team, nodes[k]), count-1
				}
			}
		}
	}
	take(v.holders, b.Holders)
	take(v.others, b.Others)
	return team
}

// price is the one formula by which plans are compared:
//
//	wait + seconds + toll × work
func (v *view) price(b *plan.Alternative, team []*node) posting {
	var speed, wait, longest, room float64
	for _, n := range team {
		speed, wait, longest = speed+n.speed, wait+n.speed*n.wait, max(longest, n.wait)
		if !n.fits(b.Memory) { // until its jobs have ended, whenever they are due
			room = max(room, n.all, n.held, nearlyFree)
		}
	}
	if speed == 0 {
		return posting{plan.Price{Total: api.Unplaceable}, api.Unplaceable, team}
	}
	if wait /= speed; b.AllToAll { // otherwise the nodes that are free first take tasks from the rest
		wait = longest
	}
	if wait = max(wait, room); b.Serving > 0 {
		wait = max(wait, v.sending)
	}
	own := wait + b.Seconds*b.Speed/speed
	return posting{plan.Price{Wait: wait, Total: own + v.toll*b.Work}, own, team}
}

// posting is a plan on some nodes.
type posting struct {
	plan.Price
	own  float64 // the part of Total that is the job's own time
	team []*node
}

// post returns the cheapest nodes for a plan.
func (v *view) post(b *plan.Alternative) posting {
	team := v.team(b)
	best := v.price(b, team)
	// It may start without a few that have no room, and be lent more later.
	ready := slices.DeleteFunc(slices.Clone(team), func(n *node) bool { return !n.fits(b.Memory) })
	if len(ready) < len(team) && 3*len(ready) >= 2*len(team) && !v.alternatives.Fixed {
		if fewer := v.price(b, ready); fewer.Total < best.Total {
			best = fewer
		}
	}
	return best
}

// usable returns those of some nodes that are up and not spared.
func (v *view) usable(ids []int) (nodes []*node) {
	for _, id := range ids {
		if n := v.nodes[id]; n != nil && !slices.Contains(v.alternatives.Spared, id) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func idsOf(nodes []*node) (ids []int) {
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

// cheapest prices every plan, and returns the grant for the best.
func (v *view) cheapest() (*Grant, []plan.Price) {
	g, prices := new(Grant), make([]plan.Price, len(v.alternatives.Plans))
	if len(prices) == 0 {
		return g, nil
	}
	mostLacking := v.cluster.lacks(v.cluster.nearestToFitting(v.alternatives))
	postings := make([]posting, len(prices))
	for k := range prices {
		if postings[k] = v.post(&v.alternatives.Plans[k]); v.cluster.lacks(v.alternatives.Plans[k]) > mostLacking || v.isCramped(k, postings[k].team) {
			postings[k].Total, postings[k].own = api.Unplaceable, api.Unplaceable
		}
	}
	v.boundThrift(postings)
	var best posting
	for k, p := range postings {
		if prices[k] = p.Price; k == 0 || p.Total < best.Total {
			g.Plan, best = k, p
		}
	}
	alt := &v.alternatives.Plans[g.Plan]
	g.Nodes, g.Scales = slices.Sorted(slices.Values(idsOf(best.team))), v.alternatives.Scales(g.Plan)
	g.Crowding, g.Wait = v.toll*float64(len(g.Nodes)), best.Wait
	g.Memory, g.Disk, g.Spill = alt.Memory, alt.Disk, alt.Spill
	return g, prices
}

// soonest returns the mean wait on so many of the nodes that the job may use, taking those with least.
func (v *view) soonest(width int) (seconds float64) {
	nodes := slices.Concat(v.holders, v.others)
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.wait, b.wait) })
	for _, n := range nodes[:width] {
		seconds += n.wait / float64(width)
	}
	return seconds
}

// sliver returns the disk that small jobs may still take while a large one runs, or else 0. That may run for hours, and
// ingests or losses may have taken what it reserved. The sliver comes out of spill and slack, which are estimates, and never out of results.
func (v *view) sliver() int64 {
	all := v.cluster.Disk / 100
	if v.largest == nil || v.largest.Grant.Disk <= all {
		return 0
	}
	return max(0, min(all-v.largest.lent, v.cluster.Disk-v.unwritten))
}

// freeDisk returns what no running job has reserved.
func (v *view) freeDisk() int64 {
	return v.cluster.Disk - v.cluster.Unreported - v.unwritten - v.slack - max(0, v.spill-v.cluster.Spilled)
}

// hasMemory reports whether a grant's is free on all its nodes.
func (v *view) hasMemory(g *Grant) bool {
	return !slices.ContainsFunc(g.Nodes, func(id int) bool { return !v.nodes[id].fits(g.Memory) })
}

// isCramped reports whether a plan needs more memory than a job may reserve, while a quicker one does not.
func (v *view) isCramped(k int, team []*node) bool {
	if len(team) == 0 {
		return false
	}
	b := &v.alternatives.Plans[k]
	most := team[0].reservation(b.Memory)
	return b.Memory > most && slices.ContainsFunc(v.alternatives.Plans, func(a plan.Alternative) bool {
		return a.Memory <= most && a.Seconds < b.Seconds && v.cluster.lacks(a) == 0
	})
}
