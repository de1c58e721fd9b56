package load

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

// effortLasts is how long hard work excuses a node's late answers. It is about the age of the oldest that count.
const effortLasts = 5 * time.Second

type effort struct {
	health.Load
	at time.Time
}

func (m *Monitor) noteEffort(from, to *counters) {
	seconds := to.at.Sub(from.at).Seconds()
	m.efforts = slices.DeleteFunc(m.efforts, func(e effort) bool { return to.at.Sub(e.at) > effortLasts })
	m.efforts = append(m.efforts, effort{health.Load{
		Carried:   [2]float64{health.In: (to.received - from.received) / seconds, health.Out: (to.sent - from.sent) / seconds},
		Computing: to.ownCPU-from.ownCPU >= seconds*float64(m.report.Cores)/2,
	}, to.at})
}

// Effort returns the hardest that the node has lately worked, and Report.Disk.
func (m *Monitor) Effort() (most health.Load, diskShare float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.efforts {
		most.Computing = most.Computing || e.Computing
		for direction, rate := range e.Carried {
			most.Carried[direction] = max(most.Carried[direction], rate)
		}
	}
	return most, m.report.Disk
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
		case health.OfDisk:
			share = &r.Disk
		}
		*share = min(*share, 1/max(1, v.Factor))
	}
}
