// Package polyco reads TEMPO's polycos and tempo2's predictors, which give a
// pulsar's phase at one observatory with a polynomial for each hour or so, and
// the ephemerides from which they are made.
package polyco

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Limits on a file. Its text travels with the job that uses it.
const (
	MaxBytes        = 256 << 10
	maxCoefficients = 32
	maxDoppler      = 1e-3
)

// Block predicts the phase within Span/2 of Mid.
type Block struct {
	Text         string // the block's own lines
	Chebyshev    bool   // it is a predictor's segment, taken at FreqMHz
	Pulsar, Site string // as the file writes them
	// Doppler is the speed at which the site recedes from the pulsar, over that of light.
	Doppler float64
	Mid     signal.Time
	Span    float64 // seconds
	// FreqMHz is the sky frequency whose arrival times the phase describes.
	// It may be infinite.
	FreqMHz float64
	F0      float64 // turns a second
	// The reference phase can pass 1e11 turns, so its parts are kept apart.
	whole    int64
	fraction float64
	// coefficients multiply powers of the minutes since Mid.
	coefficients []float64
	// band and bandTerms are a predictor's FREQ_RANGE and NCOEFF_FREQ.
	band      [2]float64
	bandTerms int
}

// Phase returns the phase some seconds after Mid, as whole turns and a
// fraction in [0, 1). Products are rounded before they are added, so that the
// answer is the same with and without fused multiply-add.
func (b *Block) Phase(seconds float64) (whole int64, fraction float64) {
	var sum float64
	for i := len(b.coefficients) - 1; i >= 0; i-- {
		sum = float64(sum*(seconds/60)) + b.coefficients[i]
	}
	sum += b.fraction + float64(seconds*b.F0)
	turns := math.Floor(sum)
	return b.whole + int64(turns), math.Mod(sum-turns, 1)
}

// NearestTurn returns the time nearest to some seconds after Mid at which the
// phase is whole, and the apparent period then.
func (b *Block) NearestTurn(seconds float64) (at, period float64) {
	for range 3 { // steps of Newton's method
		var slope float64
		for i := len(b.coefficients) - 1; i > 0; i-- {
			slope = slope*(seconds/60) + float64(i)*b.coefficients[i]
		}
		_, fraction := b.Phase(seconds)
		period = 1 / (b.F0 + slope/60)
		seconds -= math.Remainder(fraction, 1) * period
	}
	return seconds, period
}

// Advance adds some turns to every phase. It leaves Text alone.
func (b *Block) Advance(turns float64) { b.fraction += turns }

// Coefficients returns those of the powers of the minutes since Mid.
func (b *Block) Coefficients() []float64 { return b.coefficients }

// Kind names the block's file in messages.
func (b *Block) Kind() string {
	if b.Chebyshev {
		return "predictor"
	}
	return "polyco"
}

// Text joins the lines of some blocks. Those of a polyco are a polyco.
func Text(blocks []Block) string {
	var text strings.Builder
	for _, b := range blocks {
		text.WriteString(b.Text)
	}
	return text.String()
}

// Parse reads the text of a polyco file. It returns at least one block.
func Parse(text string) ([]Block, error) {
	p, err := newParser(text, "polyco", "a TEMPO polyco, as written by tempo2 -tempo1 -polyco")
	if err != nil {
		return nil, err
	}
	var blocks []Block
	for title := p.next(); title != nil && p.err == nil; title = p.next() {
		blocks = append(blocks, p.block(title))
	}
	if p.err == nil && len(blocks) == 0 {
		p.fail("the file is empty")
	}
	if p.err != nil {
		return nil, p.err
	}
	return blocks, nil
}

// parser remembers its first error, and returns zeros after it.
type parser struct {
	kind, wanted string // the file's name in errors, and how to make one
	lines        []string
	read         int
	err          error
}

func newParser(text, kind, wanted string) (*parser, error) {
	if len(text) > MaxBytes {
		return nil, errs.Invalid.Errorf("the %s has %d bytes and the limit is %d: keep only what covers the observation", kind, len(text), MaxBytes)
	}
	if body := strings.TrimSpace(text); strings.Contains(body, "\r") && !strings.Contains(body, "\n") {
		return nil, errs.Invalid.Errorf("the lines of the %s end in carriage returns alone, so it reads as one line: convert it, as with tr '\\r' '\\n'", kind)
	}
	return &parser{kind: kind, wanted: wanted, lines: strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n")}, nil
}

func (p *parser) fail(cause string) {
	if p.err == nil {
		p.err = errs.Invalid.Errorf("%s line %d: %s; give %s", p.kind, p.read, cause, p.wanted)
	}
}

// next returns the fields of the next line that has any, or nil at the end.
func (p *parser) next() []string {
	for p.read < len(p.lines) {
		p.read++
		if fields := strings.Fields(p.lines[p.read-1]); len(fields) > 0 {
			return fields
		}
	}
	return nil
}

// A value that fills its columns touches the one before it. In tempo2's files a
// residual of -10 or less does, and so does a site's name of five letters or more.
// In TEMPO's, the date touches a name of ten.
var (
	nameAndDate        = regexp.MustCompile(`^(\S+?)(\d\d-[A-Za-z]{3}-\d\d)$`)
	dopplerAndResidual = regexp.MustCompile(`^(-?\d*\.\d+)-\d+\.\d+$`)
	spinAndSite        = regexp.MustCompile(`^(\d+\.\d+)([A-Za-z]\w\S{3,})$`)
)

func (p *parser) block(title []string) (b Block) {
	first := p.read - 1
	if parts := nameAndDate.FindStringSubmatch(title[0]); parts != nil {
		title = slices.Replace(title, 0, 1, parts[1:]...)
	}
	if len(title) < 4 {
		p.fail("expected a name, date, time and MJD")
		return b
	}
	b.Mid = p.mjd(title[3])

	if b.Pulsar = title[0]; len(title) > 5 {
		b.Doppler = 1e-4 * p.number(dopplerAndResidual.ReplaceAllString(title[5], "$1"))
	}
	if math.Abs(b.Doppler) > maxDoppler {
		p.fail("the Doppler shift is more than any telescope's")
	}

	fields := p.next()
	if len(fields) > 1 {
		if parts := spinAndSite.FindStringSubmatch(fields[1]); parts != nil {
			fields = slices.Replace(fields, 1, 2, parts[1:]...)
		}
	}
	if len(fields) < 6 {
		p.fail("expected a phase, spin frequency, site, span, coefficient count and sky frequency")
		return b
	}
	b.Site = fields[2]
	b.whole, b.fraction = p.split(fields[0])
	b.F0, b.Span, b.FreqMHz = p.number(fields[1]), 60*p.number(fields[3]), p.number(fields[5])
	count := p.count(fields[4], maxCoefficients)
	if b.F0 <= 0 || b.Span <= 0 || b.FreqMHz < 0 {
		p.fail("the spin frequency and span must be positive, and the sky frequency not negative")
	}
	if b.FreqMHz == 0 {
		b.FreqMHz = math.Inf(1)
	}
	var written []string
	for p.err == nil && len(b.coefficients) < count {
		fields = p.next()
		if fields == nil || len(b.coefficients)+len(fields) > count {
			p.fail("expected " + strconv.Itoa(count) + " coefficients")
		}
		for _, field := range fields {
			b.coefficients = append(b.coefficients, p.number(field))
		}
		written = append(written, fields...)
	}
	if p.err == nil && cutShort(written) {
		p.fail("the last coefficient is cut short")
	}
	b.Text = strings.Join(p.lines[first:p.read], "\n") + "\n"
	return b
}

// printed matches a coefficient as TEMPO and its kin write them: long, and with an exponent.
var printed = regexp.MustCompile(`^[+-]?\d?\.\d{12,}[DdEe][+-]\d{2,}$`)

// cutShort reports whether the last coefficient has lost the end that all the
// others have. What is left of it is still a number, but a far larger one.
func cutShort(coefficients []string) bool {
	whole := slices.IndexFunc(coefficients, func(text string) bool { return !printed.MatchString(text) })
	return whole > 0 && whole == len(coefficients)-1
}

var fortranExponent = strings.NewReplacer("D", "e", "d", "e")

func (p *parser) number(field string) float64 {
	v, err := strconv.ParseFloat(fortranExponent.Replace(field), 64)
	if err != nil || !(math.Abs(v) < 1e15) {
		p.fail(strconv.Quote(field[:min(len(field), 40)]) + " is not a number below 1e15")
		return 0
	}
	return v
}

func (p *parser) mjd(field string) signal.Time {
	day, part := p.split(field)
	if day < 0 || day > 1e6 {
		p.fail("the MJD is out of range")
	}
	return signal.FromMJD(day, part*86400)
}

// split reads a plain decimal that has more digits than a float64 holds.
func (p *parser) split(field string) (whole int64, fraction float64) {
	p.number(field)
	if strings.Trim(field, "+-.0123456789") != "" {
		p.fail("the MJD and the reference phase must be plain decimals")
	}
	if p.err != nil {
		return 0, 0
	}
	before, after, _ := strings.Cut(field, ".")
	whole, fraction = int64(p.number(before+".0")), p.number("0."+after)
	if field[0] == '-' {
		fraction = -fraction
	}
	return whole, fraction
}
