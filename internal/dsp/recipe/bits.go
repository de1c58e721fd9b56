package recipe

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// The largest relative L2 errors that results may have. Squaring a voltage doubles its error.
const (
	Tolerance         = 2e-6
	DetectedTolerance = 2 * Tolerance
	// These add, to Tolerance, the bounds of package packed, which hold for any signal.
	tolerance16, tolerance8 = 8e-5, 2e-2
	// These are a search's. Its series may have a few levels in a thousand that round the other way.
	snrTolerance, seriesTolerance = 0.01, 0.005
)

// Form returns the form in which a job stores its results, if they are voltages.
func (a Args) Form() packed.Form { return cmp.Or(packed.Form(a.Bits), packed.Default) }

// Tolerance returns that of a job's results.
func (a Args) Tolerance() float64 {
	switch {
	case a.Output.Detected():
		return DetectedTolerance
	case a.Output == signal.Pulses: // in S/N, with room for one level that rounds the other way
		return significant(snrTolerance+1/(LevelsPerDeviation*math.Sqrt(float64(a.Channels))), 2)
	case a.Output == signal.Series:
		return seriesTolerance
	case a.Bits == 16:
		return tolerance16
	case a.Bits == 8:
		return tolerance8
	}
	return Tolerance
}

func (r *Recipe) checkBits() error {
	switch result := r.Results[0].Meta; {
	case r.Args.Bits != 0 && !packed.Suits(result):
		return errs.Invalid.Errorf("--bits is for stored voltages, and this job makes a %s, which keeps all of float32's digits: leave it out", result.Kind)
	case !slices.Contains(packed.Forms, r.Args.Form()):
		return errs.Invalid.Errorf("--bits is %d: give 24, 16 or 8", r.Args.Bits)
	}
	return nil
}
