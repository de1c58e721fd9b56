package polyco

import (
	"fmt"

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

// Request returns the argument of tempo2 -pred that makes a predictor for a site, a stretch of time and a band.
func Request(site string, from, to signal.Time, lowMHz, highMHz float64) (string, error) {
	site = Tempo2Site(site)
	if err := checkSite(site); err != nil {
		return "", err
	}
	if hours := to.Sub(from) / 3600; hours > maxPredictedHours {
		return "", errs.Invalid.Errorf("the signal lasts %.0f hours, and an ephemeris is followed for at most %d: select a part with --from and --duration", hours, maxPredictedHours)
	}
	if !(lowMHz > 0 && highMHz > lowMHz) {
		return "", errs.Invalid.Errorf("an ephemeris needs the signal's band: ingest it again with --freq and --bw")
	}
	mjd := func(t signal.Time, margin float64) float64 {
		day, seconds := t.MJD()
		return float64(day) + (seconds+margin)/86400
	}
	return fmt.Sprintf("%s %.6f %.6f %.9g %.9g %d %d %d", site, mjd(from, -marginSeconds), mjd(to, marginSeconds),
		lowMHz, highMHz, timeCoefficients, freqCoefficients, segmentSeconds), nil
}
