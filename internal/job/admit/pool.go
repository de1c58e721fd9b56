package admit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// LendEvery is the least time between two calls of Lend that only reports have prompted.
	LendEvery = 25 * time.Millisecond
	// nearlyFree is the seconds of work below which a node is free. Another job takes as long to join it.
	nearlyFree = 0.1
	// widening is the seconds that a job loses in taking on more nodes, and leastShare the least work for which it takes on one.
	widening, leastShare = 0.15, 0.2
	// mostStandby is how many nodes a driver is told of, in case it loses some.
	mostStandby = 8
)

// Progress is a driver's word on its job.
type Progress struct {
	// Nodes are those that it uses, in order, and Barred those that it has lost or can't use.
	Nodes  []int `json:"nodes"`
	Barred []int `json:"barred,omitempty"`
	// Work has the seconds that its tasks still need of each node. One that has none is given back. It is nil until the tasks are dealt.
	Work map[int]float64 `json:"work"`
	// Widest is how many nodes its remaining tasks could keep busy.
	Widest int `json:"widest,omitempty"`
}

// Loan is the pool's word to a running job's driver.
type Loan struct {
	// Lent lists nodes that the job is to use besides its own.
	Lent []int `json:"lent,omitempty"`
	// Standby lists the least busy nodes, the best first.
	Standby []int `json:"standby,omitempty"`
	// Waits has the seconds of other jobs' work that go first on each of the job's nodes, unless it is nearly free.
	Waits map[int]float64 `json:"waits,omitempty"`
	// Crowding is the Grant's, and Due the job's deadline, as things now stand. Due is zero if Lend has yet to see the job.
	Crowding float64   `json:"crowding,omitempty"`
	Due      time.Time `json:"due,omitzero"`
}

// Report enters a running job's progress. Its input's other holders only send rows, and are taken to be as far on as its own nodes.
func (j *Job) Report(p Progress) {
	if p.Work == nil {
		return
	}
	j.setNodes(p.Nodes, j.loan.Lent)
	var before, after float64
	for _, node := range j.Grant.Nodes {
		before, after = before+j.Work[node], after+p.Work[node]
	}
	for node, seconds := range j.Work {
		if _, uses := slices.BinarySearch(p.Nodes, node); !uses && before > 0 && after > 0 {
			p.Work[node] = max(p.Work[node], seconds*min(1, after/before))
		}
	}
	j.Work, j.barred, j.widest = p.Work, p.Barred, p.Widest
}

// TakeLoan returns the answer to a report. Each node is lent once, and is the job's from then on only if its reports say so.
func (j *Job) TakeLoan() Loan {
	loan := j.loan
	j.loan.Lent = nil
	return loan
}

// HasLoan reports whether Lend has seen a job since it started.
func (j *Job) HasLoan() bool { return !j.loan.Due.IsZero() }

// setNodes moves a job's reservation to the nodes in two lists.
func (j *Job) setNodes(a, b []int) {
	grant := *j.Grant // others may be reading the old one
	grant.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	j.Grant = &grant
}

// Lend gives each free node to the running job that would end last, of those that would gain by it, and
// sets every running job's Loan. Call it after Start, since a waiting job has the first claim. now is by the clock of a Lag.
//
// Its time grows with the jobs and their widths, and not with their tasks.
func Lend(jobs []*Job, c Cluster, now time.Time) {
	jobs = slices.SortedFunc(slices.Values(jobs), byDue)
	v, ahead, byUser := newView(new(Job), jobs, c), map[int]float64{}, map[string][]*Job{}
	for _, job := range jobs {
		byUser[job.User] = append(byUser[job.User], job)
	}
	leastBusy := slices.DeleteFunc(slices.Collect(maps.Values(v.nodes)), func(n *node) bool { return c.Unfit[n.id] })
	slices.SortFunc(leastBusy, func(a, b *node) int { return cmp.Or(cmp.Compare(a.all, b.all), b.id-a.id) })
	standby := idsOf(leastBusy[:min(len(leastBusy), mostStandby)])

	var borrowers []*borrower
	firstClaim := true // no job that is due earlier waits to start
	for _, job := range jobs {
		if job.Grant == nil {
			firstClaim = firstClaim && job.Lack != nil // free nodes would not start one that lacks room
			continue
		}
		b := newBorrower(job, ahead)
		for node, seconds := range job.Work {
			ahead[node] += seconds
		}
		// What is left of a job is due no later than a new job of twice that size would be, so its last tasks are not passed.
		rest := &Job{ID: job.ID, User: job.User, Size: 2 * size(b.work/float64(max(1, b.width)), b.work/float64(max(1, len(v.nodes))))}
		if due := Deadline(rest, now, byUser[job.User]); b.work > 0 && due.Before(job.Due) {
			job.Due = due
		}
		// No job that is here wants a free node, so work there delays only those to come. Moves between busy nodes delay one more.
		coming := c.rivals(job, 0)
		rivals := min(c.rivals(job, len(byUser)-1), coming+1)
		job.loan.Due, job.loan.Standby, job.loan.Crowding = job.Due, standby, c.toll(job, rivals, rivals)*float64(b.width)
		if b.wanted = min(b.bestWidth(c.freeToll(coming)), job.widest) + b.heldUp(); b.wanted > b.width && firstClaim && job.Work != nil {
			borrowers = append(borrowers, b)
		}
	}
	for _, n := range leastBusy {
		var neediest *borrower
		for _, b := range borrowers {
			if b.mayTake(n) && (neediest == nil || b.seconds() > neediest.seconds()) {
				neediest = b
			}
		}
		if neediest != nil {
			neediest.width++
			neediest.Work[n.id], neediest.loan.Lent = neediest.seconds(), append(slices.Clip(neediest.loan.Lent), n.id)
		}
	}
	for _, b := range borrowers {
		b.setNodes(b.Grant.Nodes, b.loan.Lent)
	}
}

// borrower is a running job as the pool finds it.
type borrower struct {
	*Job
	work, wait    float64 // over all its nodes
	width, wanted int
}

// newBorrower also sets the Waits of a job's loan, from the work that is due before it.
func newBorrower(job *Job, ahead map[int]float64) *borrower {
	b, waits := &borrower{Job: job, width: len(job.Grant.Nodes)}, map[int]float64{}
	for _, node := range job.Grant.Nodes {
		if b.work += job.Work[node]; ahead[node] > nearlyFree {
			waits[node], b.wait = ahead[node], b.wait+ahead[node]
		}
	}
	job.loan.Waits = waits
	return b
}

// seconds returns how soon the job would end.
func (b *borrower) seconds() float64 { return (b.work + b.wait) / float64(max(1, b.width)) }

// heldUp counts the job's nodes that will not even begin on their tasks before the rest could end them, and so need stand-ins.
func (b *borrower) heldUp() (nodes int) {
	for node, wait := range b.loan.Waits {
		if wait > b.seconds() && b.Work[node] > 0 && b.Grant.Scales != nil {
			nodes++
		}
	}
	return nodes
}

// bestWidth returns the width at which the rest of the job has the least price, by the formula of view.price.
func (b *borrower) bestWidth(toll float64) (width int) {
	scales, least := b.Grant.Scales, math.Inf(1)
	for len(scales) > 1 && scales[1].Nodes <= b.width {
		scales = scales[1:]
	}
	for k, s := range scales {
		price := b.seconds()*s.Seconds/scales[0].Seconds + toll*b.work*s.Work/scales[0].Work
		if k > 0 {
			price += widening
		}
		if price < least {
			least, width = price, s.Nodes
		}
	}
	return width
}

// mayTake reports whether a node is free for the job, and the job has enough for it to do.
func (b *borrower) mayTake(n *node) bool {
	return n.all <= nearlyFree && b.width < b.wanted && b.work+b.wait > leastShare*float64(b.width+1) &&
		!b.Grant.has(n.id) && n.fits(b.Grant.Memory) && !slices.Contains(b.barred, n.id)
}

func byDue(a, b *Job) int { return cmp.Or(a.Due.Compare(b.Due), cmp.Compare(a.ID, b.ID)) }
