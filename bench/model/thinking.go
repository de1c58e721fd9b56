package main

import "time"

// stepSeconds is a step of the ledger's solver, on the core that Counted's rates were fitted on.
const stepSeconds = 12e-9

// Counted is the scheduler's work for a job. The driver is charged by it, and not by the true clock, so that runs repeat exactly.
type Counted struct {
	Looks   int // turns of the loop, times the job's nodes
	Lookups int // of a task's needs or rows
}

// loopSeconds returns the time of a usual core for the work. The rates are fitted to Real (journal/simulated-grid.md).
func (c Counted) loopSeconds() float64 {
	return (110e-9*float64(c.Looks) + 500e-9*float64(c.Lookups)) / usual.Compute
}

// Real is the seconds that the planner and scheduler took on this machine. Nothing simulated depends on it.
type Real struct{ Planning, Loop, Solving float64 }

// stopwatch adds the time until stop is called to a total.
func stopwatch(total *float64) (stop func()) {
	began := time.Now()
	return func() { *total += time.Since(began).Seconds() }
}
