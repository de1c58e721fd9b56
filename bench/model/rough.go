package main

import (
	"math"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

// These were fitted to timelines from 75 rented machines (journal/simulated-grid.md).
const (
	// A machine's speed is off by a lasting amount, and by one that changes about every second. These are the deviations of their logarithms.
	lastingNoise, passingNoise = 0.11, 0.15
	// On one machine in dearTunnels, a full link takes all the processors' time.
	dearTunnels = 25
	// Each end spends so many seconds of a core on a byte and on a request (journal/couriers-and-lines.md). A share of the first is the tunnel's and the kernel's.
	byteSeconds, requestSeconds, carried = 6e-9, 0.5e-3, 0.725
)

// roughen makes the machines as uneven as rented ones, in ways that the planner is not told of.
// Their bytes also go ahead of their arithmetic, as on a node that may raise its threads.
func (w *world) roughen() {
	for node, m := range w.machines {
		random := rand.New(rand.NewPCG(w.Seed, uint64(3+node)))
		if m.cpu.bytesFirst = true; random.IntN(dearTunnels) == 0 {
			m.tunnel = cores*m.rates.Handle/usual.Wire - 1
		}
		w.slow(&m.cpu, math.Exp(lastingNoise*random.NormFloat64()))
		w.drift(m, 1, random)
	}
}

// tunnelTraffic has a machine's traffic go through a tunnel, as a rented one's does. The planner is told what such machines have learnt.
func (m *machine) tunnelTraffic() {
	learnt := load.Prior()
	m.request, m.rates.Handle, m.rates.Carried = requestSeconds, 1/byteSeconds, carried
	m.report.Rates.Handle, m.report.Rates.Carried = m.report.Rates.Handle*learnt.Handle/usual.Handle, learnt.Carried
}

// drift replaces a machine's passing slowness, again and again.
func (w *world) drift(m *machine, was float64, random *rand.Rand) {
	by := math.Exp(passingNoise * random.NormFloat64())
	w.slow(&m.cpu, by/was)
	w.after(random.ExpFloat64(), func() { w.drift(m, by, random) })
}
