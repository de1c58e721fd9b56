package service

import (
	"cmp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/search"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// check makes the last step of the self-check, and records in the results what the proofs say was left out.
func (d *driver) check(whole flow.Program, proofs [][]flow.Proof, results []version.Result) (err error) {
	if err := whole.Check(proofs); err != nil {
		return err
	}
	for i, leftOut := range zap.Report(d.problem.Recipe, proofs) {
		results[i].Made.LeftOut = &leftOut
	}
	for i, warning := range detect.ClearedWarnings(d.problem.Recipe, proofs) {
		for j := range results { // either all have a report, or none
			results[j].Made.LeftOut = cmp.Or(results[j].Made.LeftOut, &recipe.LeftOut{})
		}
		l := results[i].Made.LeftOut
		l.Warning = strings.TrimPrefix(l.Warning+"; "+warning, "; ")
	}
	results[0].Made.Unlisted, err = search.Report(d.problem.Recipe, proofs)
	return err
}
