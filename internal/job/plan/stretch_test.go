package plan

import (
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// subbandStages is an 8-bit signal that is split and joined, in tasks of 2^21 samples.
func subbandStages(log2, sweep int) func(string, flow.Shape) ([]flow.Stage, error) {
	n := int64(1) << log2
	return func(string, flow.Shape) ([]flow.Stage, error) {
		tasks, series := int(n>>21), 15*n/2
		return []flow.Stage{
			{Name: "split", Tasks: tasks, Along: true, Window: math.Ldexp(1, sweep-log2), ReadBytes: 2 * n, KeepBytes: series, Seconds: 4e-9 * float64(n), Memory: 24 << 20},
			{Name: "join", Tasks: tasks, Along: true, Reach: math.Ldexp(1, sweep-log2), FetchBytes: series, StoreBytes: 8 * n, Seconds: 7e-9 * float64(n), Memory: 40 << 20},
		}, nil
	}
}

func TestStretchesArePricedByTheirSweep(t *testing.T) {
	const log2 = 33
	// Both copies read their rows, and fetch the series that lie beyond their stretches.
	for sweep, want := range map[int]float64{25: 4.6, 28: 8.4} {
		r := job{log2, 2, 8, false, even}.on(rentedMachines(75), Blocks)
		r.Stages, r.SecondCopy, r.Width = subbandStages(log2, sweep), Computed, 75
		c, wire := choose(t, r), int64(0)
		for _, stage := range c.Stages {
			wire += stage.Predicted.WireBytes
		}
		if got := float64(wire) / (1 << log2); math.Abs(got/want-1) > 0.12 || len(c.Shares) != 75 {
			t.Errorf("a sweep of 2^%d moves %.2f bytes a sample, want %.1f, among %d nodes", sweep, got, want, len(c.Shares))
		}
	}
}

func TestStretchesNeedNoMoreMemoryForALongerSignal(t *testing.T) {
	var memory [2]int64
	for i, log2 := range []int{33, 36} {
		r := job{30, 2, 8, false, even}.on(rentedMachines(16), Blocks)
		r.Stages, r.Width = subbandStages(log2, 25), 16
		c := choose(t, r)
		if memory[i] = c.Memory; c.Stages[0].Predicted.SpillBytes > 0 {
			t.Errorf("2^%d samples would spill", log2)
		}
	}
	if memory[1] > memory[0]*101/100 {
		t.Errorf("the reservation grew from %d to %d", memory[0], memory[1])
	}
}

// A sweep that does not fit in memory passes through the disks, but takes no more room there for a longer signal.
func TestSpilledStretchesNeedOnlyTheRoomOfTheirSweep(t *testing.T) {
	nodes := machines(4)
	for i := range nodes {
		nodes[i].MemoryBudget = 1 << 30
	}
	r := job{log2: 37, width: 2, place: even}.on(nodes, "")
	r.Stages, r.Width, r.SecondCopy = subbandStages(37, 28), len(nodes), Sent
	c := choose(t, r)
	var stored, spilled int64
	for _, stage := range c.Stages {
		stored, spilled = stored+2*stage.StoreBytes, spilled+stage.Predicted.SpillBytes
	}
	if room := c.Disk - stored; c.Method != Blocks || room <= 0 || room > spilled/10 {
		t.Errorf("%s spills %d bytes, and asks for room for %d", c.Method, spilled, room)
	}
}
