package main

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// usual has a usual machine's rates, and stageSpeeds the stages whose arithmetic
// differs from its Compute. They were fitted to jobs on 75 two-core machines.
var (
	usual       = load.Rates{Compute: 0.5, Handle: 3e8, Wire: 2e8, Read: 1e9, Write: 1e9}
	stageSpeeds = map[string]float64{"decimate": 0.22, "detect": 0.9}
)

const (
	cores        = 2
	memoryBudget = 4 << 30
	// An afflicted node's processors, disks or link are so many times slower.
	hogged, slowDisk, slowLink = 3, 9.5, 4
)

// arithmetic returns the seconds of a usual core that all of a stage's tasks compute for.
func arithmetic(st *flow.Stage) float64 {
	return st.Seconds / cmp.Or(stageSpeeds[st.Name], usual.Compute)
}

// door is a worker's gate. Each ticket holds what its task does once it is inside.
type door = gate.Gate[func()]

type machine struct {
	cpu, disk, in, out resource
	slots, cores       door
	report             load.Report // what the planner is told
	rates              load.Rates  // of a usual machine of its kind
	hoggedLater        bool
	down               bool
	copiesSent         int
	// request is the processors' seconds for each end of one, and tunnel what a byte that is sent costs them beyond the usual. See rough.go.
	request, tunnel float64
}

// newMachine draws a machine. Processors differ by about a tenth, and one in forty is much slower.
func newMachine(node int, random *rand.Rand) *machine {
	speed := math.Exp(0.1 * random.NormFloat64())
	if random.IntN(40) == 0 {
		speed = 0.6
	}
	one := resource{units: 1, speed: 1}
	byDeadline := resource{units: 1, speed: 1, byDeadline: true}
	m := &machine{
		cpu: resource{units: cores, speed: speed}, disk: byDeadline, in: one, out: byDeadline,
		slots: door{Slots: schedule.Slots(cores), Memory: memoryBudget / 2}, cores: door{Slots: cores},
		rates: usual,
		report: load.Report{
			Node: node, Cores: cores, CPU: 1, Disk: 1, Network: 1, Usage: load.Usage{MemoryBudget: memoryBudget},
			DiskFree: 1 << 40, Rates: usual, Worked: 1000, Stages: stageSpeeds,
		},
	}
	m.report.Rates.Compute *= speed
	m.report.Rates.Handle *= speed
	return m
}

// afflict slows a machine. The planner is not told of the loads "unseen", "late" and "newdisk".
func (m *machine) afflict(load string) {
	switch rates := &m.report.Rates; load {
	case "hog":
		m.report.CPU /= hogged
		fallthrough
	case "unseen":
		m.cpu.speed /= hogged
	case "late":
		m.hoggedLater = true
	case "disk":
		rates.Read, rates.Write = rates.Read/slowDisk, rates.Write/slowDisk
		fallthrough
	case "newdisk":
		m.disk.speed /= slowDisk
	case "link":
		m.in.speed, m.out.speed, rates.Wire = m.in.speed/slowLink, m.out.speed/slowLink, rates.Wire/slowLink
	}
}

// A charge takes some seconds of a resource. Both the simulation and its bound price bytes through one.
type charge func(r *resource, seconds float64)

// link charges a machine for bytes that go one way through its link.
func (c charge) link(m *machine, way *resource, bytes float64) {
	c(way, bytes/usual.Wire)
	if way == &m.out {
		bytes *= 1 + m.tunnel
	}
	c(&m.cpu, bytes/m.rates.Handle)
}

// disk charges a machine for bytes that are read or written at a usual rate.
func (c charge) disk(m *machine, bytes, rate float64) {
	c(&m.disk, bytes/rate)
	c(&m.cpu, load.FileShare(m.rates)*bytes/m.rates.Handle)
}

// serves reports whether an activity has asked for any of a machine's resources.
func (m *machine) serves(a *activity) bool {
	return slices.ContainsFunc(a.asked, func(d *demand) bool { return d.on == &m.cpu })
}

// owes reports whether an activity still waits for a machine to send it something.
func (m *machine) owes(a *activity) bool {
	return slices.ContainsFunc(a.asked, func(d *demand) bool { return d.place > 0 && (d.on == &m.cpu || d.on == &m.out) })
}
