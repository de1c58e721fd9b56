package load

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// keptTotals is how many ticks back a Strain can reach.
const keptTotals = 600

// Strain is the share of some time, from 0 to 1, for which each of a node's resources was taken.
type Strain struct {
	// Work is the share of its cores' time that tasks got, and Starved the share that they held but other programs took.
	Work    float64 `json:"work"`
	Starved float64 `json:"starved"`
	// Disk is that of its busiest segment.
	Disk    float64 `json:"disk"`
	Segment int     `json:"segment"`
	// Network is the share with a fetch from another node under way, and Far is as in Report.
	Network float64 `json:"network"`
	Far     []int   `json:"far,omitempty"`
}

// totals are the times behind a Strain, since the node started.
type totals struct {
	at                     time.Time
	work, starved, network time.Duration
	disks                  map[int]time.Duration
}

// Computed notes that a task has held a core for some time, and got so much of it.
func (m *Monitor) Computed(held, got time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.totals.work, m.totals.starved = m.totals.work+got, m.totals.starved+max(0, held-got)
}

func (m *Monitor) readTotals() totals {
	var disks map[int]time.Duration
	if m.config.DisksBusy != nil {
		disks = m.config.DisksBusy()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.totals
	now.at = monotonic.Now()
	m.meters[Fetch].advance(now.at)
	now.network, now.disks = m.meters[Fetch].total, disks
	return now
}

func (m *Monitor) keepTotals() {
	now := m.readTotals()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.history = append(m.history[max(0, len(m.history)+1-keptTotals):], now)
}

// Strain looks back over about some time, which should be a second or more.
func (m *Monitor) Strain(over time.Duration) (s Strain) {
	now := m.readTotals()
	m.mu.Lock()
	defer m.mu.Unlock()
	nearest := slices.IndexFunc(m.history, func(t totals) bool { return now.at.Sub(t.at) < over+tick/2 })
	if nearest < 0 {
		return s
	}
	from := m.history[nearest]
	share := func(d time.Duration) float64 { return min(1, d.Seconds()/max(now.at.Sub(from.at), window).Seconds()) }
	cores := time.Duration(max(1, m.report.Cores))
	s.Work, s.Starved, s.Network = share((now.work-from.work)/cores), share((now.starved-from.starved)/cores), share(now.network-from.network)
	for segment, busy := range now.disks {
		if disk := share(busy - from.disks[segment]); disk >= s.Disk {
			s.Disk, s.Segment = disk, segment
		}
	}
	s.Far, _ = m.distances.report()
	return s
}
