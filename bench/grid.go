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
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// The values on a grid's axes, beside Layouts. A job that is named after a method makes voltages by that method.
var (
	GridCodings = []string{"8bit", "float32"}
	GridJobs    = []string{"voltages", "fold", "search", method.Subbands, method.Transpose}
	// GridPlans can be forced: a method, a way to make the second copy, or a placement.
	GridPlans      = slices.Concat([]string{method.Subbands, method.Transpose, api.Sent, api.Computed}, gridPlacements)
	gridPlacements = []string{plan.Stay, plan.Spread, plan.Naive, plan.Cache, plan.Rebalance}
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
	// Sweep is a share of the signal's length. 0 stands for 2^20 samples, or a sixteenth if that is less.
	Sweep float64 `json:"sweep"`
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
	Tails   []float64    `json:"tails"` // each job's Tail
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

// Tail is the median of the jobs' Tails.
func (t Trial) Tail() float64 { return Quantile(t.Tails, 0.5) }

func (at Case) String() string {
	return fmt.Sprintf("2^%d %-7s %-9s %-9s sweep %-6.2g", at.Log2, at.Coding, at.Layout, at.Job, float64(at.sweep())/float64(int64(1)<<at.Log2))
}

// sweep returns the case's sweep in samples.
func (at Case) sweep() int64 {
	return cmp.Or(int64(at.Sweep*float64(int64(1)<<at.Log2)), 1<<min(20, at.Log2-4))
}

func (o Outcome) String() string {
	line := fmt.Sprintf("%v %-12s %6.3f s (first %.3f)  /best %.2f  predicted %.2f  tail %2.0f%% |",
		o.Case, o.Chosen.Plan, o.Chosen.Seconds, o.Chosen.Jobs[0].Seconds, o.OverBest(), o.Chosen.Predicted(), 100*o.Chosen.Tail())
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
	// The pulsar's own sweep is short, since a long one is dear to generate.
	o := Observation{Samples: 1 << at.Log2, DM: Band{}.DMFor(Case{Log2: at.Log2}.sweep()), Float: at.Coding == "float32", Seed: g.seed}
	sample, err := g.sample(ctx, at, o)
	if err != nil {
		return out, err
	}
	if o.Distribution, err = LayOut(ctx, g.Client, at.Layout, g.Packed); err != nil {
		return out, err
	}
	// The planner's choice and a forced rebalance each have a signal to themselves.
	inputs := make([]*Stored, 2)
	if at.Layout != Even && slices.Contains(g.Plans, plan.Rebalance) {
		inputs = append(inputs, nil)
	}
	for i := range inputs {
		if inputs[i], err = o.Ingest(ctx, g.Client, nil); err != nil {
			return out, err
		}
		defer func() { err = errors.Join(err, inputs[i].Drop(context.WithoutCancel(ctx), g.Client)) }()
	}
	forced, err := g.forced(ctx, at.request(inputs[1]), at.Layout != Even)
	if err != nil {
		return out, err
	}
	requests := append([]client.JobRequest{at.request(inputs[0])}, forced...)
	if last := &requests[len(requests)-1]; last.Placement == plan.Rebalance {
		last.Input = inputs[2].Name
	}
	warmUp := at.request(inputs[1]) // the first job after an ingest is slow
	warmUp.Placement = plan.Spread
	if _, _, err := g.try(ctx, warmUp, sample); err != nil {
		return out, err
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
	dm := Band{}.DMFor(at.sweep())
	r := client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{dm}}, Input: input.Name}
	if at.Sweep > 0 {
		r.Edges = "pad" // trimming would leave little or nothing
	}
	switch at.Job {
	case method.Subbands, method.Transpose:
		r.Method = at.Job
	case "search":
		r.DMs = floats.Span(make([]float64, searchDMs), dm, 1.1*dm)
		fallthrough
	case "fold":
		r.Output, r.Channels, r.Period = signal.Profile, 16, 1e-3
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
	for _, name := range GridPlans {
		if !slices.Contains(g.Plans, name) || !packed && (name == plan.Cache || name == plan.Rebalance) {
			continue
		}
		for _, forced := range force(r, name, widths) {
			if _, err := g.Client.Explain(ctx, forced); err == nil {
				all = append(all, forced)
			} else if forced.Method == r.Method || !errors.Is(err, errs.Invalid) { // or else that method can't do the job
				return nil, err
			}
		}
	}
	return all, nil
}

// force returns the requests that force one of GridPlans. A forced method or copy is spread
// as the planner likes, since it might otherwise move the signal that the rest are timed on.
func force(r client.JobRequest, name string, widths []int) (all []client.JobRequest) {
	r.Placement = plan.Spread
	switch name {
	case plan.Spread:
		for _, r.Width = range widths {
			all = append(all, r)
		}
		return all
	case method.Subbands, method.Transpose:
		if r.Method != "" {
			return nil
		}
		r.Method = name
	case api.Sent, api.Computed:
		if r.Output == signal.Profile {
			return nil
		}
		r.SecondCopy = name
	default:
		r.Placement = name
	}
	return []client.JobRequest{r}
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
			job, tail, err := g.try(ctx, *r, sample)
			if err != nil {
				return nil, err
			}
			if t.Plan == "" || rebalanced(job) || i == 0 && job.Placement == plan.Cache {
				if t.Plan = planName(job); r.Method != requests[0].Method || r.SecondCopy != "" {
					t.Plan = fmt.Sprint(cmp.Or(r.SecondCopy, r.Method), job.Nodes)
				}
			}
			if rebalanced(job) {
				r.Placement = ""
			}
			t.Jobs, t.Tails = append(t.Jobs, job), append(t.Tails, tail)
			t.Seconds += (job.Seconds - t.Seconds) / float64(len(t.Jobs))
		}
	}
	return trials, nil
}

func planName(job client.Job) string { return fmt.Sprint(job.Placement, job.Nodes) }

// stageTimes prints each stage's seconds, its prediction and its nodes.
func stageTimes(job client.Job) (text string) {
	for _, stage := range job.Stages {
		text += fmt.Sprintf(" %s %.3f (%.3f) on %d", stage.Name, stage.Seconds, stage.PredictedSeconds, stage.Nodes)
	}
	return text
}

// try runs, checks and logs one job, and returns its Tail too.
func (g *Grid) try(ctx context.Context, r client.JobRequest, sample *Sample) (job client.Job, tail float64, err error) {
	if job, err = g.Hogs.run(ctx, g.Client, r); err != nil {
		return job, 0, err
	}
	timeline, err := g.Client.Timeline(ctx, job.ID)
	if err != nil {
		return job, 0, err
	}
	tail = Tail(job, timeline)
	fmt.Fprintf(g.Log, "  %-9s %-11s %s, copy %s, %d tasks, %d redone, %.0f MB moved: %.3f s (predicted %.3f), tail %.0f%%;%s\n", cmp.Or(r.Placement, plan.Auto),
		planName(job), job.Method, job.SecondCopy, job.Tasks, job.TasksRedone, float64(job.WireBytes)/1e6, job.Seconds, job.PredictedSeconds, 100*tail, stageTimes(job))
	return job, tail, sample.checkAll(ctx, g.Client, job)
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
