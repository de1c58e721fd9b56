package recipe

import (
	"cmp"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// A definition is a numbered set of rules that turn a request into a result. A
// release that changes what any request gives must add a number here. Resolve
// then keeps the older rule behind a test of Args.Definition, or refuses the
// requests that it no longer can answer. CHANGELOG.md lists the differences.
const (
	// FirstDefinition is that of release 0.2.0, whose records state none.
	FirstDefinition = 1
	// balancedDefinition is the first that limits a value's imbalance.
	balancedDefinition = 3
	// searchDefinition is the first that has a search for pulses.
	searchDefinition = 3
	// overrunDefinition is the first whose last sub-integration takes in a short remainder.
	overrunDefinition = 3
	// strictDefinition is the first in which no filter carries anything out of a blank, a gap or an end, no
	// polarimetry is undone twice or by a guess, no term of an ephemeris is dropped, and no default depends on the other pulsars of a job.
	strictDefinition = 4
	// faithfulDefinition is the first in which little weight can't become much power, voltages keep the power of
	// 2-bit samples, and a reference outside the band moves a result's start.
	faithfulDefinition = 5
	// filledDefinition is the first that takes a recorder's fill for a gap. Releases 0.4.0 and 0.5.0 gave their
	// different rules the one number before it, so it is also the first since then to mean only one thing.
	filledDefinition = 6
	// Definition is the one that a request gets unless it names another.
	Definition = filledDefinition
)

func (a Args) settleDefinition() (int, error) {
	if a.Definition < 0 || a.Definition > Definition {
		return a.Definition, errs.Invalid.Errorf("this release knows definitions %d to %d of a result, and not %d: use a release that does", FirstDefinition, Definition, a.Definition)
	}
	return cmp.Or(a.Definition, Definition), nil
}

// ArgsOf returns the arguments that make result i by itself, with every default
// filled in. They hold nothing that only the other results need, so their size
// doesn't depend on how many DMs, or how long a polyco, the job was given.
func (r *Recipe) ArgsOf(i int) Args {
	if r.Search != nil {
		return r.Args
	}
	a, trial := r.asked(i)
	a.Length = r.Length
	if len(a.DMs) > 0 {
		a.DMs = []float64{a.DMs[trial]}
	}
	if a.Polyco != "" {
		a.Polyco = polyco.Text(plainBlocks(r.Results[i].Detection.Fold.blocks))
	} else if a.Predictor != "" {
		a.Predictor = polyco.Predictor(plainBlocks(r.Results[i].Detection.Fold.blocks))
	}
	return a
}
