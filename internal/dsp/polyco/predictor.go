package polyco

import (
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// ParsePredictor reads a tempo2 predictor, whose segments are Chebyshev series in
// time and frequency. It returns each as a Block for arrivals at one sky frequency.
// Several predictors may follow each other.
func ParsePredictor(text string, mhz float64) ([]Block, error) {
	p, err := newParser(text, "predictor", "a tempo2 predictor, as written by tempo2 -pred")
	if err != nil {
		return nil, err
	}
	var blocks []Block
	for more := true; more; more = p.err == nil && slices.ContainsFunc(p.lines[p.read:], func(line string) bool { return strings.TrimSpace(line) != "" }) {
		for range p.count(p.keyed("ChebyModelSet", 1)[0], MaxBytes) {
			if blocks = append(blocks, p.segment(mhz)); p.err != nil {
				break
			}
		}
	}
	if p.err != nil {
		return nil, p.err
	}
	return blocks, nil
}

// Predictor returns the text of a predictor that has some of ParsePredictor's blocks.
func Predictor(blocks []Block) string {
	return "ChebyModelSet " + strconv.Itoa(len(blocks)) + " segments\n" + Text(blocks)
}

// keyed returns the values, at least n, of the next line, which must begin with a key.
func (p *parser) keyed(key string, n int) []string {
	fields := p.next()
	for len(fields) > 0 && fields[0][0] == '#' {
		fields = p.next()
	}
	if len(fields) <= n || !strings.EqualFold(fields[0], key) {
		p.fail("expected " + key + " and its values")
		return make([]string, n)
	}
	return fields[1:]
}

func (p *parser) marker(word string) {
	if !strings.EqualFold(p.keyed("ChebyModel", 1)[0], word) {
		p.fail("expected ChebyModel " + word)
	}
}

func (p *parser) count(field string, most int) int {
	n, err := strconv.Atoi(field)
	if err != nil || n < 1 || n > most {
		p.fail("the count must be from 1 to " + strconv.Itoa(most))
		return 0
	}
	return n
}

func (p *parser) segment(mhz float64) (b Block) {
	p.marker("BEGIN")
	first := p.read - 1
	b.Chebyshev, b.FreqMHz = true, mhz
	b.Pulsar, b.Site = p.keyed("PSRNAME", 1)[0], p.keyed("SITENAME", 1)[0]
	b.Mid, b.Span = p.timeRange(p.keyed("TIME_RANGE", 2))
	band := p.keyed("FREQ_RANGE", 2)
	from, to := p.number(band[0]), p.number(band[1])
	if !(from > 0 && to > 0 && from != to) {
		p.fail("the frequencies must be positive, and differ")
	}
	dispersion := p.number(p.keyed("DISPERSION_CONSTANT", 1)[0])
	inTime := make([]float64, p.count(p.keyed("NCOEFF_TIME", 1)[0], maxCoefficients))
	inFreq := p.count(p.keyed("NCOEFF_FREQ", 1)[0], maxCoefficients)
	b.band, b.bandTerms = [2]float64{from, to}, inFreq
	y := 2*(mhz-from)/(to-from) - 1
	for i := 0; i < len(inTime) && p.err == nil; i++ {
		fields := p.coefficientRow(inFreq)
		if i == 0 && p.err == nil && !strings.ContainsAny(fields[0], "eEdD") {
			// The constant has more digits than a float64. It counts for a quarter.
			whole, fraction := p.split(fields[0])
			b.whole, b.fraction, fields[0] = whole>>2, (float64(whole&3)+fraction)/4, "0"
		}
		for j, before, t := 0, y, 1.0; j < len(fields); j, before, t = j+1, t, float64(2*y*t)-before {
			inTime[i] += float64(halfIfFirst(i) * halfIfFirst(j) * p.number(fields[j]) * t)
		}
	}
	if p.marker("END"); p.err != nil {
		return b
	}
	if !(math.Abs(y) <= 1) {
		p.err = errs.Invalid.Errorf("the predictor is for %g to %g MHz, and the band is centred on %g MHz: make one for this band", from, to, mhz)
		return b
	}
	b.Text = strings.Join(p.lines[first:p.read], "\n") + "\n"
	b.coefficients = powerSeries(inTime, b.Span/120)
	b.coefficients[0] += dispersion / float64(mhz*mhz)
	if len(b.coefficients) > 1 {
		b.F0, b.coefficients[1] = b.coefficients[1]/60, 0
	}
	if !(b.F0 > 0 && b.F0 < 1e15) {
		p.fail("the segment's phase does not rise with time")
	}
	return b
}

// halfIfFirst is the weight of a Chebyshev series' term.
func halfIfFirst(term int) float64 { return min(1, float64(term)+0.5) }

// timeRange returns the middle of two MJDs, and the seconds between them.
func (p *parser) timeRange(fields []string) (mid signal.Time, seconds float64) {
	start, end := p.mjd(fields[0]), p.mjd(fields[1])
	seconds = end.Sub(start)
	switch {
	case !(seconds >= 1e-3 && seconds <= 1e6):
		p.fail("a segment must last from 1 ms to 1e6 s")
		return start, 0
	case end.Elapsed()-start.Elapsed() != end.Unix-start.Unix:
		p.fail("the segment spans a leap second, which no series can follow")
	}
	return start.AddPicos(big.NewInt(int64(math.Round(seconds * 1e12 / 2)))), seconds
}

// coefficientRow reads the n coefficients of one term in time. They may take several lines.
func (p *parser) coefficientRow(n int) []string {
	fields := p.keyed("COEFFS", 1)
	for len(fields) < n && p.read < len(p.lines) {
		fields = append(fields, p.next()...)
	}
	if len(fields) != n {
		p.fail("expected " + strconv.Itoa(n) + " coefficients")
	}
	return fields
}

// powerSeries turns the sum of c[i] T_i(x/unit) into coefficients of powers of x.
func powerSeries(c []float64, unit float64) []float64 {
	n := len(c)
	powers, before, t := make([]float64, n), make([]float64, n+1), make([]float64, n+1)
	t[0], before[1] = 1, 1 // T_0, and T_-1, which equals T_1
	for _, weight := range c {
		for k := range powers {
			powers[k] += float64(weight * t[k])
		}
		for k := range before {
			if before[k] = -before[k]; k > 0 {
				before[k] += 2 * t[k-1]
			}
		}
		before, t = t, before
	}
	for k, scale := 0, 1.0; k < n; k, scale = k+1, scale*unit {
		powers[k] /= scale
	}
	return powers
}
