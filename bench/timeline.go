package bench

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// StageEnds is how a job's nodes got through one stage. Times are in seconds since the job was submitted.
type StageEnds struct {
	Name  string  `json:"name"`
	Nodes int     `json:"nodes"`
	Began float64 `json:"began"`
	// Half, Most and Last are when half of the nodes had finished, nine tenths, and all. From Most to Last is the long tail.
	Half float64 `json:"half"`
	Most float64 `json:"most"`
	Last float64 `json:"last"`
	// Spent is what the stage's tasks did until Most. It leaves out their calls, which took Calls.
	Spent api.Spent `json:"spent"`
	Calls float64   `json:"calls"`
	// Usual is the mean of the nodes that had finished by Most, and Late that of the others. Both are of all their tasks in the stage.
	Usual NodeWork `json:"usual"`
	Late  NodeWork `json:"late"`
}

// NodeWork is what a node did in a stage. It tells a node that was slow from one that had more work, or began late.
type NodeWork struct {
	Began float64   `json:"began"`
	Tasks float64   `json:"tasks"`
	Spent api.Spent `json:"spent"`
}

func (w NodeWork) String() string {
	if w.Tasks == 0 {
		return "none"
	}
	return fmt.Sprintf("began at %.2f, and ran %.1f tasks of %.0f ms, %.0f of them arithmetic: %v", w.Began, w.Tasks, 1e3*w.Spent.Total()/w.Tasks, 1e3*w.Spent.Computing/w.Tasks, w.Spent)
}

// Stages works out the ends of each of a job's stages from its timeline.
func Stages(job client.Job, timeline []client.Span) (stages []StageEnds) {
	for i, stage := range job.Stages {
		byNode := map[int][]client.Span{}
		for _, span := range timeline {
			if span.Stage == i && !span.Wasted {
				byNode[span.Node] = append(byNode[span.Node], span)
			}
		}
		if len(byNode) > 0 {
			stages = append(stages, stageEnds(stage.Name, slices.Collect(maps.Values(byNode))))
		}
	}
	return stages
}

func stageEnds(name string, nodes [][]client.Span) StageEnds {
	slices.SortFunc(nodes, func(a, b []client.Span) int { return cmp.Compare(lastEnd(a), lastEnd(b)) })
	var ends []float64
	for _, spans := range nodes {
		ends = append(ends, lastEnd(spans))
	}
	all := slices.Concat(nodes...)
	s := StageEnds{Name: name, Nodes: len(nodes), Began: firstStart(all), Half: Quantile(ends, 0.5), Most: Quantile(ends, 0.9), Last: Quantile(ends, 1)}
	for _, span := range all {
		if length := span.End - span.Start; length > 0 {
			share := min(1, max(0, s.Most-span.Start)/length)
			s.Spent.Add(span.Spent, share)
			s.Calls += share * max(0, length-span.Spent.Total())
		}
	}
	usual := len(slices.DeleteFunc(ends, func(end float64) bool { return end > s.Most }))
	s.Usual, s.Late = meanWork(nodes[:usual]), meanWork(nodes[usual:])
	return s
}

func meanWork(nodes [][]client.Span) (w NodeWork) {
	for _, spans := range nodes {
		each := 1 / float64(len(nodes))
		w.Began += each * firstStart(spans)
		w.Tasks += each * float64(len(spans))
		for _, span := range spans {
			w.Spent.Add(span.Spent, each)
		}
	}
	return w
}

func byEnd(a, b client.Span) int { return cmp.Compare(a.End, b.End) }

func lastEnd(spans []client.Span) float64 { return slices.MaxFunc(spans, byEnd).End }

func firstStart(spans []client.Span) float64 {
	return slices.MinFunc(spans, func(a, b client.Span) int { return cmp.Compare(a.Start, b.Start) }).Start
}

// PrintStages writes where a job's time went.
func PrintStages(to io.Writer, job client.Job, stages []StageEnds) {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "%s: %.2f s (queued %.2f, planning %.2f, commit %.2f) on %d nodes; their cores: %v\n",
		job.ID, job.Seconds, job.QueuedSeconds, job.PlanSeconds, job.CommitSeconds, job.Nodes, job.CoreSeconds)
	fmt.Fprintln(w, "STAGE\tNODES\tBEGAN\tHALF\t90%\tLAST\tTASKS' SECONDS UNTIL 90%")
	for _, s := range stages {
		fmt.Fprintf(w, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f in calls, and %.1f on nodes: %v\n", s.Name, s.Nodes, s.Began, s.Half, s.Most, s.Last, s.Calls, s.Spent.Total(), s.Spent)
	}
	for _, s := range stages {
		fmt.Fprintf(w, "%s, a usual node: %v\n%s, a late node: %v\n", s.Name, s.Usual, s.Name, s.Late)
	}
}

// CriticalTasks yields the tasks that a job waited for. A timeline has no dependencies, so it walks back from the
// last task, and takes each to have waited for the last before it that ran on its node or in an earlier stage.
func CriticalTasks(timeline []client.Span) iter.Seq[client.Span] {
	return func(yield func(client.Span) bool) {
		var next *client.Span
		for _, span := range slices.Backward(slices.SortedFunc(slices.Values(timeline), byEnd)) {
			if !span.Wasted && (next == nil || span.End <= next.Start+1e-3 && (span.Node == next.Node || span.Stage < next.Stage)) {
				if next = &span; !yield(span) {
					return
				}
			}
		}
	}
}

// CriticalPath returns what those tasks did.
func CriticalPath(timeline []client.Span) (spent api.Spent) {
	for span := range CriticalTasks(timeline) {
		spent.Add(span.Spent, 1)
	}
	return spent
}
