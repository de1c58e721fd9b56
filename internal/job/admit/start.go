package admit

import (
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const (
	// A job is brief beside a wait that is longWait times its length. It neither serves such a wait, nor adds much to it.
	longWait = 4
	// A running job is expected to last for 1/ageShare of its Age more, whatever it reports. One that is held up reports nothing.
	ageShare = 4
	// leastSqueezed is the smallest part of a node's memory that a job starts with, if it needs more.
	leastSqueezed = 1.0 / 16
)

var (
	errBehindOwn     = errs.Overloaded.Errorf("it waits for an earlier job of its user, which waits for memory or disk")
	errBehindAnother = errs.Overloaded.Errorf("it waits behind an earlier job, which waits for memory or disk that this one would take")
)

// Start gives grants to queued jobs in the order of their deadlines, until too few nodes are ready for one. It sets the others' Lack.
//
// A job that waits for memory or disk holds back only the later jobs that would take some, and its own user's. Even those pass it if they are brief
// beside its wait, or are small beside a large job whose disk it waits for. One for which no job's end would make room holds back none.
//
// Invariant: whenever nothing runs and the reports are current, it starts some job, unless none fits the disks.
func Start(jobs []*Job, c Cluster) (started []*Job) {
	queue := slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return j.Grant != nil })
	slices.SortFunc(queue, byDue)
	for _, job := range queue {
		job.Lack = nil
	}
	w := waiters{users: map[string]bool{}, ofUser: map[string]float64{}, forMemory: map[int]float64{}, forDisk: math.Inf(1), soonest: math.Inf(1)}
	for _, job := range queue {
		if w.users[job.User] {
			continue
		}
		if job.Lack = w.passOver(job); job.Lack != nil {
			continue
		}
		v := newView(job, jobs, c)
		grant, _ := v.cheapest()
		if job.Lack = v.checkDisk(); job.Lack != nil {
			continue
		}
		if !v.hasMemory(grant) {
			v.squeeze(job, grant)
		}
		if job.Lack = w.holdBack(job, grant, v); job.Lack != nil {
			continue
		}
		if waitsForOwn(job, grant, jobs, c) {
			w.users[job.User] = true
			continue
		}
		if v.running > 0 && v.soonest(len(grant.Nodes)) > max(horizon, job.Length/4) {
			// A job whose width is forced can't make do with fewer nodes, so other users may. Their tasks will go after its own.
			if w.users[job.User] = true; v.alternatives.Fixed && len(w.users) <= mostPassed {
				continue
			}
			break
		}
		if grant.Disk > v.freeDisk() && v.largest != nil {
			v.largest.lent += grant.Disk
		}
		job.Take(grant)
		started = append(started, job)
	}
	return started
}

// waiters is the jobs that one call of Start has left in the queue so far.
type waiters struct {
	// users has those whose jobs wait for cores, and so have no more to be looked at.
	users map[string]bool
	// count is how many wait for room. The rest are the seconds until the first of them is expected to have it:
	// of all, of each user's, of those that lack each node's memory, and of those that lack disk.
	count     int
	soonest   float64
	ofUser    map[string]float64
	forMemory map[int]float64
	forDisk   float64
	// disk is the bytes that they need.
	disk int64
}

func (j *Job) isBriefBeside(wait float64) bool { return longWait*j.Length <= wait }

// passOver says why a job is not even priced, if so. Every job that is priced is priced again whenever anything changes.
func (w *waiters) passOver(job *Job) error {
	if wait, waits := w.ofUser[job.User]; waits && (!job.isBriefBeside(wait) || w.count > mostPassed) {
		return errBehindOwn
	}
	if w.count > mostPassed && !job.isBriefBeside(w.soonest) {
		return errBehindAnother
	}
	return nil
}

// holdBack says why a job must wait for room, if it must, and then enters it among the waiters.
func (w *waiters) holdBack(job *Job, g *Grant, v *view) (lack error) {
	wait, lacksDisk := v.memoryWait(g), g.Disk > v.freeDisk() && g.Disk >= v.sliver()
	switch {
	case lacksDisk:
		wait = v.lasts
		w.forDisk = min(w.forDisk, wait)
		lack = errs.Overloaded.Errorf("it waits for %s of disk, of which running jobs leave %s", bytesOf(g.Disk), bytesOf(max(0, v.freeDisk())))
	case !v.hasMemory(g):
		for _, id := range g.Nodes {
			if !v.alternatives.Fixed { // its user chose to need these nodes, so it holds up only that user
				w.forMemory[id] = lesser(w.forMemory, id, wait)
			}
		}
		lack = errs.Overloaded.Errorf("it waits for %s of memory on each of %d nodes, which running jobs have reserved", bytesOf(g.Memory), len(g.Nodes))
	default:
		var barred bool
		if wait, barred = w.bars(job, g, v); !barred {
			return nil
		}
		lack = errBehindAnother
	}
	w.count, w.disk, w.soonest = w.count+1, w.disk+g.Disk, min(w.soonest, wait)
	w.ofUser[job.User] = lesser(w.ofUser, job.User, wait)
	return lack
}

// bars reports whether a job that has room would take what an earlier one waits for, and how long that one will wait.
func (w *waiters) bars(job *Job, g *Grant, v *view) (wait float64, barred bool) {
	for _, id := range g.Nodes {
		if wait, awaited := w.forMemory[id]; awaited && !job.isBriefBeside(wait) {
			return wait, true
		}
	}
	wait = min(w.forDisk, v.lasts)
	small := g.Disk < v.sliver() || g.Disk < v.cluster.Disk/100 && job.isBriefBeside(wait)
	return wait, g.Disk+w.disk > v.freeDisk() && !small
}

// lesser returns a value, or a map's for some key if it has a smaller one.
func lesser[K comparable](m map[K]float64, key K, value float64) float64 {
	if old, ok := m[key]; ok {
		return min(old, value)
	}
	return value
}

func bytesOf(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// memoryWait returns the seconds until the jobs have ended that keep a grant's memory from it.
func (v *view) memoryWait(g *Grant) (seconds float64) {
	for _, id := range g.Nodes {
		if n := v.nodes[id]; !n.fits(g.Memory) {
			seconds = max(seconds, n.lasts)
		}
	}
	return seconds
}

// squeeze cuts a grant's memory to what its nodes have, if the job is brief beside its wait for more. It then spills the rest.
// A job whose width is forced keeps no memory from others while it waits, so the wait that it has served counts too.
func (v *view) squeeze(job *Job, g *Grant) {
	if !job.isBriefBeside(v.memoryWait(g)) && (!v.alternatives.Fixed || !job.isBriefBeside(job.Age)) {
		return
	}
	less, spill := v.alternatives.Plans[g.Plan], int64(0)
	for _, id := range g.Nodes {
		if n := v.nodes[id]; !n.fits(g.Memory) {
			if float64(n.free/2) < leastSqueezed*float64(n.budget) {
				return
			}
			less.Memory, spill = min(less.Memory, n.free/2), spill+n.reservation(g.Memory)-n.free/2
		}
	}
	if g.Disk+spill <= v.freeDisk() {
		g.Memory, g.Disk, g.Spill, g.Wait = less.Memory, g.Disk+spill, g.Spill+spill, v.price(&less, v.usable(g.Nodes)).Wait
	}
}

// checkDisk says why the job won't fit the disks once the running ones have ended, if it won't.
func (v *view) checkDisk() error {
	after := v.cluster
	after.Disk = max(0, after.Disk-v.unwritten)
	return CheckDisk(v.alternatives, after)
}

// waitsForOwn reports whether a user's running jobs would keep the nodes of a grant busy for well past the job's start.
func waitsForOwn(job *Job, g *Grant, jobs []*Job, c Cluster) bool {
	own := slices.DeleteFunc(slices.Clone(jobs), func(other *Job) bool { return other.User != job.User || other.Grant == nil })
	if len(own) == 0 || len(g.Nodes) == 0 {
		return false
	}
	meets := func(other *Job) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(g.Nodes), other.Grant.has)) < len(g.Nodes)
	}
	if len(slices.DeleteFunc(slices.Clone(own), func(other *Job) bool { return !meets(other) || other.Due.After(job.Due) || other.Work == nil })) >= mostOwn {
		return true
	}
	v, alt := newView(job, own, c), job.Alternatives.Plans[g.Plan]
	alt.Memory = g.Memory // which may have been squeezed
	return v.price(&alt, v.usable(g.Nodes)).Wait >= max(ownHorizon, alt.Seconds/2)
}
