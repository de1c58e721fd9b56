package format

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// This file settles a sample rate that a header gives twice: as an interval, and as a bandwidth.
// Either may be rounded, and an error in the sixth digit adds up to milliseconds in an hour.

// reading is the sample rate that one number in a header implies.
type reading struct {
	key, text string
	hz        float64
	// quotient is hz as division in float64 gives it, which may differ in the last bit.
	quotient float64
	interval bool // the rate falls as the number rises
	digits   int  // significant ones, as written
	// slack is the share by which the number may have been rounded.
	slack float64
	// oddPart is its digits without their factors of 2 and 5. Clocks are round numbers divided
	// by powers of two, so it is small for an exact number, and large for nearly any rounded one.
	oddPart float64
}

// floatNoise is how far apart two calculations of one number may end.
const floatNoise = 1e-14

// mostSlack is that of a number with only a digit or two.
const mostSlack = 0.01

func newReading(key, text string, hz float64) reading {
	mantissa, _, _ := strings.Cut(decimalText(text), "E")
	digits := strings.TrimLeft(strings.ReplaceAll(mantissa, ".", ""), "+-0")
	r := reading{key: key, text: text, hz: hz, quotient: hz, digits: len(digits), slack: floatNoise}
	r.oddPart, _ = strconv.ParseFloat(digits, 64)
	for _, factor := range []float64{2, 5} {
		for r.oddPart > 0 && math.Mod(r.oddPart, factor) == 0 {
			r.oddPart /= factor
		}
	}
	value, _ := strconv.ParseFloat(decimalText(text), 64)
	value, unit := math.Abs(value), precision(text)
	if whole := unit >= 1 && r.digits <= 4; !whole {
		r.slack += min(0.501*unit/value, mostSlack)
	}
	if r.digits >= 8 && r.oddPart > 1e4 && math.Abs(float64(float32(value))-value) <= unit { // it went through a float32
		r.slack += 0x1p-24
	}
	return r
}

// mayBe reports whether the number may be a rounding of one that implies some rate.
func (r reading) mayBe(hz float64) bool { return math.Abs(hz/r.hz-1) <= r.slack }

// mayBeCutFrom is like mayBe, for a long number whose further digits were dropped.
func (r reading) mayBeCutFrom(hz float64) bool {
	dropped := hz/r.hz - 1
	if r.interval {
		dropped = r.hz/hz - 1
	}
	return r.digits >= 4 && dropped > 0 && dropped < 1.99*r.slack
}

// lastPlaceAllows is like mayBe for an interval of two decimals or more, however coarse it is: 0.0005 may be all that is left of 0.000482.
func (r reading) lastPlaceAllows(hz float64) bool {
	value, _ := strconv.ParseFloat(decimalText(r.text), 64)
	mantissa, _, _ := strings.Cut(decimalText(r.text), "E")
	return r.interval && precision(mantissa) < 0.1 && math.Abs(value*r.hz/hz-value) <= 0.501*precision(r.text)
}

// roundness is the lesser odd part of the number and of its rate. A bandwidth's own digits
// may hide a round rate, by the number of channels and their oversampling.
func (r reading) roundness() float64 {
	return min(r.oddPart, oddPartOf(r.hz))
}

func oddPartOf(hz float64) float64 {
	return newReading("", strconv.FormatFloat(hz, 'e', 13, 64), hz).oddPart
}

// dividesEvenly reports whether a band's channels are as round as it is. Otherwise they may be
// only some of those that a clock was divided into, whose sum is near a round number by chance.
func (r reading) dividesEvenly() bool { return oddPartOf(r.quotient) <= r.oddPart }

// lastPlace is the slack, even of a whole number.
func (r reading) lastPlace() float64 {
	value, _ := strconv.ParseFloat(decimalText(r.text), 64)
	return max(r.slack, 0.5*precision(r.text)/math.Abs(value))
}

// rounderClock returns the roundest rate of a clock that would be written as both numbers, if it is far rounder than the first; or 0.
func rounderClock(better, other reading) (rival float64) {
	const rounder = 32 // see journal/bugs/bandwidth-rounded-to-a-whole-number.md
	odd := better.roundness() / rounder
	for divisor := 1.0; divisor <= 1<<20; divisor *= 2 {
		text := strconv.FormatFloat(better.hz*divisor, 'e', 2, 64)
		clock, _ := strconv.ParseFloat(text, 64)
		fits := func(r reading) bool { return math.Abs(clock/divisor/r.hz-1) <= min(1.002*r.lastPlace(), mostSlack) }
		if own := newReading("", text, clock).oddPart; own <= odd && fits(better) && fits(other) {
			rival, odd = clock/divisor, own
		}
	}
	return rival
}

// borneOut reports whether a number is known to be exact, or so long that it does not matter, given another that may be its rounding.
// Being short is no proof: 0.427 is what is left of 875/2048. The digits must go on for so long that nothing as round would fit them by chance.
func (r reading) borneOut(other reading) bool {
	// Within a share s of any rate lie about density*s*q numbers whose odd part is q or less.
	const density, mostChance = 5, 0.02
	value, _ := strconv.ParseFloat(decimalText(r.text), 64)
	slack, roundness := r.lastPlace(), r.roundness()
	if r.key != other.key {
		slack = min(slack, other.slack)
	}
	if !r.interval && !r.dividesEvenly() { // then so odd a number of channels counts against it
		roundness = min(r.oddPart*oddPartOf(math.Abs(value)/r.quotient), oddPartOf(r.hz))
	}
	switch {
	case r.key == "--bw", !r.interval && math.Mod(value, 0.5) == 0 && r.dividesEvenly(): // bands are made in whole or half MHz
		return true
	case slack <= 1e-9 || density*slack*roundness < mostChance:
		return true
	case r.key == other.key:
		return r.oddPart < 10
	}
	return math.Abs(r.hz/other.hz-1) <= floatNoise
}

// mayBeRoundedFrom reports whether a header's bandwidth may be what is left of the rate of an interval that is exact, as 62 is of 0.016.
// A short interval is as likely to be exact unless the bandwidth is far rounder, and a longer one only if it is far rounder itself.
func (r reading) mayBeRoundedFrom(interval reading) bool {
	const short, rounder = 3, 4
	dropped := (interval.hz/r.hz - 1) / r.lastPlace() // up to 1 if it was rounded, and 2 if it was cut
	switch {
	case r.interval || r.key == "--bw" || !interval.interval || math.Abs(interval.hz/r.hz-1) <= floatNoise || dropped < -1.002 || dropped >= 2:
		return false
	case interval.digits <= short:
		return interval.oddPart < rounder*r.oddPart
	}
	return rounder*interval.oddPart <= r.oddPart
}

// exactOf returns the reading of which the other is a rounding.
func exactOf(a, b reading) (_ reading, ok bool) {
	switch {
	case math.Abs(a.hz/b.hz-1) <= floatNoise:
		return a, true
	case !a.mayBe(b.hz) && !b.mayBe(a.hz):
		if a.mayBeCutFrom(b.hz) {
			return b, !b.mayBeCutFrom(a.hz)
		}
		return a, b.mayBeCutFrom(a.hz)
	case !a.mayBe(b.hz):
		return a, true
	case !b.mayBe(a.hz) || b.roundness() < a.roundness() && b.borneOut(a):
		return b, true
	}
	return a, true
}

// clockRate returns a rate that fits some readings, and is a number of three digits divided by a power of two; or 0.
// So many rates have a divisor above 4096 that one of those counts only if it is rounder than the first reading.
func clockRate(readings ...reading) float64 {
	for divisor := 1.0; divisor <= 1<<20; divisor *= 2 {
		text := strconv.FormatFloat(readings[0].hz*divisor, 'e', 2, 64)
		clock, _ := strconv.ParseFloat(text, 64)
		likely := divisor <= 4096 || newReading("", text, clock).oddPart <= readings[0].oddPart
		if hz := clock / divisor; likely && readings[0].mayBe(hz) && readings[len(readings)-1].mayBe(hz) {
			return hz
		}
	}
	return 0
}

// bandwidth returns the reading of the key that gave m its bandwidth, or of the option that replaced it.
func (f *fields) bandwidth(key string, m signal.Meta, o Overrides) reading {
	if o.BWMHz != 0 {
		return newReading("--bw", strconv.FormatFloat(o.BWMHz, 'f', -1, 64), criticalRate(m))
	}
	return newReading(key, f.values[key], criticalRate(m))
}

// interval returns the reading of a sample interval in units of 1/perSecond s, or nil if there is none.
func (f *fields) interval(key string, perSecond int64) *reading {
	if !f.has(key) {
		return nil
	}
	exact, ok := new(big.Rat), f.number(key) > 0
	if ok {
		_, ok = exact.SetString(decimalText(f.values[key]))
	}
	if !ok {
		f.failf("%s is %s, but must be positive; give --sample-rate HZ", key, f.values[key])
		return nil
	}
	hz, _ := exact.Quo(big.NewRat(perSecond, 1), exact).Float64()
	r := newReading(key, f.values[key], hz)
	r.interval, r.quotient = true, float64(perSecond)/f.number(key)
	return &r
}

// usualOversampling holds the factors that telescopes' filterbanks have. No rate is one of them times another by chance.
var usualOversampling = []float64{32.0 / 27, 4.0 / 3, 8.0 / 7, 32.0 / 25}

// settleRate sets m's rate from its bandwidth and the header's interval, if there is one, for channels
// that the header says are oversampled by some factor. A bandwidth that was rounded is mended.
func (f *fields) settleRate(m *signal.Meta, width reading, interval *reading, oversampled float64) {
	if f.err != nil || m.BWMHz == 0 {
		if interval != nil {
			m.Rate = interval.hz
		}
		return
	}
	factors := []float64{oversampled, 1}
	if m.Coding.Complex {
		factors = append(factors, usualOversampling...)
	}
	ruledOut := func(factor float64) bool { return interval == nil || !interval.lastPlaceAllows(width.hz*factor) }
	if len(slices.DeleteFunc(slices.Clone(factors), ruledOut)) > 1 {
		factors = factors[:1] // the interval is too coarse to choose one that the header doesn't state
	}
	for _, factor := range factors {
		scaled := width
		scaled.hz *= factor
		exact, other, ok := scaled, scaled, true
		if interval != nil {
			if exact, ok = exactOf(scaled, *interval); exact.key == width.key {
				other = *interval
			}
		}
		if interval != nil && factor != oversampled && math.Abs(scaled.hz/interval.hz-1) <= floatNoise {
			m.Rate = interval.quotient // the factor is only inferred, and this is what earlier releases stored
			return
		}
		if ok && (factor == oversampled || interval.slack < mostSlack || !ruledOut(factor)) {
			if m.Rate = f.unrounded(exact, other); m.Rate != scaled.hz {
				m.BWMHz = math.Copysign(m.Rate/factor*float64(m.NChan)*float64(m.Coding.Values())/2/1e6, m.BWMHz)
			}
			return
		}
	}
	var both string
	if hz := clockRate(width, *interval); hz != 0 {
		both = fmt.Sprintf(", which is %.15g if both are rounded", hz)
	}
	f.failf("%s %s implies %.12g samples a second, but %s %s implies %.12g; correct the first with --bw MHZ, or give the true rate with --sample-rate HZ%s",
		width.key, width.text, width.hz*oversampled, interval.key, interval.text, interval.hz, both)
}

// unrounded returns the rate of the better of two readings, and refuses it if that too may be rounded.
// One of ten digits surely is, if a clock's rate fits them.
func (f *fields) unrounded(better, other reading) float64 {
	hz := clockRate(better, other)
	nearClock := hz != 0 && math.Abs(hz/better.hz-1) > 1e-15
	switch rival := rounderClock(better, other); {
	case nearClock && better.digits >= 10:
		return hz
	case nearClock && (better.digits >= 6 || !better.interval && !better.dividesEvenly() && math.Abs(better.hz/other.hz-1) > floatNoise) && (better.key != "--bw" || other.key != "--bw"):
		f.failf("%s %s implies %.15g samples a second, but looks rounded from %.15g; give the true rate with --sample-rate HZ", better.key, better.text, better.hz, hz)
	case better.key != "--bw" && rival != 0 && math.Abs(rival/better.hz-1) > floatNoise:
		f.failf("%s %s implies %.15g samples a second, but may be rounded from %.15g; give the true rate with --sample-rate HZ", better.key, better.text, better.hz, rival)
	case better.mayBeRoundedFrom(other):
		f.failf("%s %s implies %.15g samples a second and %s %s implies %.15g, and either may be the other rounded; give the true rate with --sample-rate HZ",
			better.key, better.text, better.hz, other.key, other.text, other.hz)
	case !better.borneOut(other):
		f.failf("%s %s implies %.15g samples a second, but may be rounded, and no other key has the digits to tell; give the true rate with --sample-rate HZ", better.key, better.text, better.hz)
	}
	return better.hz
}
