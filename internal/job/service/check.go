package service

import (
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fill"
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
	filled, later := fill.Share(d.problem.Recipe, proofs)
	var blanked float64
	for i, leftOut := range zap.Report(d.problem.Recipe, later) {
		results[i].Made.LeftOut, blanked = &leftOut, leftOut.Impulses
	}
	if err := d.problem.Recipe.CheckFloor(filled + blanked); err != nil {
		return err
	}
	for i := 0; i < len(results) && filled > 0; i++ {
		warn(results, i, fill.Warning(filled))
	}
	for i, warning := range detect.ClearedWarnings(d.problem.Recipe, proofs) {
		warn(results, i, warning)
	}
	results[0].Made.Unlisted, err = search.Report(d.problem.Recipe, proofs)
	return err
}

// warn adds to a result's warning. Either all of a job's results say what was left out, or none does.
func warn(results []version.Result, i int, warning string) {
	for j := 0; j < len(results) && results[j].Made.LeftOut == nil; j++ {
		results[j].Made.LeftOut = &recipe.LeftOut{}
	}
	l := results[i].Made.LeftOut
	l.Warning = strings.TrimPrefix(l.Warning+"; "+warning, "; ")
}
