package scan

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// Stats describes the samples of one stream. As in PostgreSQL, a NaN spoils a
// mean, and is larger than any number.
type Stats struct {
	// Samples counts the valid ones, which alone are described. Weight is the sum of theirs.
	Samples        int64
	Weight         float64
	MeanRe, MeanIm float64
	// Stddev is the root of the mean of |x - mean|^2.
	Stddev float64
	// Min and Max are over real and imaginary parts alike.
	Min, Max             float64
	MeanPower, PeakPower float64
	// PeakSample is the first with PeakPower.
	PeakSample int64
}

// Stats describes samples [from, to) of each stream. There must be some.
func (s *Scanner) Stats(ctx context.Context, snap *read.Snapshot, from, to int64) ([]Stats, error) {
	totals := make([]moments, snap.Streams())
	tasks, err := tasksOf(ctx, snap, from, to, task{})
	if err != nil {
		return nil, err
	}
	err = s.run(ctx, snap, tasks, func(t task, answer []float64) {
		for i := range t.Box.Streams {
			totals[t.Box.Stream+i].merge(*momentsIn(answer[i*momentsLen:]))
		}
	})
	stats := make([]Stats, len(totals))
	for i, m := range totals {
		n := m[count]
		stats[i] = Stats{
			int64(m[valid]), n, m[sumRe] / n, m[sumIm] / n, math.Sqrt(max(0, m[scatter]) / n), m[least], m[most], m[sumPower] / n, m[peak], int64(m[peakAt]),
		}
	}
	return stats, err
}

// moments summarise some samples in a way that can be merged. They are an array
// since that is how they are sent.
type moments [momentsLen]float64

const (
	valid = iota
	count // the sum of the weights
	sumRe
	sumIm
	sumPower
	scatter // the sum of |x - mean|^2
	least
	most
	peak
	peakAt
	momentsLen
)

func momentsIn(numbers []float64) *moments { return (*moments)(numbers) }

// above orders numbers with NaN at the top.
func above(a, b float64) bool { return !(a <= b) && !math.IsNaN(b) }

func (m *moments) merge(o moments) {
	if o[valid] == 0 {
		return
	} else if m[valid] == 0 {
		*m = o
		return
	}
	re, im := m[sumRe]/m[count]-o[sumRe]/o[count], m[sumIm]/m[count]-o[sumIm]/o[count]
	m[scatter] += o[scatter] + (re*re+im*im)*m[count]*o[count]/(m[count]+o[count])
	for _, i := range [...]int{valid, count, sumRe, sumIm, sumPower} {
		m[i] += o[i]
	}
	m.include(o[least])
	m.include(o[most])
	if above(o[peak], m[peak]) || !above(m[peak], o[peak]) && o[peakAt] < m[peakAt] {
		m[peak], m[peakAt] = o[peak], o[peakAt]
	}
}

func (m *moments) include(value float64) {
	if above(m[least], value) {
		m[least] = value
	}
	if above(value, m[most]) {
		m[most] = value
	}
}

// measure summarises one stream of a box. The scatter is taken about the first
// sample, so that a large mean does not cancel it away.
func measure[T plain](row []T, box signal.Box, meta signal.Meta) (m moments) {
	per, isPower := int(meta.Coding.Values()), meta.Kind.Detected()
	hasIm := per == 2
	re0, im0 := float64(row[0]), 0.0
	if hasIm {
		im0 = float64(row[1])
	}
	m[least], m[most], m[peak] = re0, re0, Power(meta, re0, im0)
	var totalRe, totalIm, power, spread float64
	peakIndex := 0
	for i := 0; i < len(row); i += per {
		re, im, last := float64(row[i]), 0.0, float64(row[i+per-1])
		if hasIm {
			im = last
		}
		p := re*re + im*im
		if isPower {
			p = re
		}
		totalRe, totalIm, power = totalRe+re, totalIm+im, power+p
		spread += (re-re0)*(re-re0) + (im-im0)*(im-im0)
		if !(re >= m[least] && re <= m[most] && last >= m[least] && last <= m[most]) {
			m.include(re)
			m.include(last)
		}
		if above(p, m[peak]) {
			m[peak], peakIndex = p, i
		}
	}
	n := float64(len(row) / per)
	offRe, offIm := totalRe-n*re0, totalIm-n*im0
	m[valid], m[count], m[sumRe], m[sumIm], m[sumPower] = n, n, totalRe, totalIm, power
	m[scatter], m[peakAt] = max(0, spread-(offRe*offRe+offIm*offIm)/n), float64(box.Sample(int64(peakIndex/per)))
	return m
}
