package service

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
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
	results[0].Made.Unlisted, err = search.Report(d.problem.Recipe, proofs)
	return err
}
