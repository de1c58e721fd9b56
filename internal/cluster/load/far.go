package load

import (
	"maps"
	"slices"
	"time"
)

const (
	// leastReply is the size from which a reply shows a rate rather than a latency.
	leastReply = 128 << 10
	// farRatio is how many times slower than a quick peer's the replies of a far one are.
	// Machines alone differ by up to 2.5 times.
	farRatio = 3
	// mostFar bounds the far peers that a report lists.
	mostFar = 32
)

// distances finds the peers whose replies come slowly, and the rate at which they come in all.
// It cannot tell whether those peers are busy or behind a slow link. The planner can, from both ends.
type distances struct {
	peers map[int]*ratio  // seconds over bytes
	span  map[int]float64 // bytes in the open span
	far   []int
	rates []float64 // from the far peers together, in recent spans
}

func (d *distances) reply(peer int, bytes float64, took time.Duration) {
	if d.peers == nil {
		d.peers, d.span = map[int]*ratio{}, map[int]float64{}
	}
	if d.peers[peer] == nil {
		d.peers[peer] = &ratio{span: plentyBytes}
	}
	d.peers[peer].add(took.Seconds(), bytes, 1)
	d.span[peer] += bytes
}

func (d *distances) closeSpan(seconds float64) {
	if len(d.span) == 0 {
		return
	}
	defer clear(d.span)
	peers := slices.Sorted(maps.Keys(d.peers))
	speeds := make([]float64, len(peers))
	for k, peer := range peers {
		speeds[k] = d.peers[peer].under / d.peers[peer].over
	}
	quick, bytes := upperQuartile(speeds), 0.0
	d.far = nil
	for k, peer := range peers {
		if speeds[k] < quick/farRatio {
			d.far, bytes = append(d.far, peer), bytes+d.span[peer]
		}
	}
	if bytes > sampleBytes {
		d.rates = append(d.rates, bytes/seconds)
		d.rates = d.rates[max(0, len(d.rates)-keptSamples):]
	}
}

// report returns Report.Far and Report.FarRate. A long list is thinned evenly.
func (d *distances) report() (far []int, rate float64) {
	if len(d.rates) == 0 {
		return nil, 0
	}
	for k := range min(len(d.far), mostFar) {
		far = append(far, d.far[k*len(d.far)/min(len(d.far), mostFar)])
	}
	return far, upperQuartile(d.rates)
}

// replied learns from a reply that another node has sent.
func (m *Monitor) replied(peer int, bytes int64, took time.Duration) {
	if bytes >= leastReply && peer != m.config.Node {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.distances.reply(peer, float64(bytes), took)
	}
}
