package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

const (
	// giveUp is the simulated time by which a case is taken to hang.
	giveUp = 3000
	// arrivalGap is the seconds between one user's first job and the next user's.
	arrivalGap = 0.005
)

// world is a case as it runs.
type world struct {
	Case
	clock
	random      *rand.Rand
	mix         mix
	first       *input // the first user's own
	machines    []*machine
	racks       schedule.Racks
	jobs        []*job // unfinished
	transfers   []*transfer
	lag         admit.Lag
	busy        [][]float64 // by reading and node: see watchProcessors
	hogsAt      float64     // when the late hogs start; set by the first job
	lent        float64
	submissions int
	results     []Result
	err         error
}

// simulate returns the results of a case's jobs, in the order in which they ended.
func simulate(c Case) ([]Result, error) {
	if c.Traffic != nil {
		return play(c)
	}
	w := newWorld(c)
	w.seatUsers()
	err := w.run(c.Users * c.Repeats)
	if err == nil && c.Rivals {
		err = w.results[0].race(c.rivals())
	}
	if err != nil || c.CrashAt == 0 {
		return w.results, err
	}
	unharmed := w.results[0].Seconds
	w = newWorld(c)
	w.seatUsers()
	w.after(c.CrashAt*(unharmed-overhead), w.crash)
	if err := w.run(c.Users * c.Repeats); err != nil {
		return nil, err
	}
	w.results[0].Unharmed = unharmed
	return w.results, nil
}

// race sets a result's Rival to the quickest of some cases.
func (r *Result) race(rivals []Case) error {
	for _, rival := range rivals {
		results, err := simulate(rival)
		if errors.Is(err, errs.Invalid) { // that method can't do the job
			continue
		} else if err != nil {
			return err
		}
		if results[0].Timeline = nil; r.Rival == nil || results[0].Seconds < r.Rival.Seconds {
			r.Rival = &results[0]
		}
	}
	return nil
}

func newWorld(c Case) *world {
	w := &world{Case: c, clock: newClock(), racks: schedule.Racks{}, random: rand.New(rand.NewPCG(c.Seed, 1))}
	w.mix = mix{rand.New(rand.NewPCG(c.Seed, 2)), map[string]*input{}}
	if c.Traffic == nil {
		w.first = place(c, "0", w.random)
	}
	for node := range c.Nodes {
		w.machines = append(w.machines, newMachine(node, w.random))
	}
	return w
}

// seatUsers gives each user a signal and a first job.
func (w *world) seatUsers() {
	c, first := w.Case, w.first
	for k := 0; k < c.Nodes && c.Racks > 0; k++ {
		w.racks[first.ring[k]] = fmt.Sprint(k % c.Racks)
	}
	// A tenth of the nodes are afflicted, and one of them holds rows.
	afflicted := w.random.Perm(c.Nodes)[:max(1, (c.Nodes+5)/10)]
	if holder := first.pieces[len(first.pieces)/2].Nodes[0]; !slices.Contains(afflicted, holder) {
		afflicted[0] = holder
	}
	w.afflict(afflicted)
	inputs := []*input{first}
	for user := 1; user < c.Users; user++ {
		inputs = append(inputs, place(c, fmt.Sprint(user), w.random))
	}
	for i, in := range inputs {
		w.after(float64(i)*arrivalGap, func() { w.submit(in.name, in) })
	}
}

// afflict gives some nodes the case's load, and all of them its roughness.
func (w *world) afflict(nodes []int) {
	for _, node := range nodes {
		w.machines[node].afflict(w.Load)
	}
	if w.Rough {
		w.roughen()
	}
}

// relieve ends a hog that the planner was told of.
func (w *world) relieve(m *machine) {
	w.slow(&m.cpu, m.report.CPU)
	m.report.CPU = 1
}

// run goes on until so many jobs have ended.
func (w *world) run(jobs int) error {
	deadline := w.now + giveUp
	if w.Traffic != nil {
		deadline += w.Traffic.Span
	}
	for w.err == nil && len(w.results) < jobs {
		if w.step(); w.now > deadline {
			w.err = fmt.Errorf("a job had not ended after %d s", giveUp)
		}
	}
	if w.err != nil {
		return fmt.Errorf("%s: %w", w.Name, w.err)
	}
	return nil
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// dateOf returns the time of day, some seconds into a case.
func dateOf(seconds float64) time.Time { return time.Unix(0, int64(duration(seconds))) }

func secondsOf(date time.Time) float64 { return float64(date.UnixNano()) / 1e9 }

// Reachable implements dispatch.Cluster, as do the next three.
func (w *world) Reachable(node int) bool   { return !w.machines[node].down }
func (w *world) FailedDisks() map[int]bool { return nil }

func (w *world) Spared() []int {
	seats := make([]int, w.Seats)
	for node := range seats {
		seats[node] = node
	}
	return plan.Spared(seats, w.Nodes, cores)
}

func (w *world) Up() (nodes []int) {
	for _, report := range w.reports() {
		nodes = append(nodes, report.Node)
	}
	return nodes
}

// reports returns those of the nodes that are up.
func (w *world) reports() (reports []load.Report) {
	for _, m := range w.machines {
		if !m.down {
			reports = append(reports, m.report)
		}
	}
	return reports
}

// submit makes a user's next job, on their own input unless the case is Mixed.
func (w *world) submit(user string, in *input) {
	j := &job{world: w, Case: w.Case, user: user, input: in, submitted: w.now}
	if w.submissions++; w.Mixed {
		j.Case, j.input = w.mix.draw(w.Case)
	}
	j.args = j.Case.args()
	w.offer(j)
}

// offer prices a job, and gives it to the admitter.
func (w *world) offer(j *job) {
	if err := j.price(); err != nil {
		w.err = err
		return
	}
	j.input.uses++
	now := dateOf(w.now)
	j.admitted.Due = admit.Deadline(&j.admitted, now.Add(-w.lag.Advance(now, w.queue())), w.queue())
	w.jobs = append(w.jobs, j)
	w.startJobs()
}

// queue lists the unfinished jobs for the admitter.
func (w *world) queue() (jobs []*admit.Job) {
	for _, j := range w.jobs {
		jobs = append(jobs, &j.admitted)
	}
	return jobs
}

// cluster returns that as the admitter sees it, and the time by its clock.
func (w *world) cluster() (admit.Cluster, time.Time) {
	cluster, now := admit.ClusterOf(w.reports()), dateOf(w.now)
	now = now.Add(-w.lag.Advance(now, w.queue()))
	cluster.Usual, cluster.Surge = w.lag.Crowd()
	for _, node := range w.Spared() {
		cluster.Unfit[node] = true
	}
	return cluster, now
}

// lend gives free nodes to the jobs that wait, and then to those that run.
func (w *world) lend() {
	w.startJobs()
	cluster, now := w.cluster()
	admit.Lend(w.queue(), cluster, now)
	w.lent = w.now
}

func (w *world) startJobs() {
	cluster, _ := w.cluster()
	started := admit.Start(w.queue(), cluster)
	for _, j := range w.jobs {
		if slices.Contains(started, &j.admitted) && w.err == nil {
			w.err = j.start()
		}
	}
}

// startHogs has the late hogs start after some seconds, unless their time is already set.
func (w *world) startHogs(seconds float64) {
	if w.hogsAt > 0 {
		return
	}
	w.hogsAt = w.now + seconds
	w.after(seconds, func() {
		for _, m := range w.machines {
			if m.hoggedLater {
				w.slow(&m.cpu, hogged)
				m.hoggedLater = false
			}
		}
	})
}

// end records a job, and has its user submit the next.
func (w *world) end(j *job) {
	w.results = append(w.results, j.result)
	w.jobs = slices.DeleteFunc(w.jobs, func(other *job) bool { return other == j })
	w.startJobs()
	if w.Mixed && w.submissions < w.Users*w.Repeats || !w.Mixed && j.input.uses < w.Repeats {
		w.submit(j.user, j.input)
	}
}
