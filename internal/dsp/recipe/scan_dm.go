package recipe

import (
	"math"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

const (
	// harmlessSmear is the turns by which the band's edges may part before a DM is worth changing.
	harmlessSmear = 5e-4
	// mostDoppler bounds the share by which the Earth's motion changes the DM that a telescope sees.
	mostDoppler = 1.1e-4
)

// settleForScan is settle for one pulsar. If the DM is left to an ephemeris, it is that at the time of the scan.
func (a Args) settleForScan(input signal.Meta) (Args, error) {
	byEphemeris := a.Par != "" && len(a.DMs) == 0 && a.DMRange == ""
	a, err := a.settle()
	if err != nil || !byEphemeris || a.Definition < filledDefinition || a.NeedsPredictor() {
		return a, err
	}
	ephemeris, _ := polyco.ParseEphemeris(a.Par) // settle has refused any fault
	varying := ephemeris.VariesDM()
	if a.Predictor == "" {
		if varying != "" {
			return a, errs.Invalid.Errorf("the ephemeris's %s changes its DM with time, and only a predictor says by how much: give --dm, or fold by --par alone", varying)
		}
		return a, nil
	}
	stated := a.DMs[0]
	seen, turnsPerDM := a.predictedDM(input)
	change := math.Abs(seen - stated)
	if change*turnsPerDM > harmlessSmear && (varying != "" || change > mostDoppler*math.Abs(stated)) {
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(seen, 'e', 7, 64), 64) // so that all machines agree
		a.DMs, a.PredictedDM = []float64{rounded}, true
	}
	return a, nil
}

// predictedDM returns the DM that the predictor has in the middle of the selected time and band, and the turns by which
// one unit of DM parts that band's edges. Both are 0 if the request has a fault, which a later step will refuse.
func (a Args) predictedDM(input signal.Meta) (dm, turnsPerDM float64) {
	view, err := a.ViewOf(input)
	if err != nil || !positive(input.Rate) {
		return 0, 0
	}
	band := view.Meta
	blocks, err := a.allBlocks(band)
	if err != nil {
		return 0, 0
	}
	ephemeris, _ := polyco.ParseEphemeris(a.Par)
	middle := input.Start.AddSamples(input.Samples/2, input.Rate)
	if from, to, err := a.Samples(input); err == nil {
		middle = input.Start.AddSamples((from+to)/2, input.Rate)
	}
	var nearest *polyco.Block
	for i, b := range blocks {
		if ephemeris.CheckPulsar(b) == nil && (nearest == nil || math.Abs(middle.Sub(b.Mid)) < math.Abs(middle.Sub(nearest.Mid))) {
			nearest = &blocks[i]
		}
	}
	if nearest == nil {
		return 0, 0
	}
	seconds := max(-nearest.Span/2, min(middle.Sub(nearest.Mid), nearest.Span/2))
	low, high, delay := nearest.DelayAcross(band.FreqMHz-math.Abs(band.BWMHz)/2, band.FreqMHz+math.Abs(band.BWMHz)/2, seconds)
	secondsPerDM := DispersionConstant * (1/(low*low) - 1/(high*high))
	if !positive(secondsPerDM) {
		return 0, 0
	}
	return delay / secondsPerDM, secondsPerDM * nearest.F0
}
