package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// The values on a grid's axes. A paired or scattered signal has its first
// copies on a few segments, and mirrors of that kind.
var (
	GridCodings = []string{"8bit", "float32"}
	GridLayouts = []string{"even", "paired", "scattered"}
	GridJobs    = []string{method.Subbands, method.Transpose, "fold", "search"}
	GridPlans   = []string{plan.Stay, plan.Spread, plan.Naive, plan.Rebalance}
)

// searchDMs is how many DMs a search folds: much arithmetic for each byte read.
const searchDMs = 4

// hopeless is how much slower than the planner's choice a forced plan must
// be for it not to be repeated.
const hopeless = 1.5

// Case is one point of a grid.
type Case struct {
	Log2   int    `json:"log2"`
	Coding string `json:"coding"`
	Layout string `json:"layout"`
	Job    string `json:"job"`
}

// Grid sets the planner's choices against forced plans.
//
// A plan's score is the mean time of Repeats jobs on one signal, so a rebalance
// pays for its move once. The planner gets a fresh signal, and no more warning
// of the repeats than real use would give.
type Grid struct {
	Client  *client.Client
	Plans   []string // to force
	Widths  []int    // of forced spreads; none means all, half and a quarter of the nodes
	Packed  int      // the segments of a packed signal
	Repeats int
	Hogs    Hogs
	Log     io.Writer // gets a line for each job

	seed    uint64
	samples map[Case]*Sample // with no Layout, which a result does not depend on
}

// Trial is how one plan did.
type Trial struct {
	Plan    string       `json:"plan"`
	Seconds float64      `json:"seconds"`
	Jobs    []client.Job `json:"jobs"`
}

// Outcome is how a case went.
type Outcome struct {
	Case
	Chosen Trial   `json:"chosen"`
	Forced []Trial `json:"forced"` // best first
}

// OverBest is the time of the planner's choice over that of the best forced plan.
func (o Outcome) OverBest() float64 {
	if len(o.Forced) == 0 {
		return 1
	}
	return o.Chosen.Seconds / o.Forced[0].Seconds
}

// Predicted is the median of predicted over actual time.
func (t Trial) Predicted() float64 {
	var ratios []float64
	for _, job := range t.Jobs {
		ratios = append(ratios, job.PredictedSeconds/job.Seconds)
	}
	return Quantile(ratios, 0.5)
}

func (o Outcome) String() string {
	line := fmt.Sprintf("2^%d %-7s %-9s %-9s %-12s %6.3f s  /best %.2f  predicted %.2f |",
		o.Log2, o.Coding, o.Layout, o.Job, o.Chosen.Plan, o.Chosen.Seconds, o.OverBest(), o.Chosen.Predicted())
	for _, t := range o.Forced {
		line += fmt.Sprintf(" %s %.2f", t.Plan, t.Seconds/o.Chosen.Seconds)
	}
	return line
}

// Run measures one case.
func (g *Grid) Run(ctx context.Context, at Case) (out Outcome, err error) {
	if g.samples == nil {
		g.seed, g.samples = rand.Uint64(), map[Case]*Sample{}
	}
	o := Observation{Samples: 1 << at.Log2, DM: Band{}.DMFor(1 << min(20, at.Log2-4)), Float: at.Coding == "float32", Seed: g.seed}
	sample, err := g.sample(ctx, at, o)
	if err != nil {
		return out, err
	}
	if at.Layout != "even" {
		o.Mirrors = at.Layout
		if o.OnSegments, err = Packed(ctx, g.Client, g.Packed); err != nil {
			return out, err
		}
	}
	// The planner's choice and a forced rebalance each have a signal to themselves.
	inputs := make([]*Stored, 3)
	for i := range inputs {
		if inputs[i], err = o.Ingest(ctx, g.Client, nil); err != nil {
			return out, err
		}
		defer func() { err = errors.Join(err, inputs[i].Drop(context.WithoutCancel(ctx), g.Client)) }()
	}
	forced, err := g.forced(ctx, at.request(inputs[1]), at.Layout != "even")
	if err != nil {
		return out, err
	}
	requests := append([]client.JobRequest{at.request(inputs[0])}, forced...)
	if last := &requests[len(requests)-1]; last.Placement == plan.Rebalance {
		last.Input = inputs[2].Name
	}
	if len(forced) > 0 && forced[0].Placement != plan.Rebalance {
		if _, err := g.try(ctx, forced[0], sample); err != nil { // untimed: the first job after an ingest is slow
			return out, err
		}
	}
	trials, err := g.compete(ctx, requests, sample)
	if err != nil {
		return out, err
	}
	out = Outcome{at, trials[0], trials[1:]}
	slices.SortFunc(out.Forced, func(a, b Trial) int { return cmp.Compare(a.Seconds, b.Seconds) })
	explained, err := g.Client.Explain(ctx, requests[0])
	fmt.Fprintf(g.Log, "  learnt: %v, %.0f between rooms\n", explained.Rates, explained.Trunk/1e6)
	return out, err
}

func rebalanced(job client.Job) bool { return job.Placement == plan.Rebalance }

func (at Case) request(input *Stored) client.JobRequest {
	r := client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{input.DM}}, Input: input.Name, Method: at.Job}
	if at.Job == "search" {
		r.DMs = floats.Span(make([]float64, searchDMs), input.DM, 1.1*input.DM)
	}
	if at.Job == "fold" || at.Job == "search" {
		r.Method, r.Output, r.Channels, r.Period = "", signal.Profile, 16, 1e-3
	}
	return r
}

// forced lists the plans to force. A rebalance is last.
func (g *Grid) forced(ctx context.Context, r client.JobRequest, packed bool) (all []client.JobRequest, err error) {
	widths := g.Widths
	if len(widths) == 0 {
		nodes, err := g.Client.Nodes(ctx)
		if err != nil {
			return nil, err
		}
		up := len(slices.DeleteFunc(nodes, func(n client.Node) bool { return !n.Up }))
		widths = slices.Compact([]int{up, max(1, up/2), max(1, up/4)})
	}
	for _, r.Placement = range GridPlans {
		switch {
		case !slices.Contains(g.Plans, r.Placement), r.Placement == plan.Rebalance && !packed:
		case r.Placement == plan.Spread:
			for _, width := range widths {
				all = append(all, r)
				all[len(all)-1].Width = width
			}
		default:
			all = append(all, r)
		}
	}
	return all, nil
}

// compete runs the requests in turn, Repeats times over, so that a slow spell of
// the machine falls on them all. The first is the planner's choice.
func (g *Grid) compete(ctx context.Context, requests []client.JobRequest, sample *Sample) ([]Trial, error) {
	trials := make([]Trial, len(requests))
	for round := range g.Repeats {
		for k := range requests {
			i := (k + round) % len(requests)
			t, r := &trials[i], &requests[i]
			if round > 0 && r.Placement != "" && t.Seconds > hopeless*trials[0].Seconds {
				continue
			}
			job, err := g.try(ctx, *r, sample)
			if err != nil {
				return nil, err
			}
			if t.Plan == "" || rebalanced(job) {
				t.Plan = planName(job)
			}
			if rebalanced(job) {
				r.Placement = ""
			}
			t.Jobs = append(t.Jobs, job)
			t.Seconds += (job.Seconds - t.Seconds) / float64(len(t.Jobs))
		}
	}
	return trials, nil
}

func planName(job client.Job) string { return fmt.Sprint(job.Placement, job.Nodes) }

// try runs, checks and logs one job.
func (g *Grid) try(ctx context.Context, r client.JobRequest, sample *Sample) (client.Job, error) {
	job, err := g.Hogs.run(ctx, g.Client, r)
	if err != nil {
		return job, err
	}
	fmt.Fprintf(g.Log, "  %-9s %-11s %s, copy %s, %d tasks, %d redone, %.0f MB moved: %.3f s (predicted %.3f);", cmp.Or(r.Placement, plan.Auto),
		planName(job), job.Method, job.SecondCopy, job.Tasks, job.TasksRedone, float64(job.WireBytes)/1e6, job.Seconds, job.PredictedSeconds)
	for _, stage := range job.Stages {
		fmt.Fprintf(g.Log, " %s %.3f (%.3f) on %d", stage.Name, stage.Seconds, stage.PredictedSeconds, stage.Nodes)
	}
	fmt.Fprintln(g.Log)
	return job, sample.Check(ctx, g.Client, job)
}

// sample returns what a case's results must match. Making it also warms the cluster.
func (g *Grid) sample(ctx context.Context, at Case, o Observation) (sample *Sample, err error) {
	at.Layout = ""
	if sample = g.samples[at]; sample != nil {
		return sample, nil
	}
	input, err := o.Ingest(ctx, g.Client, nil)
	if err != nil {
		return nil, err
	}
	sample, err = input.Sample(ctx, g.Client, at.request(input))
	g.samples[at] = sample
	return sample, errors.Join(err, input.Drop(context.WithoutCancel(ctx), g.Client))
}
