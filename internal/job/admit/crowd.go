package admit

import (
	"cmp"
	"maps"
	"slices"
)

// This file has the price of a job's work to the other users, which is what makes jobs narrow in a crowd (journal/price-of-work.md).

const (
	// thrift weighs the delay that a job causes to each other user against its own time.
	// It is more than 1 because that delay is passed on to jobs that have yet to come.
	thrift = 3
	// mostExpected is how many users may count who have no job yet, and crowdExpected the same for a job that goes in turn.
	mostExpected, crowdExpected = 2, 6
	// More than throng users fill the cluster. Thrift then grows with their number, up to mostFullness times.
	throng, mostFullness = 3, 4
	// A toll may delay a job by mostStretch times its length, or by leastStretch seconds if that is more.
	mostStretch, leastStretch = 2, 1.5
)

// inTurn is 1 for a brief job, which few newcomers pass, so that its work delays them all. It tends to 0 for a large one, which they do pass.
func (j *Job) inTurn() float64 { return brief / max(brief, j.size()) }

// tollAmong returns the toll on a job's work, if it starts beside some others.
func (c Cluster) tollAmong(job *Job, jobs []*Job) float64 {
	users := map[string]float64{} // how much each counts, even in a surge
	for _, other := range jobs {
		// A job that is due long after this one loses little by its work, and may be one of a flood.
		soon := other.Due.Sub(job.Due).Seconds() <= DeadlineFactor*job.Length
		if soon && other.User != job.User && (other.Grant == nil || len(other.Work) > 0) { // or else it only has to commit
			users[other.User] = max(users[other.User], overlap(job, other))
		}
	}
	// Users also stand for those who will come after them. In a surge fewer will, and a long job will soon have the cluster to itself.
	rivals := 0.0
	for _, user := range slices.Sorted(maps.Keys(users)) {
		rivals += users[user]
	}
	rivals = max(rivals, c.rivals(job, len(users)))
	return c.toll(job, rivals, max(rivals, float64(len(users))))
}

// rivals returns how many users a job's work delays at least, if so many others have jobs. Even in a lull, a few of the usual crowd are on their way.
func (c Cluster) rivals(job *Job, users int) float64 {
	expected := mostExpected + (crowdExpected-mostExpected)*job.inTurn()
	return max(float64(users)-c.Surge, min(c.Usual-1, float64(users)+expected), 0)
}

// overlap returns the part of a job's work that another must be there for. One that is due earlier is half done, on average.
func overlap(job, other *Job) float64 {
	if other.Due.After(job.Due) || other.Length >= 2*job.Length {
		return 1
	}
	return other.Length / 2 / job.Length
}

// freeToll returns the price of a node-second on a free node. Spread over the cluster, it is what each of so many users is delayed by.
func (c Cluster) freeToll(rivals float64) float64 {
	return thrift * rivals / float64(max(1, len(c.Memory)))
}

// toll is the same on any node. The more users fill the cluster, the longer it stays full, and the further a job's delay is passed on.
func (c Cluster) toll(job *Job, rivals, users float64) float64 {
	fullness := min(max(1, users/throng), mostFullness)
	return c.freeToll(rivals) * (1 + (fullness-1)*job.inTurn())
}

// boundThrift limits how narrow a crowd makes a job. A plan that is too slow gets no credit for the work that it saves, so it loses to the quickest.
func (v *view) boundThrift(postings []posting) {
	quickest := slices.MinFunc(postings, func(a, b posting) int { return cmp.Compare(a.own, b.own) })
	limit := quickest.own + max(mostStretch*v.alternatives.Length(), leastStretch)
	for k := range postings {
		if p := &postings[k]; p.own > limit {
			p.Total = max(p.Total, p.own+(quickest.Total-quickest.own))
		}
	}
}
