// Package admit is the pool of all jobs and nodes. It decides when each job is due, when it starts, on which
// nodes, and which free nodes it is lent as it runs (journal/one-pool.md).
//
// A job is given nodes that have no earlier work, and gives each back by reporting that it has none for it.
// So most nodes work for one job at a time. Where tasks do meet, the one that is due first goes first.
//
// The package reads no clock. Every decision is a function of the list of unfinished jobs,
// or of a Lag that starts from that list, so a node that takes over admission has nothing to rebuild.
package admit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

const (
	// DeadlineFactor is how many times its size a job is given until it is due.
	DeadlineFactor = 8
	// A user's first brief seconds of size count only for briefShare. So the jobs of a crowd go nearly in turn, and none is passed again and again.
	brief, briefShare = 0.67, 0.05
	// narrowLength is the part of a job's length that its size may leave out. A longer job holds its nodes, however few.
	narrowLength = 3
	// horizon is the seconds of earlier work below which nodes are ready for a job, unless a quarter of its length is more.
	// It outlasts the job's start and the time between reports. A job that started sooner would be tied to nodes that may not be the first to come free.
	horizon = 0.8
	// ownHorizon is the same for the work of a job's own user, on the nodes that it would get, unless half of its
	// own time is more. More of one user's jobs at once end no sooner, and slow everyone's calls (journal/floods.md).
	ownHorizon = 0.1
	// mostOwn is how many of one user's earlier jobs may be on a job's nodes, or committing, before it waits, however little work they report.
	mostOwn = 2
	// oldestReport is the age of a report in the largest cluster. A node whose report is older has stopped answering.
	oldestReport = 15 * time.Second
	// mostPassed is how many waiting jobs one may pass, unless it is brief beside their waits.
	mostPassed = 16
)

// Job is an unfinished job as admission sees it.
type Job struct {
	ID, User string
	Length   float64 // its seconds on an idle cluster
	Size     float64 // see SizeOf; its Length if 0
	Due      time.Time
	// Alternatives has the ways to run it. It is needed until the job starts.
	Alternatives *plan.Alternatives
	// Grant is nil until then.
	Grant *Grant
	// Age is the seconds since it started, or until then since it was submitted.
	Age float64
	// Lack says what room it waited for at the last Start. It is nil if the job only waits for its turn.
	Lack error
	// Work has the seconds that it still needs of each node. It is nil while its driver is not heard, and the job is then lent nothing.
	Work map[int]float64
	// loan is what Lend has for its driver, and barred and widest are from its last Progress.
	loan   Loan
	barred []int
	widest int
	// Written is the bytes of its grant's Disk that it has taken for good, and that are therefore no longer free.
	Written int64
	// lent is the disk of the small jobs that have started in its reservation. A new admitter counts afresh.
	lent int64
}

// Grant is what a job is given.
type Grant struct {
	Plan  int   `json:"plan"` // among its alternatives
	Nodes []int `json:"nodes"`
	// Crowding is the delay to other users, as it is priced, from a second's work on each of the nodes.
	Crowding float64 `json:"crowding,omitempty"`
	// Wait is the seconds of work that is due earlier on the nodes.
	Wait float64 `json:"wait,omitempty"`
	// Scales says what more nodes would do for the job. Without any it is lent none.
	Scales []plan.Scale `json:"scales,omitempty"`
	// Memory is reserved on each of the nodes, and Disk on all of them together.
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
	// Spill is the part of Disk that is for tiles.
	Spill int64 `json:"spill,omitempty"`
}

// Cluster is the nodes that are up.
type Cluster struct {
	Memory map[int]int64 // each one's budget, whether used or not
	Disk   int64         // free on all
	// Spilled is the room that running jobs' tiles have taken, which will be free again.
	Spilled int64
	// Unreported is the bytes that jobs have written so lately that Disk may still count them as free, and ReportAge how late that is.
	Unreported int64
	ReportAge  time.Duration
	// rooms has each node's part of those two, the largest first.
	rooms []int64
	// Usual is how many users have lately had jobs, and Surge how many more have now. See Lag.
	Usual, Surge float64
	// Unfit has the nodes that are not lent to running jobs: the slow ones, and any that the caller adds.
	Unfit map[int]bool
}

// ClusterOf reads the nodes' reports.
func ClusterOf(reports []load.Report) Cluster {
	c := Cluster{Memory: make(map[int]int64, len(reports)), Disk: load.FreeRoom(reports), Unfit: map[int]bool{}}
	for _, node := range load.Hogged(reports) {
		c.Unfit[node] = true
	}
	for i := range reports {
		r := &reports[i]
		if r.Unsound {
			c.Unfit[r.Node] = true
		}
		c.ReportAge = max(c.ReportAge, min(duration(r.Age), oldestReport))
		c.Memory[r.Node], c.Spilled, c.rooms = r.MemoryBudget, c.Spilled+r.Spilled, append(c.rooms, r.DiskFree+r.Spilled)
	}
	slices.Sort(c.rooms)
	slices.Reverse(c.rooms)
	return c
}

// SizeOf returns the seconds for which a job would keep the others from the cluster. That is far less than its length if it needs few nodes.
func SizeOf(t *plan.Alternatives) float64 { return size(t.Length(), cmp.Or(t.Share, t.Length())) }

func size(length, share float64) float64 {
	return min(length, max(share, length-narrowLength))
}

func (j *Job) size() float64 { return cmp.Or(j.Size, j.Length) }

// Deadline returns when a new job is due: DeadlineFactor times as long after its submission as it
// would take if it shared the whole cluster equally with its user's other jobs, or sooner if that is brief.
//
// So small jobs go first, and a user's many jobs delay mostly each other. None starves,
// since no job that is submitted after its deadline can pass it. Both times are by the clock of a Lag.
func Deadline(job *Job, submitted time.Time, jobs []*Job) time.Time {
	seconds := job.size()
	for _, other := range jobs {
		if other.ID != job.ID && other.User == job.User {
			seconds += min(job.size(), other.size())
		}
	}
	return submitted.Add(duration(DeadlineFactor * (seconds - (1-briefShare)*min(seconds, brief))))
}

// Place returns the grant that a job would get if it started now, and the price of each
// of its plans. The grant has no nodes if none that a plan needs is up.
func Place(job *Job, jobs []*Job, c Cluster) (*Grant, []plan.Price) {
	return newView(job, jobs, c).cheapest()
}

// Take starts a job. Until its driver reports, its work is taken to be as it was priced.
func (j *Job) Take(g *Grant) {
	j.Grant, j.Work, j.Written, j.Age, j.Lack = g, make(map[int]float64, len(g.Nodes)), 0, 0, nil
	if len(g.Nodes) == 0 {
		return
	}
	alt := j.Alternatives.Plans[g.Plan]
	for _, node := range j.Alternatives.Holders {
		j.Work[node] = alt.Serving / float64(max(1, len(j.Alternatives.Holders)-alt.Holders))
	}
	for _, node := range g.Nodes {
		j.Work[node] = (alt.Work - alt.Serving) / float64(len(g.Nodes))
	}
}

func (g *Grant) has(node int) bool {
	_, found := slices.BinarySearch(g.Nodes, node)
	return found
}
