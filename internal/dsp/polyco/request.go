package polyco

import (
	"fmt"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// What tempo2 is asked for. Segments are short enough for the tightest binaries.
const (
	segmentSeconds    = 1200
	timeCoefficients  = 12
	freqCoefficients  = 2
	marginSeconds     = 120
	maxPredictedHours = 48 // which fills most of MaxBytes
)

// Requests returns the argument of tempo2 -pred that makes a predictor for a site, a stretch of time and a band.
// No series can follow the phase across a leap second, so a stretch with one in it takes two predictors.
func Requests(site string, from, to signal.Time, lowMHz, highMHz float64) ([]string, error) {
	site = Tempo2Site(site)
	if err := checkSite(site); err != nil {
		return nil, err
	}
	if hours := to.Sub(from) / 3600; hours > maxPredictedHours {
		return nil, errs.Invalid.Errorf("the signal lasts %.0f hours, and an ephemeris is followed for at most %d: select a part with --from and --duration", hours, maxPredictedHours)
	}
	if !(lowMHz > 0 && highMHz > lowMHz) {
		return nil, errs.Invalid.Errorf("an ephemeris needs the signal's band: ingest it again with --freq and --bw")
	}
	request := func(first, last float64) string {
		return fmt.Sprintf("%s %.6f %.6f %.9g %.9g %d %d %d", site, first, last, lowMHz, highMHz, timeCoefficients, freqCoefficients, segmentSeconds)
	}
	first, last := mjdOf(from)-marginSeconds/86400.0, mjdOf(to)+marginSeconds/86400.0
	latest, next := signal.LeapsAround(from)
	first = max(first, mjdOf(latest))
	midnight := mjdOf(next)
	if next == (signal.Time{}) || last <= midnight-lastDigit {
		return []string{request(first, last)}, nil
	}
	// tempo2 begins a segment every 9/10 of its length, and cuts the last short. That one is
	// made half as long as the rest, since it must serve a little beyond its end.
	const step, lastLength = 0.9 * segmentSeconds / 86400, 0.5 * segmentSeconds / 86400
	first = midnight - lastLength - step*max(0, math.Ceil((midnight-lastLength-first)/step))
	requests := []string{request(first, midnight-lastDigit)}
	if next.Sub(to) < 2 { // it reaches the leap second, or nearly
		requests = append(requests, request(midnight, last))
	}
	return requests, nil
}

// lastDigit is the least step, in days, of the times in a request.
const lastDigit = 1e-6

func mjdOf(t signal.Time) float64 {
	day, seconds := t.MJD()
	return float64(day) + seconds/86400
}
