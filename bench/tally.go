package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Phase is how one phase of a mixed load went. A flood's own jobs count only in FloodJobs.
type Phase struct {
	Name string `json:"name"`
	// Jobs is from submit to commit.
	Jobs  Latency `json:"jobs"`
	Sizes []Size  `json:"sizes"`
	// Each has every job, the slowest first.
	Each    []TimedJob `json:"each"`
	Slowest Slowest    `json:"slowest"`
	// WireBytes is what the jobs sent between nodes, for each sample of their inputs.
	WireBytes float64 `json:"wire_bytes"`
	// These are parts of a job's time.
	Queued   Latency `json:"queued"`
	Planning Latency `json:"planning"`
	Commit   Latency `json:"commit"`
	// OverPredicted is each job's time over its prediction.
	OverPredicted Latency `json:"over_predicted"`
	// Nodes is how many each job ran on.
	Nodes Latency `json:"nodes"`
	// JobsAnHour counts a job by the share of its life in which jobs were still arriving.
	JobsAnHour float64 `json:"jobs_an_hour"`
	FloodJobs  int     `json:"flood_jobs"`
	// Refused and Failed count calls of any kind.
	Refused int `json:"refused"`
	Failed  int `json:"failed"`
	// Skipped counts the background calls that were not made, since too many were unanswered. The waits leave them out.
	Skipped int `json:"skipped"`
	// Tasks are redone when a worker is lost or evicted.
	JobsWithRedone int   `json:"jobs_with_tasks_redone"`
	TasksRedone    int   `json:"tasks_redone"`
	Down           []int `json:"nodes_seen_down"`

	Reads Latency `json:"reads"`
	Lists Latency `json:"lists"`
	Acks  Latency `json:"acknowledgements"`
	// BurstAcks are those of the bursts' own recorders, which also wait for each other on the client's link.
	BurstAcks Latency `json:"burst_acknowledgements"`
	// ClientBusy is the share of the client's processors that it used. Near 1, the waits are the client's own.
	ClientBusy float64 `json:"client_busy"`
}

// TimedJob is a job under load, with its signal and its seconds on an idle cluster.
type TimedJob struct {
	client.Job
	On    string  `json:"on"`
	Alone float64 `json:"alone"`

	on *Recording
	of *step
}

// Slowest is what the slowest twentieth of a phase's jobs waited for.
type Slowest struct {
	// Alone is the median of their seconds on an idle cluster.
	Alone float64 `json:"alone"`
	// Seconds is their time in all. Of that, they awaited Admission for some, and the tasks on their critical paths spent Path.
	// The rest went in the driver's calls, the start and the commit.
	Seconds   float64   `json:"seconds"`
	Admission float64   `json:"admission"`
	Path      api.Spent `json:"path"`
}

func (s Slowest) String() string {
	return fmt.Sprintf("the slowest twentieth take %.2f s alone; they spent %.0f%% awaiting admission, and %.0f%% in tasks on their critical paths: %v",
		s.Alone, 100*s.Admission/s.Seconds, 100*s.Path.Total()/s.Seconds, s.Path)
}

func (j TimedJob) String() string {
	line := fmt.Sprintf("%.2f s (alone %.2f, queued %.2f, planning %.2f, commit %.2f) %s %s %s on %s: %s by %s, copy %s, %.0f MB moved;", j.Seconds, j.Alone,
		j.QueuedSeconds, j.PlanSeconds, j.CommitSeconds, j.ID, j.Request.Op, j.Request.Output, j.On, planName(j.Job), j.Method, j.SecondCopy, float64(j.WireBytes)/1e6)
	return line + stageTimes(j.Job)
}

// slowestPrinted is how many jobs of a phase get a line each.
const slowestPrinted = 5

// Size is how the jobs on signals of one size did.
type Size struct {
	Log2   int     `json:"log2"`
	Loaded Latency `json:"loaded"`
	// Alone is of the same jobs on an idle cluster, and Slowdown of each one's ratio to that.
	Alone    Latency `json:"alone"`
	Slowdown Latency `json:"slowdown"`
}

// Print writes a phase as a table.
func (p Phase) Print(to io.Writer) {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "== %s: %.0f jobs an hour (and %d of a flood), %d calls refused, %d failed, %d skipped, %d tasks redone in %d jobs, nodes seen down %v, client %.0f%% busy\n",
		p.Name, p.JobsAnHour, p.FloodJobs, p.Refused, p.Failed, p.Skipped, p.TasksRedone, p.JobsWithRedone, p.Down, 100*p.ClientBusy)
	fmt.Fprintln(w, "SECONDS\tCOUNT\tP50\tP95\tP99\tALONE P50\tP95\tSLOWDOWN P50\tP95")
	for _, s := range p.Sizes {
		fmt.Fprintf(w, "jobs of 2^%d\t%s\t%.3f\t%.3f\t%.2f\t%.2f\n", s.Log2, s.Loaded, s.Alone.P50, s.Alone.P95, s.Slowdown.P50, s.Slowdown.P95)
	}
	row := func(name string, l Latency) {
		if l.Count > 0 {
			fmt.Fprintf(w, "%s\t%s\t\n", name, l)
		}
	}
	row("all jobs", p.Jobs)
	row("  queued", p.Queued)
	row("  planning", p.Planning)
	row("  commit", p.Commit)
	row("  over the prediction", p.OverPredicted)
	row("  nodes, not seconds", p.Nodes)
	row("reads", p.Reads)
	row("lists", p.Lists)
	row("acknowledgements", p.Acks)
	row("  of bursts", p.BurstAcks)
	if p.Slowest.Seconds > 0 {
		fmt.Fprintf(w, "%.1f wire bytes a sample; %v\n", p.WireBytes, p.Slowest)
	}
	for _, job := range p.Each[:min(slowestPrinted, len(p.Each))] {
		fmt.Fprintln(w, job)
	}
}

// tally collects a phase's figures from many goroutines.
type tally struct {
	until                                 time.Time
	log                                   io.Writer
	jobs, queued, planning, commit, nodes waits
	overPredicted                         waits
	reads, lists, acks, burstAcks         waits

	mu     sync.Mutex // guards the rest
	counts Phase
	inTime float64
	down   map[int]bool
}

type sizeWaits struct{ loaded, alone, slowdown waits }

func newTally(until time.Time, log io.Writer) *tally {
	return &tally{until: until, log: log, down: map[int]bool{}}
}

func (t *tally) addJob(on *Recording, of *step, job client.Job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts.Each = append(t.counts.Each, TimedJob{Job: job, On: on.String(), on: on, of: of})
	t.jobs.add(job.Seconds)
	t.queued.add(job.QueuedSeconds)
	t.planning.add(job.PlanSeconds)
	t.commit.add(job.CommitSeconds)
	t.overPredicted.add(job.Seconds / job.PredictedSeconds)
	t.nodes.add(float64(job.Nodes))
	t.inTime += max(0, 1-max(0, time.Since(t.until).Seconds())/job.Seconds)
	t.counts.TasksRedone += job.TasksRedone
	t.counts.JobsWithRedone += min(1, job.TasksRedone)
}

func (t *tally) addNodes(nodes []client.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range nodes {
		if isDown(n) {
			t.down[n.ID] = true
		}
	}
}

func (t *tally) skip() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts.Skipped++
}

// unlessWrong counts a failure, and returns it only if it was a wrong answer.
func (t *tally) unlessWrong(err error) error {
	if err == nil || errors.Is(err, errs.Corrupt) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if errors.Is(err, errs.Overloaded) {
		t.counts.Refused++
	} else {
		t.counts.Failed++
		fmt.Fprintf(t.log, "%s: %v\n", time.Now().Format(time.TimeOnly), err)
	}
	return nil
}

func (t *tally) slowestFirst() []TimedJob {
	return slices.SortedFunc(slices.Values(t.counts.Each), func(a, b TimedJob) int { return cmp.Compare(b.Seconds, a.Seconds) })
}

func slowestTwentieth(jobs int) int { return (jobs + 19) / 20 }

// traceSlowest adds up the critical paths of the slowest jobs, once all have ended. The cluster keeps only recent jobs' timelines.
func (t *tally) traceSlowest(ctx context.Context, c *client.Client) error {
	for _, job := range t.slowestFirst()[:slowestTwentieth(len(t.counts.Each))] {
		timeline, err := c.Timeline(ctx, job.ID)
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		s := &t.counts.Slowest
		s.Seconds, s.Admission = s.Seconds+job.Seconds, s.Admission+job.QueuedSeconds
		s.Path.Add(CriticalPath(timeline), 1)
	}
	return nil
}

// phase sums up, once all calls have ended.
func (t *tally) phase(name string, span time.Duration) Phase {
	p := t.counts
	p.Each = t.slowestFirst()
	p.Name, p.JobsAnHour, p.Down = name, t.inTime/span.Hours(), slices.Sorted(maps.Keys(t.down))
	p.Jobs, p.Reads, p.Lists, p.Acks = t.jobs.summary(), t.reads.summary(), t.lists.summary(), t.acks.summary()
	p.Queued, p.Planning, p.Commit, p.Nodes = t.queued.summary(), t.planning.summary(), t.commit.summary(), t.nodes.summary()
	p.BurstAcks, p.OverPredicted = t.burstAcks.summary(), t.overPredicted.summary()
	sizes, samples := map[int]*sizeWaits{}, 0.0
	var slowestAlone waits
	for i := range p.Each {
		job := &p.Each[i]
		job.Alone = job.of.alone
		s := cmp.Or(sizes[job.on.Log2], &sizeWaits{})
		sizes[job.on.Log2] = s
		if s.loaded.add(job.Seconds); job.Alone > 0 {
			s.alone.add(job.Alone)
			s.slowdown.add(job.Seconds / job.Alone)
		}
		if i < slowestTwentieth(len(p.Each)) {
			slowestAlone.add(job.Alone)
		}
		samples += float64(job.on.Samples) * float64(job.on.NChan*job.on.NPol)
		p.WireBytes += float64(job.WireBytes)
	}
	for _, log2 := range slices.Sorted(maps.Keys(sizes)) {
		s := sizes[log2]
		p.Sizes = append(p.Sizes, Size{log2, s.loaded.summary(), s.alone.summary(), s.slowdown.summary()})
	}
	p.WireBytes, p.Slowest.Alone = p.WireBytes/max(1, samples), slowestAlone.summary().P50
	return p
}
