package polyco

import (
	"math"
	"math/big"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// SpinHz returns the turns in a second.
func (m *Model) SpinHz() float64 { return m.number("F0") }

// settleSpin leaves one description of the spin, by frequency. A period beside that must be the same, rounded.
func (m *Model) settleSpin() error {
	frequency, period := m.terms["F0"], m.terms["P0"]
	switch {
	case frequency == nil && period == nil:
		return errs.Invalid.Errorf("the ephemeris has no spin frequency: add F0, in Hz, or P0, in seconds")
	case !m.has("PEPOCH"):
		return errs.Invalid.Errorf("the ephemeris does not say when the pulsar had its spin: add PEPOCH, as an MJD")
	case frequency == nil:
		frequency = m.derive("F0", digitsOf(new(big.Rat).Inv(period.exact())), period.line)
	case period == nil:
	case !period.agrees(1 / frequency.number):
		return period.contradicts(frequency)
	case period.at > frequency.at && period.number != 1/frequency.number:
		m.overrule("P0")
	}
	m.setAside("P0")
	return m.settleSpinDown(frequency)
}

// settleSpinDown turns P1 into F1. psrcat gives P1 in s/s, and TEMPO and tempo2 in 1e-15. No pulsar's could be either.
func (m *Model) settleSpinDown(frequency *term) error {
	const mostPlain = 1e-8
	slowing, given := m.terms["P1"], m.terms["F1"]
	if slowing == nil {
		return nil
	}
	plain := math.Abs(slowing.number) < mostPlain
	scale := new(big.Rat).Neg(frequency.exact()) // from P1 to F1
	if scale.Mul(scale, frequency.exact()); !plain {
		scale.Mul(scale, big.NewRat(1, 1e15))
	}
	if given != nil {
		factor, _ := scale.Float64()
		if !slowing.agrees(given.number/factor) && !given.agrees(slowing.number*factor) {
			return slowing.contradicts(given)
		}
		if slowing.agrees(given.number / factor) {
			if slowing.at > given.at || slowing.at < frequency.at {
				m.overrule("P1")
			}
			m.setAside("P1")
			return nil
		}
		m.overrule("F1") // which is P1, rounded
	}
	derived := m.derive("F1", digitsOf(scale.Mul(scale, slowing.exact())), slowing.line)
	if derived.number < derived.low || derived.number > derived.high {
		return derived.outOfRange()
	}
	if plain && slowing.number != 0 || slowing.at < frequency.at {
		m.edit(slowing.line, derived)
	}
	m.setAside("P1")
	return nil
}

// CheckSpin refuses a predictor whose pulsar spins at a rate that the model's can't have then.
func (m *Model) CheckSpin(b Block) error {
	const unlisted = 0.005 // the share that the Earth's motion and the slighter terms may add
	seconds := 86400 * math.Abs(mjdOf(b.Mid)-m.number("PEPOCH"))
	most := m.SpinHz() * (unlisted + m.changeOfSpin(seconds))
	for _, t := range m.inOrder() {
		switch size := math.Abs(t.number); strings.TrimRight(t.name, "0123456789") {
		case "F":
			if t.index > 1 {
				most += size * math.Pow(seconds, float64(t.index)) / math.Gamma(float64(t.index+1))
			}
		case "GLF0_", "GLF0D_", "GLF0D2_", "GLF0D3_":
			most += size
		case "GLF1_":
			most += size * 86400 * math.Abs(mjdOf(b.Mid)-m.number(withIndex("GLEP_#", t.index)))
		}
	}
	if math.Abs(b.F0-m.SpinHz()) > most {
		return errs.Invalid.Errorf("the predictor's pulsar spins at %.6g Hz, and the ephemeris's at %.6g Hz: make the predictor from this file, with # before each line that gives no phase", b.F0, m.SpinHz())
	}
	return nil
}
