package load

import (
	"slices"
	"time"
)

const (
	// A sample is taken after this much busy time or this many bytes, and only if
	// enough were in flight to show a rate rather than a latency.
	plentyBytes = 32 << 20
	sampleTime  = 100 * time.Millisecond
	sampleBytes = 2 << 20
	keptSamples = 12
)

// meter finds the capacity of a resource that overlapping transfers share.
//
// One transfer's rate says little, since it falls with the number in flight.
// So the meter divides all bytes by the time during which any was in flight.
// That still reads low whenever the other end was the limit, and never high,
// so the estimate is near the top of the recent samples, not their mean.
type meter struct {
	active  int
	last    time.Time
	total   time.Duration // with any in flight
	busy    time.Duration // since the last sample
	pending time.Duration // the sum of the transfers' own times in busy
	ended   time.Duration // the same, of the transfers that have ended
	bytes   int64         // of the transfers that have ended
	count   int           // of those
	samples []float64
}

func (m *meter) advance(now time.Time) {
	if m.active > 0 {
		m.busy += now.Sub(m.last)
		m.total += now.Sub(m.last)
		m.pending += time.Duration(m.active) * now.Sub(m.last)
	}
	m.last = now
}

func (m *meter) begin(now time.Time) {
	m.advance(now)
	m.active++
}

// end records a transfer that ran with the given share of the resource.
func (m *meter) end(began, now time.Time, bytes int64, share float64) {
	m.advance(now)
	m.active--
	m.bytes, m.count = m.bytes+bytes, m.count+1
	m.ended += now.Sub(began)
	if m.busy < sampleTime && m.bytes < plentyBytes || m.busy <= 0 || m.ended <= 0 {
		return
	}
	// Transfers straddle samples, so bytes over busy time would jump about.
	// The mean rate of one transfer times the mean number in flight does not.
	inFlight := m.pending.Seconds() / m.busy.Seconds()
	if float64(m.bytes)/float64(m.count)*inFlight >= sampleBytes {
		m.samples = append(m.samples, float64(m.bytes)/m.ended.Seconds()*inFlight/share)
		m.samples = m.samples[max(0, len(m.samples)-keptSamples):]
	}
	m.busy, m.pending, m.ended, m.bytes, m.count = 0, 0, 0, 0, 0
}

// rate returns the upper quartile of the samples, or 0 if there are none.
func (m *meter) rate() float64 {
	if len(m.samples) == 0 {
		return 0
	}
	return upperQuartile(m.samples)
}

func upperQuartile(samples []float64) float64 {
	return slices.Sorted(slices.Values(samples))[len(samples)*3/4]
}

// peak is the greatest of the recent rates of a link that was in use. Idle time does not age it.
type peak struct{ samples []float64 }

func (p *peak) add(rate float64) {
	const kept = 256
	p.samples = append(p.samples, rate)
	p.samples = p.samples[max(0, len(p.samples)-kept):]
}

// value returns 0 until there is a sample.
func (p *peak) value() float64 {
	if len(p.samples) == 0 {
		return 0
	}
	return slices.Max(p.samples)
}
