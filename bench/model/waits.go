package main

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
)

const (
	// watchEvery is the seconds between readings of the processors' use.
	watchEvery = 0.1
	// A wait in a node's queue is long from longWait seconds, and a node is free if it is idle for over freeShare of that time.
	longWait, freeShare = 0.5, 0.3
)

// Wait is a long one of a task on a job's critical path.
type Wait struct {
	Queued, Computing float64 // seconds
	// OwnIdle is the share of the task's time for which its node was idle, and Idle the mean of all nodes. Free counts those that were free.
	OwnIdle, Idle, Free float64
}

// watchProcessors reads, again and again, the share of each node's processors that has been busy. Hogs leave none idle.
func (w *world) watchProcessors() {
	busy := make([]float64, len(w.machines))
	for node, m := range w.machines {
		w.change(&m.cpu, func() {})
		if busy[node], m.cpu.used = m.cpu.used/cores/watchEvery, 0; m.report.CPU < 1 {
			busy[node] = 1
		}
	}
	w.busy = append(w.busy, busy)
	w.after(watchEvery, w.watchProcessors)
}

// idle returns the share of a span of time for which each node was idle.
func (w *world) idle(from, to float64) []float64 {
	last := min(int(to/watchEvery)+1, len(w.busy)-1)
	readings, idle := w.busy[min(int(from/watchEvery)+1, last):last+1], make([]float64, len(w.machines))
	for _, busy := range readings {
		for node := range idle {
			idle[node] += (1 - busy[node]) / float64(len(readings))
		}
	}
	return idle
}

// explain sets what a job waited for, and how idle the nodes were meanwhile.
func (w *world) explain(r *Result) {
	r.Path, r.Idle = bench.CriticalPath(r.Timeline), stat.Mean(w.idle(0, w.Traffic.Span), nil)
	for span := range bench.CriticalTasks(r.Timeline) {
		if span.Spent.Queued > longWait {
			r.Waits = append(r.Waits, w.waitOf(r, span))
		}
	}
}

func (w *world) waitOf(r *Result, span client.Span) Wait {
	idle := w.idle(r.Submitted+span.Start, r.Submitted+span.End)
	wait := Wait{Queued: span.Spent.Queued, Computing: span.Spent.Computing, OwnIdle: idle[span.Node], Idle: stat.Mean(idle, nil)}
	wait.Free = float64(len(slices.DeleteFunc(idle, func(share float64) bool { return share <= freeShare })))
	return wait
}

// slowest returns the slowest twentieth of some jobs.
func slowest(results []Result) (some []*Result) {
	for i := range results {
		some = append(some, &results[i])
	}
	slices.SortStableFunc(some, func(a, b *Result) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return some[:(len(some)+19)/20]
}
