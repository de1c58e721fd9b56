package load

// cpuShare is the part of its processors that the node would get if it used
// cores of them, against the threads of other programs. It also returns the
// mean number of its own runnable threads.
//
// carrying is the processor time that the node's traffic took outside its process.
//
// Busy time cannot tell one rival on a processor from ten. The run queue can,
// but is counted for the whole machine, so its excess is laid on the
// processors that were full.
func cpuShare(from, to *counters, cores int, carrying float64) (share, own float64) {
	seconds := to.at.Sub(from.at).Seconds()
	use := func(cpu int64) float64 { return min(1, (to.busy[cpu]-from.busy[cpu])/seconds) }
	const full = 0.85
	var machine, fullOnMachine, ours, fullOfOurs float64
	for cpu := range to.busy {
		if machine += use(cpu); use(cpu) > full {
			fullOnMachine++
		}
	}
	for _, cpu := range to.allowed {
		if ours += use(int64(cpu)); use(int64(cpu)) > full {
			fullOfOurs++
		}
	}
	if ours <= 0 {
		return 1, 0
	}
	waiting := max(0, (from.runnable+to.runnable)/2-machine) * fullOfOurs / max(1, fullOnMachine)
	foreign := max(0, 1-(to.ownCPU-from.ownCPU+carrying)/seconds/ours)
	// A program that has just ended is still in the busy time, but not in the queue.
	rivals := min(foreign*(ours+waiting), to.runnable+(to.stolen-from.stolen)/seconds)
	return min(1, float64(len(to.allowed))/(float64(cores)+rivals)), (1 - foreign) * (ours + waiting)
}

// foreignCPU is the time that the node's processors spent outside its process.
func foreignCPU(from, to *counters) float64 {
	busy := 0.0
	for _, cpu := range to.allowed {
		busy += to.busy[int64(cpu)] - from.busy[int64(cpu)]
	}
	return max(0, busy-(to.ownCPU-from.ownCPU))
}

// quietDisk is the traffic of others, in bytes a second, that a file system
// makes by itself in freeing a dropped signal.
const quietDisk = 4e6

// diskShare is the same for the node's devices. One program can keep many
// requests waiting, so a deep queue counts as two rivals at most.
func diskShare(from, to *counters) float64 {
	bytes := to.diskBytes - from.diskBytes
	if bytes-(to.ownDisk-from.ownDisk) < quietDisk*to.at.Sub(from.at).Seconds() {
		return 1
	}
	busy := to.diskBusy - from.diskBusy
	rivals := min(2*busy, max(busy, to.diskWait-from.diskWait)) / to.at.Sub(from.at).Seconds()
	return 1 / (1 + rivals*max(0, 1-(to.ownDisk-from.ownDisk)/bytes))
}

// linkRate is the bytes a second in the busier direction.
func linkRate(from, to *counters) float64 {
	return max(0, to.received-from.received, to.sent-from.sent) / to.at.Sub(from.at).Seconds()
}
