package recipe

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// The largest relative L2 errors that results may have. Squaring a voltage doubles its error.
const (
	Tolerance         = 2e-6
	DetectedTolerance = 2 * Tolerance
	// These add, to Tolerance, the bounds of package packed, which hold for any signal.
	tolerance16, tolerance8 = 8e-5, 2e-2
)

// Form returns the form in which a job stores its results, if they are voltages.
func (a Args) Form() packed.Form { return cmp.Or(packed.Form(a.Bits), packed.Default) }

// Tolerance returns that of a job's results.
func (a Args) Tolerance() float64 {
	switch {
	case a.Output.Detected():
		return DetectedTolerance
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
