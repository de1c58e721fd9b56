package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/bench"
)

// A figure is one line of a report on some traffic. It is worked out from all the jobs of one case.
type figure struct {
	name string
	// measured is what a crowd gave on 75 machines, with commit f4416be1 (journal/crowd-in-the-model.md).
	measured string
	of       func(jobs []Result) float64
}

func seconds(r *Result) float64 { return r.Seconds }

var (
	p95       = figure{"p95 seconds", "11.1", overJobs(0.95, seconds)}
	overAlone = figure{"the p95 over that", "8.5", func(jobs []Result) float64 { return p95.of(jobs) / alone.of(jobs) }}
	alone     = figure{"median seconds alone of the slowest twentieth", "1.3", overSlowest(func(r *Result) float64 { return r.Alone })}

	figures = []figure{
		{"jobs", "", func(jobs []Result) float64 { return float64(len(jobs)) }},
		{"p50 seconds", "2.6", overJobs(0.5, seconds)},
		p95,
		{"worst", "21.2", overJobs(1, seconds)},
		alone, overAlone,
		{"% of their time: queued on a node", "37", onPaths(func(r *Result) float64 { return r.Path.Queued })},
		{"  reading rows", "19", onPaths(func(r *Result) float64 { return r.Path.Reading })},
		{"  in calls, the start and the commit", "17", onPaths(func(r *Result) float64 { return r.Seconds - r.Queued - r.Path.Total() })},
		{"  preempted", "14", onPaths(func(r *Result) float64 { return r.Path.Preempted })},
		{"  fetching and storing", "8", onPaths(func(r *Result) float64 { return r.Path.Fetching + r.Path.Storing })},
		{"  in arithmetic", "4", onPaths(func(r *Result) float64 { return r.Path.Computing })},
		{"  being planned, or awaiting admission", "", onPaths(func(r *Result) float64 { return r.Queued })},
		{"seconds of their long waits", "2.4", inWaits(func(w Wait) float64 { return w.Queued })},
		{"  ms of arithmetic", "34", inWaits(func(w Wait) float64 { return 1e3 * w.Computing })},
		{"  % idle then: that node", "5", inWaits(func(w Wait) float64 { return 100 * w.OwnIdle })},
		{"  the cluster", "24", inWaits(func(w Wait) float64 { return 100 * w.Idle })},
		{"  nodes over 30% idle", "23", inWaits(func(w Wait) float64 { return w.Free })},
		{"% idle while jobs arrive", "", func(jobs []Result) float64 { return 100 * jobs[0].Idle }},
		{"wire bytes a sample", "12.8", func(jobs []Result) float64 {
			return sum(jobs, func(r *Result) float64 { return r.Wire * r.Samples }) / sum(jobs, func(r *Result) float64 { return r.Samples })
		}},
		{"the median job's tasks", "632", overJobs(0.5, func(r *Result) float64 { return float64(r.Tasks) })},
		{"  and nodes", "64", overJobs(0.5, func(r *Result) float64 { return float64(r.Nodes) })},
		{"median seconds on 8 nodes at most", "6.8", overJobs(0.5, func(r *Result) float64 { return onlyIf(r.Nodes <= 8, r.Seconds) })},
		{"median time over prediction, on 100 channels or more", "6 to 40", overJobs(0.5, func(r *Result) float64 { return onlyIf(r.Channels >= 100, r.Seconds/r.Predicted) })},
	}
)

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return bench.Quantile(values, q)
}

func sum(jobs []Result, of func(*Result) float64) float64 {
	return floats.Sum(measure{of: of}.values(jobs))
}

// overJobs returns a quantile over the jobs.
func overJobs(q float64, of func(*Result) float64) func([]Result) float64 {
	return func(jobs []Result) float64 { return quantile(measure{of: of}.values(jobs), q) }
}

func ofSlowest(jobs []Result, of func(*Result) float64) (values []float64) {
	for _, r := range slowest(jobs) {
		values = append(values, of(r))
	}
	return values
}

// overSlowest returns the median over the slowest jobs.
func overSlowest(of func(*Result) float64) func([]Result) float64 {
	return func(jobs []Result) float64 { return quantile(ofSlowest(jobs, of), 0.5) }
}

// onPaths returns a percentage of the slowest jobs' seconds.
func onPaths(of func(*Result) float64) func([]Result) float64 {
	return func(jobs []Result) float64 {
		return 100 * floats.Sum(ofSlowest(jobs, of)) / floats.Sum(ofSlowest(jobs, seconds))
	}
}

// inWaits returns the mean over the slowest jobs' long waits.
func inWaits(of func(Wait) float64) func([]Result) float64 {
	return func(jobs []Result) float64 {
		var values []float64
		for _, r := range slowest(jobs) {
			for _, wait := range r.Waits {
				values = append(values, of(wait))
			}
		}
		return stat.Mean(values, nil)
	}
}

// reportTraffic prints each figure for each seed, and then some of the slowest jobs.
func reportTraffic(to io.Writer, results []Result, worst int) error {
	var cases [][]Result
	for rest := results; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Case.Seed == rest[0].Case.Seed {
			n++
		}
		cases, rest = append(cases, rest[:n]), rest[n:]
	}
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "\tA REAL CROWD\tMEDIAN")
	for _, jobs := range cases {
		fmt.Fprint(w, "\tSEED ", jobs[0].Case.Seed)
	}
	for _, f := range figures {
		var values []float64
		for _, jobs := range cases {
			values = append(values, f.of(jobs))
		}
		if !results[0].Case.Traffic.Crowd {
			f.measured = ""
		}
		fmt.Fprintf(w, "\n%s\t%s", f.name, f.measured)
		for _, value := range slices.Insert(values, 0, quantile(slices.DeleteFunc(slices.Clone(values), math.IsNaN), 0.5)) {
			fmt.Fprintf(w, "\t%.1f", value)
		}
	}
	fmt.Fprintln(w)
	for _, r := range (measure{of: seconds}).worst(results, worst) {
		fmt.Fprintf(w, "%v; at %.0f s, alone %.2f; %v\n", r, r.Submitted, r.Alone, r.Path)
	}
	return w.Flush()
}
