package polyco

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// AtOwnFrequency returns a polyco's block as it is, and a predictor's as taken at the middle of its FREQ_RANGE.
func (b *Block) AtOwnFrequency() *Block {
	if b.Chebyshev {
		if again, err := ParsePredictor(Predictor([]Block{*b}), (b.band[0]+b.band[1])/2); err == nil {
			return &again[0]
		}
	}
	return b
}

// DelayAcross returns the part of a band that a predictor's segment covers, and how much later a pulse arrives
// at its lower edge than at its upper one, some seconds after Mid. All are 0 if it covers none.
func (b *Block) DelayAcross(lowMHz, highMHz, seconds float64) (low, high, delay float64) {
	const inside = 1e-12 // or rounding could put an edge outside
	low = max(lowMHz, min(b.band[0], b.band[1])*(1+inside))
	high = min(highMHz, max(b.band[0], b.band[1])*(1-inside))
	var turns float64
	var whole int64
	for _, mhz := range []float64{low, high} {
		edge, err := ParsePredictor(Predictor([]Block{*b}), mhz)
		if err != nil || low >= high {
			return 0, 0, 0
		}
		own, fraction := edge[0].Phase(seconds)
		whole, turns = own-whole, fraction-turns
	}
	_, period := b.NearestTurn(seconds)
	return low, high, (float64(whole) + turns) * period
}

// CentredOn returns the text of a predictor's segment with its FREQ_RANGE centred on some frequency, and the
// same phases at every frequency. PSRCHIVE takes a predictor at the middle of that range, whatever the archive's band.
func (b *Block) CentredOn(mhz float64) string {
	middle, half := (b.band[0]+b.band[1])/2, (b.band[1]-b.band[0])/2
	if math.Abs(middle/mhz-1) < 1e-8 { // as near as a request's digits put it
		return b.Text
	}
	newHalf := math.Copysign(min(math.Abs(half), mhz/2), half)
	var lines [][]string
	var terms []*string // replaced where they lie, since tempo2 minds where a row's lines break
	for line := range strings.Lines(b.Text) {
		fields := strings.Fields(line)
		switch {
		case len(fields) == 0 || fields[0][0] == '#' || strings.EqualFold(fields[0], "ChebyModel"):
		case strings.EqualFold(fields[0], "FREQ_RANGE"):
			fields = []string{fields[0], fmt.Sprint(mhz - newHalf), fmt.Sprint(mhz + newHalf)}
		case terms != nil || strings.EqualFold(fields[0], "COEFFS"):
			for i := range fields {
				if !strings.EqualFold(fields[i], "COEFFS") {
					terms = append(terms, &fields[i])
				}
			}
		}
		lines = append(lines, fields)
	}
	for row := range slices.Chunk(terms, b.bandTerms) {
		substitute(row, newHalf/half, (mhz-middle)/half)
	}
	var text strings.Builder
	for _, fields := range lines {
		text.WriteString(strings.Join(fields, " ") + "\n")
	}
	return text.String()
}

// substitute rewrites the terms of a Chebyshev series in y as those of one in x, where y = scale x + shift.
// It fits all but the constant at the new series' nodes, which is exact. The terms have been parsed before.
func substitute(terms []*string, scale, shift float64) {
	n := len(terms)
	fitted := make([]float64, n)
	for node := range n {
		angle := math.Pi * (float64(node) + 0.5) / float64(n)
		y, value := scale*math.Cos(angle)+shift, 0.0
		for j, before, t := 1, 1.0, y; j < n; j, before, t = j+1, t, 2*y*t-before {
			term, _ := strconv.ParseFloat(fortranExponent.Replace(*terms[j]), 64)
			value += term * t
		}
		for k := range fitted {
			fitted[k] += 2 / float64(n) * value * math.Cos(float64(k)*angle)
		}
	}
	// The constant has more digits than a float64.
	constant := new(big.Float).SetPrec(128)
	if _, ok := constant.SetString(fortranExponent.Replace(*terms[0])); !ok {
		constant.SetInt64(0) // its exponent is too far below zero
	}
	*terms[0] = constant.Add(constant, big.NewFloat(fitted[0])).Text('f', 18)
	for k := 1; k < n; k++ {
		*terms[k] = strconv.FormatFloat(fitted[k], 'e', 16, 64)
	}
}
