package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// crash kills one of the first job's nodes, other than its driver. As when a process is killed, its connections break at once.
func (w *world) crash() {
	j := w.jobs[0]
	nodes := slices.DeleteFunc(slices.Clone(j.choice.Nodes), func(node int) bool { return node == j.driver.node })
	if len(nodes) == 0 {
		return
	}
	at, _ := slices.BinarySearch(nodes, w.Victim)
	victim := nodes[at%len(nodes)]
	w.machines[victim].down = true
	j.driver.weighLoss(victim)
	for _, c := range slices.SortedFunc(maps.Values(j.driver.calls), func(a, b *call) int { return cmp.Compare(a.Order.Serial, b.Order.Serial) }) {
		if c.Node == victim {
			c.breakOff()
		}
	}
	for _, t := range w.transfers {
		if w.machines[victim].serves(t.activity) {
			w.cancel(t.activity)
			t.begin()
		}
	}
}

// weighLoss sets the result's Lost, Feeding and Resending.
func (d *driver) weighLoss(node int) {
	lost, feeding := map[flow.Task]bool{}, map[flow.Task]bool{}
	for _, t := range d.ranOn[node] {
		lost[t] = true
		d.result.Lost += d.share(t.Stage)
	}
	feeders := make([]float64, len(d.stages))
	for t := range lost {
		for _, need := range d.tileNeeds(t) {
			for i := need.From; i < need.To && d.stages[need.Stage].Along; i++ {
				if feeder := (flow.Task{Stage: need.Stage, Index: i}); !lost[feeder] && !feeding[feeder] {
					feeding[feeder] = true
					feeders[need.Stage]++
				}
			}
		}
	}
	for stage, tasks := range feeders {
		d.result.Feeding += tasks * d.share(stage)
	}
	seconds := make([]float64, d.Nodes)
	for stage := range d.stages {
		demands := demandsOf(d.job, stage)
		for _, pair := range demands.pairs {
			if at := slices.Index(pair[:], node); at >= 0 && !d.stages[stage].AtData {
				seconds[pair[1-at]] += demands.rows[pair] / usual.Wire / d.machines[pair[1-at]].out.speed
			}
		}
	}
	d.result.Resending = slices.Max(seconds)
}

// share returns the part of the job's arithmetic that one task of a stage has.
func (d *driver) share(stage int) float64 {
	var all float64
	for k := range d.stages {
		all += arithmetic(&d.stages[k])
	}
	return arithmetic(&d.stages[stage]) / float64(d.stages[stage].Tasks) / all
}
