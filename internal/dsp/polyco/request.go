package polyco

import (
	"fmt"
	"maps"
	"math"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Attempt is one way to have tempo2 make a predictor. tempo2 then compares that with its own phases on
// a grid, five times as fine as the fit's, across the band and each segment, and prints the worst error as MAV.
type Attempt struct {
	Par  string `json:"par"`  // the ephemeris as tempo2 must be given it
	Pred string `json:"pred"` // the argument of tempo2 -f FILE -pred
	// AfterLeap is that of a second run, since no series can follow the phase across a leap second. Its predictor follows the first.
	AfterLeap string `json:"pred_after_leap,omitempty"`
	// Within is the worst error, in seconds, with which the predictor will do.
	Within float64 `json:"within_s"`
}

// Runs returns the argument of -pred for each run of tempo2.
func (a Attempt) Runs() []string {
	if a.AfterLeap == "" {
		return []string{a.Pred}
	}
	return []string{a.Pred, a.AfterLeap}
}

const (
	marginSeconds     = 120
	maxPredictedHours = 48 // which fills most of MaxBytes
	// A finer predictor is tried while the error is over both of these. tempo2's own rounding is some 3 ns.
	aimTurns, aimSeconds = 1e-5, 5e-8
	// worstTurns is the most by which the last may be out.
	worstTurns = 5e-4
)

// fineness is the length of a predictor's segments, and how many terms each has. tempo2 wants even numbers of those.
type fineness struct{ seconds, inTime, inFreq int }

// usual is fine enough for all but the tightest orbits and the widest bands.
var usual = fineness{seconds: 1200, inTime: 12, inFreq: 2}

// Attempts returns the ways to make a predictor for a site, a scan and a band, from the cheapest to the finest. The first
// nearly always does.
func (m *Model) Attempts(site string, scan Scan, lowMHz, highMHz float64) ([]Attempt, error) {
	site = Tempo2Site(site)
	if err := checkSite(site); err != nil {
		return nil, err
	}
	seconds := scan.To.Sub(scan.From)
	if hours := seconds / 3600; hours > maxPredictedHours {
		return nil, errs.Invalid.Errorf("the signal lasts %.0f hours, and an ephemeris is followed for at most %d: select a part with --from and --duration", hours, maxPredictedHours)
	}
	if !(lowMHz > 0 && highMHz > lowMHz) {
		return nil, errs.Invalid.Errorf("an ephemeris needs the signal's band: ingest it again with --freq and --bw")
	}
	worst := min(worstTurns, scan.Tolerance/2) / m.SpinHz()
	aim := min(worst, max(aimTurns/m.SpinHz(), aimSeconds))
	if err := m.checkSteps(scan, (lowMHz+highMHz)/2, worst); err != nil {
		return nil, err
	}
	terms := m.termsInFrequency(lowMHz, highMHz, aim)
	// tempo2's delay in the troposphere is some tens of ns, but has poles below the horizon, which no series can follow.
	smooth := Model{terms: maps.Clone(m.terms)}
	smooth.holdRanges("DMX", scan)
	smooth.holdRanges("CHROMX", scan)
	smooth.keepPhaseZero(m)
	stepped := !maps.Equal(smooth.terms, m.terms)
	smooth.derive("CORRECT_TROPOSPHERE", "N", line{})

	var attempts []Attempt
	for i, f := range []fineness{{usual.seconds, usual.inTime, terms}, {600, 16, 2 * terms}, {150, 16, 4 * terms}} {
		a := f.within(seconds).attempt(site, scan, lowMHz, highMHz)
		if a.Par, a.Within = smooth.String(), aim; i == 0 {
			a.Par = m.String()
		}
		if i == 0 || a != attempts[len(attempts)-1] {
			attempts = append(attempts, a)
		}
	}
	if stepped { // then the first will not do, even if a short range slips between the points of tempo2's grid
		attempts[0].Within = 0
	}
	attempts[len(attempts)-1].Within = worst
	return attempts, nil
}

// termsInFrequency estimates how many keep a predictor within some seconds. tempo2 takes out a delay of constant
// dispersion, in turns. What is left for the series is that delay times the change in the apparent spin during a segment.
func (m *Model) termsInFrequency(lowMHz, highMHz, within float64) int {
	const earth = 2.5e-10 // twice a telescope's acceleration, over c
	sweep := dispersion * math.Abs(m.number("DM")) * (1/(lowMHz*lowMHz) - 1/(highMHz*highMHz))
	seconds := float64(usual.seconds)/2 + sweep
	left := sweep * (m.changeOfSpin(seconds) + earth*seconds)
	for _, t := range m.inOrder() {
		if strings.HasPrefix(t.name, "FD") && t.index > 0 { // delays by powers of the frequency's logarithm
			left += math.Abs(t.number) * math.Log(highMHz/lowMHz)
		}
	}
	// Each term of the Chebyshev series of 1/f² is about this share of the one before.
	ratio := (math.Sqrt(highMHz) - math.Sqrt(lowMHz)) / (math.Sqrt(highMHz) + math.Sqrt(lowMHz))
	terms := usual.inFreq
	for terms < maxCoefficients && left*float64(terms)*math.Pow(ratio, float64(terms-1)) > within {
		terms += 2
	}
	return terms
}

// within returns the nearest fineness whose predictor for some seconds can be read and is no more than MaxBytes.
func (f fineness) within(seconds float64) fineness {
	const perSegment, perRow, perTerm = 340, 8, 34 // bytes
	f.inFreq = min(f.inFreq, maxCoefficients)
	for f != usual {
		segments := (seconds+2*marginSeconds)/f.step() + 3 // a leap second adds two
		switch {
		case segments*float64(perSegment+f.inTime*(perRow+f.inFreq*perTerm)) <= MaxBytes:
			return f
		case f.seconds < usual.seconds:
			f.seconds *= 2
		case f.inTime > usual.inTime:
			f.inTime -= 2
		default:
			f.inFreq -= 2
		}
	}
	return f
}

// step returns the seconds between the starts of tempo2's segments. It cuts the last one short.
func (f fineness) step() float64 { return 0.9 * float64(f.seconds) }

// attempt returns the arguments for tempo2.
func (f fineness) attempt(site string, scan Scan, lowMHz, highMHz float64) (a Attempt) {
	const second = 1.0 / 86400
	step := f.step() * second
	request := func(first, last float64) string {
		if math.Abs(math.Remainder(last-first, step)) < second { // the last segment might have no length
			last -= 2 * second
		}
		return fmt.Sprintf("%s %.6f %.6f %.9g %.9g %d %d %d", site, first, last, lowMHz, highMHz, f.inTime, f.inFreq, f.seconds)
	}
	first, last := mjdOf(scan.From)-marginSeconds*second, mjdOf(scan.To)+marginSeconds*second
	latest, next := signal.LeapsAround(scan.From)
	first = max(first, mjdOf(latest))
	midnight := mjdOf(next)
	if next == (signal.Time{}) || last <= midnight-lastDigit {
		return Attempt{Pred: request(first, last)}
	}
	// The last segment is made half as long as the rest, since it must serve a little beyond its end.
	lastLength := 0.5 * float64(f.seconds) * second
	first = midnight - lastLength - step*max(0, math.Ceil((midnight-lastLength-first)/step))
	if a.Pred = request(first, midnight-lastDigit); next.Sub(scan.To) < 2 { // it reaches the leap second, or nearly
		a.AfterLeap = request(midnight, last)
	}
	return a
}

// lastDigit is the least step, in days, of the times in a request.
const lastDigit = 1e-6

func mjdOf(t signal.Time) float64 {
	day, seconds := t.MJD()
	return float64(day) + seconds/86400
}
