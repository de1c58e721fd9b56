package load

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// effortLasts is how long hard work excuses a node's late answers. It is about the age of the oldest that count.
const effortLasts = 5 * time.Second

// effort is the work of one span.
type effort struct {
	at                   time.Time
	seconds, coreSeconds float64
	carried              [2]float64 // as in health.Load
}

func (m *Monitor) noteEffort(from, to *counters) {
	e := effort{at: to.at, seconds: to.at.Sub(from.at).Seconds(), coreSeconds: to.ownCPU - from.ownCPU}
	e.carried[health.In], e.carried[health.Out] = (to.received-from.received)/e.seconds, (to.sent-from.sent)/e.seconds
	m.efforts = append(slices.DeleteFunc(m.efforts, func(old effort) bool { return to.at.Sub(old.at) > effortLasts }), e)
	m.throughput.note(from, to)
}

// Effort returns how hard the node has lately worked, and Report.Disk.
func (m *Monitor) Effort() (load health.Load, diskShare float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var seconds, coreSeconds float64
	for _, e := range m.efforts {
		seconds, coreSeconds = seconds+e.seconds, coreSeconds+e.coreSeconds
		for direction, rate := range e.carried {
			load.Carried[direction] = max(load.Carried[direction], rate)
		}
	}
	load.Computing = coreSeconds > seconds*float64(m.report.Cores)/2 // over all the spans, since a node that stutters works in bursts
	load.DiskPerMiB = m.throughput.perMiB(m.made)
	return load, m.report.Disk
}

// heed lowers the shares of a node that is not sound, which its own counters don't show.
func (r *Report) heed(picture *health.Picture) {
	r.Unsound = picture.Node(r.Node) != health.Sound
	for _, v := range picture.Verdicts(r.Node) {
		share := &r.CPU
		switch v.Part {
		case health.OfNode:
		case health.OfLink:
			share = &r.Network
		case health.OfCatalog:
			continue // no task waits for it
		case health.OfThroughput:
			continue // its Rates show that
		case health.OfDisk:
			share = &r.Disk
		}
		*share = min(*share, 1/max(1, v.Factor))
	}
}
