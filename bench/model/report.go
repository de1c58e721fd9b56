package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Result is how one job went.
type Result struct {
	Case                   Case
	Plan                   string
	Nodes, Tasks, Channels int
	Samples                float64
	// Seconds is from submission to commit, with the time Queued.
	Seconds, Queued, Predicted, Bound float64
	Tail                              float64 // see bench.Tail
	Wire                              float64 // bytes a sample
	Rival                             *Result `json:",omitempty"` // the best forced plan, if the case has Rivals

	// With a crash, Unharmed is the job's seconds without it. Lost and Redone are the shares of
	// its arithmetic that the node had done, and that were done again.
	Unharmed, Lost, Redone float64
	// Feeding is the share that made the series for the node's tasks, on other nodes. They may have been freed.
	Feeding float64
	// Resending is the longest that another holder's link takes for the rows of which it then has the only copy.
	Resending float64

	// These are set if the case has Traffic. Number is the job's among the offers.
	Number    int
	Submitted float64
	Path      api.Spent // see bench.CriticalPath
	Waits     []Wait    `json:",omitempty"`
	Idle      float64   // the nodes' mean share, while the case's jobs arrived
	Alone     float64   // its seconds, if it was among the slowest

	Thinking float64 // the seconds of a core that the driver's loop was charged
	Counted  Counted
	Real     Real
	Timeline []client.Span `json:",omitempty"`
}

// describe records what is known when a job starts.
func (r *Result) describe(j *job) {
	c := &j.choice
	r.Case, r.Queued, r.Predicted = j.Case, j.now-j.submitted, c.Seconds
	r.Submitted, r.Samples, r.Channels = j.submitted, j.input.samples(), j.input.metas[0].NChan
	if j.Traffic == nil {
		r.Bound = bound(j)
	}
	r.Plan, r.Nodes = fmt.Sprint(c.Placement, len(c.Nodes)), len(c.Nodes)
	if c.Shape.Twice {
		r.Plan += " twice"
	}
	for _, st := range j.stages {
		r.Plan, r.Tasks = r.Plan+fmt.Sprintf(" %s:%d", st.Name, st.Tasks), r.Tasks+st.Tasks
	}
}

// A measure is one line of a report. It is NaN for a job that it doesn't apply to.
type measure struct {
	name string
	of   func(*Result) float64
}

var (
	overPrediction = measure{"time over prediction", func(r *Result) float64 { return r.Seconds / r.Predicted }}
	overBound      = measure{"time over bound", func(r *Result) float64 { return r.Seconds / r.Bound }}
	overRival      = measure{"time over the best forced plan's", func(r *Result) float64 { return onlyIf(r.Rival != nil, r.Seconds/cmp.Or(r.Rival, r).Seconds) }}
	// overOneShare is 1 if a crash costs as much as never having had the node.
	overOneShare = measure{"time over that with no crash, less one node", func(r *Result) float64 {
		return onlyIf(r.Unharmed > 0 && r.Nodes > 1, r.Seconds/r.Unharmed*(1-1/float64(r.Nodes)))
	}}
	// overOneNode is 1 if a single node makes up for the lost one. A node's share takes it as long as the job, unless the rows come more slowly.
	overOneNode = measure{"time over that with the lost share done again by one node", func(r *Result) float64 {
		return onlyIf(r.Unharmed > 0, r.Seconds/(r.Unharmed+max(r.Unharmed, r.Resending)))
	}}
	redone    = measure{"work redone over the lost node's", func(r *Result) float64 { return onlyIf(r.Lost > 0, r.Redone/r.Lost) }}
	redoneFed = measure{"the same, with the tasks that fed it", func(r *Result) float64 { return onlyIf(r.Lost > 0, r.Redone/(r.Lost+r.Feeding)) }}

	// ranked are the measures whose worst cases a report can list.
	ranked = []measure{overPrediction, overBound, overRival, overOneShare, overOneNode, redone, redoneFed, {"seconds", seconds}}
	others = []measure{
		{"seconds, quiet and even", func(r *Result) float64 { return onlyIf(r.quiet(), r.Seconds) }},
		{"share after the median node, quiet and even", func(r *Result) float64 { return onlyIf(r.quiet(), r.Tail) }},
		{"wire bytes a sample", func(r *Result) float64 { return onlyIf(r.Wire > 0, r.Wire) }},
		{"share for which the driver's loop is busy", func(r *Result) float64 { return r.Thinking / r.Seconds }},
		{"its charge over this machine's time", func(r *Result) float64 { return r.Thinking * usual.Compute / r.Real.Loop }},
		{"planning on this machine, ms", func(r *Result) float64 { return 1e3 * r.Real.Planning }},
	}
)

func (r *Result) quiet() bool { return r.Case.Layout == "even" && r.Case.Load == "none" }

func onlyIf(applies bool, value float64) float64 {
	if !applies {
		return math.NaN()
	}
	return value
}

func (m measure) values(results []Result) (values []float64) {
	for i := range results {
		if value := m.of(&results[i]); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	return values
}

// worst returns the n results with the largest values, the largest first.
func (m measure) worst(results []Result, n int) []Result {
	sorted := slices.SortedStableFunc(slices.Values(results), func(a, b Result) int { return cmp.Compare(m.of(&b), m.of(&a)) })
	return sorted[:min(n, len(m.values(results)))]
}

func (r Result) String() string {
	text := fmt.Sprintf("%-42s %6.2f s, predicted %.2f, bound %.2f, wire %.1f: %s", r.Case.Name, r.Seconds, r.Predicted, r.Bound, r.Wire, r.Plan)
	if rival := r.Rival; rival != nil {
		text += fmt.Sprintf("; forced %.2f s, predicted %.2f: %s", rival.Seconds, rival.Predicted, rival.Plan)
	}
	return text
}

// report prints each measure over all the results, and then some of the worst.
func report(to io.Writer, results []Result, worst int) error {
	if len(results) > 0 && results[0].Case.Traffic != nil {
		return reportTraffic(to, results, worst)
	}
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d JOBS\tMEDIAN, P95, WORST\tGEOMETRIC MEAN\n", len(results))
	for _, m := range slices.Concat(ranked, others) {
		if values := m.values(results); len(values) > 0 {
			fmt.Fprintf(w, "%s\t%s\t%.3f\n", m.name, bench.Spread(values), stat.GeometricMean(values, nil))
		}
	}
	for _, m := range ranked {
		for _, r := range m.worst(results, worst) {
			fmt.Fprintf(w, "%s %5.2f  %v\n", m.name, m.of(&r), r)
		}
	}
	return w.Flush()
}
