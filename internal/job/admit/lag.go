package admit

import (
	"math"
	"time"
)

// crowdMemory is about how long the usual number of users takes to follow the present one.
const crowdMemory = 10 * time.Second

// Lag keeps deadlines in reach when work falls due faster than it is done. Each user's jobs fall due at a DeadlineFactor-th of the
// cluster's speed, so with more users than that, or on a slow cluster, all would come to be overdue, and no new job could pass any.
//
// So deadlines count from a clock that may run behind the true one, as in fair queueing. It keeps the true time for as long as every
// job has half of its allowance left. Beyond that it runs at one user's share of the true speed, and it catches up when it can.
// It also gains the length of each new job whose user has no other, so a stream of those can't hold it back.
// It never stops or goes back, so no job starves.
//
// The zero Lag starts as far on as the jobs allow. A new admitter therefore needs nothing from the last.
type Lag struct {
	shown time.Time       // by the clock
	at    time.Time       // the true time then
	seen  map[string]bool // the IDs of the jobs then
	// users is how many had jobs then, and usual is its moving mean.
	users, usual float64
}

// Crowd returns how many users have lately had jobs, and how many more have them now.
func (l *Lag) Crowd() (usual, surge float64) { return l.usual, max(0, l.users-l.usual) }

// Advance runs the clock on to now, and returns how far behind it is. Call it whenever the jobs change.
func (l *Lag) Advance(now time.Time, jobs []*Job) time.Duration {
	easy := now // the latest time at which every job has half of its allowance
	jobsOf, seen := map[string]int{}, make(map[string]bool, len(jobs))
	for _, job := range jobs {
		jobsOf[job.User]++
		seen[job.ID] = true
		if half := job.Due.Add(-duration(DeadlineFactor / 2 * job.size())); half.Before(easy) && !job.Due.IsZero() {
			easy = half
		}
	}
	if !l.at.IsZero() {
		l.shown = l.shown.Add(max(0, now.Sub(l.at)) / time.Duration(max(1, len(jobsOf))))
		for _, job := range jobs {
			if !l.seen[job.ID] && jobsOf[job.User] == 1 {
				l.shown = l.shown.Add(duration(job.size()))
			}
		}
	}
	l.usual = l.users + (l.usual-l.users)*math.Exp(-max(0, now.Sub(l.at).Seconds())/crowdMemory.Seconds())
	if l.users = float64(len(jobsOf)); l.at.IsZero() {
		l.usual = l.users
	}
	if l.shown.Before(easy) {
		l.shown = easy
	} else if l.shown.After(now) {
		l.shown = now
	}
	l.at, l.seen = now, seen
	return now.Sub(l.shown)
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
