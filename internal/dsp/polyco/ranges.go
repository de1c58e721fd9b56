package polyco

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file deals with the terms that hold only within ranges of dates. tempo2's phase takes a step at their edges, and the pulsar's does not.

// dispersion is the delay in seconds at a DM of 1 and 1 MHz.
const dispersion = 1 / 2.41e-4

// holdRanges moves the edges of a term's ranges of dates out of a scan and its margins. A timing array ends each range at an arrival,
// which is the middle of a scan, and the medium takes no step there. The whole scan gets the value of the range that has most of it.
func (m *Model) holdRanges(term string, scan Scan) {
	const margin = 2 * marginSeconds / 86400.0
	from, to := mjdOf(scan.From), mjdOf(scan.To)
	var ranges [][2]string
	held, most := (from+to)/2, 0.0
	for _, t := range m.inOrder() {
		if index, is := strings.CutPrefix(t.name, term+"_"); is {
			edges := [2]string{term + "R1_" + index, term + "R2_" + index}
			if first, last := max(from, m.number(edges[0])), min(to, m.number(edges[1])); last-first > most {
				held, most = (first+last)/2, last-first
			}
			if !t.isZero() { // or else its edges make no step
				ranges = append(ranges, edges)
			}
		}
	}
	for _, edges := range ranges {
		for _, name := range edges {
			switch edge := m.number(name); {
			case edge > from-margin && edge < held:
				m.derive(name, fmt.Sprintf("%.6f", from-margin), line{})
			case edge >= held && edge < to+margin:
				m.derive(name, fmt.Sprintf("%.6f", to+margin), line{})
			}
		}
	}
}

// dmxAt returns the sum of the DMX values whose ranges have a date, and the last of those terms. That is nil if there is none.
func (m *Model) dmxAt(mjd float64) (sum float64, last *term) {
	for name, t := range m.terms {
		index, is := strings.CutPrefix(name, "DMX_")
		if is && m.number("DMXR1_"+index) < mjd && mjd < m.number("DMXR2_"+index) {
			sum += t.number
			if last == nil || t.index > last.index {
				last = t
			}
		}
	}
	return sum, last
}

// checkSteps refuses a scan to whose parts the ephemeris gives DMs that would put a pulse over some seconds apart.
// Time that is in no range has been given none, and so takes its neighbour's.
func (m *Model) checkSteps(scan Scan, mhz, within float64) error {
	from, to := mjdOf(scan.From), mjdOf(scan.From)+scan.Seconds/86400
	edges := []float64{from, to}
	for name, t := range m.terms {
		if strings.HasPrefix(name, "DMXR") && from < t.number && t.number < to {
			edges = append(edges, t.number)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	var first *term
	var firstDM float64
	for i, edge := range edges[:len(edges)-1] {
		dm, t := m.dmxAt((edge + edges[i+1]) / 2)
		if first == nil {
			first, firstDM = t, dm
		}
		if step := dispersion * math.Abs(dm-firstDM) / (mhz * mhz); t != nil && step > within {
			return errs.Invalid.Errorf("at MJD %.6f the scan passes from the range of %s to that of %s, where the ephemeris moves the pulse by %.2g turns: "+
				"move that edge out of the scan, or fold each side by itself with --from and --duration", edge, first.name, t.name, step*m.SpinHz())
		}
	}
	return nil
}

// keepPhaseZero moves the arrival that marks phase 0 by any delay that it has gained, now that the ranges are no longer those of the stated model.
func (m *Model) keepPhaseZero(stated *Model) {
	zero, mhz := m.terms["TZRMJD"], m.number("TZRFRQ")
	if zero == nil || mhz == 0 {
		return
	}
	was, _ := stated.dmxAt(zero.number)
	now, _ := m.dmxAt(zero.number)
	if days := new(big.Rat).SetFloat64(dispersion * (now - was) / (mhz * mhz) / 86400); days != nil && math.Abs(now-was) > 1e-12 {
		m.derive("TZRMJD", days.Add(days, zero.exact()).FloatString(18), zero.line)
	}
}
