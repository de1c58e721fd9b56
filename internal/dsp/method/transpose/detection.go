package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// planDetection has the last phase add up power, and appends the stage that stores it.
func (p *program) planDetection(shape flow.Shape) {
	last, parts := &p.stages[len(p.phases)], p.stripes.parts()
	p.detector = detect.New(p.recipe, shape, len(p.phases), last.Tasks, func(task int) detect.Part {
		channel, channels := p.groups.span(task / parts)
		boxes := make([]signal.Box, len(p.recipe.Results))
		for i, r := range p.recipe.Results {
			boxes[i] = p.stripes.stripe(task%parts, r.Samples)
		}
		return detect.Part{Channel: channel, Channels: channels, Boxes: boxes}
	})
	cost := p.detector.Cost()
	last.KeepBytes += cost.KeepBytes
	last.Seconds += cost.Seconds
	last.Memory += cost.Memory
	p.stages = append(p.stages, p.detector.Stage())
}

// detectResults returns a sink that adds up the power of its panels.
func (t *task) detectResults(columns split) sink {
	if t.env == nil {
		return nil // the detector bills for itself
	}
	power := t.detector.Begin(t.id.Index, t.env)
	t.last = func() (flow.Proof, error) { return power.Finish(t.ctx) }
	return func(result int, panels [][]complex64) error {
		var pols [2][]complex64
		at := 0
		for from, to := range columns.stripe(t.part, t.recipe.Results[result].Samples).Runs() {
			for i, panel := range panels {
				pols[i] = panel[at:][:to-from]
			}
			power.Add(result, t.unit, from, pols[0], pols[1])
			at += int(to - from)
		}
		return nil
	}
}

// checkDetection checks the detector's part of the last phase's proofs, and
// returns the ledgers that follow it.
func (p *program) checkDetection(made, reduced []flow.Proof) (ledgers []flow.Proof, err error) {
	var tallies []flow.Proof
	for _, both := range made {
		if len(both) < p.detector.ProofBytes {
			return nil, proof.Failed("a task's proof is cut short")
		}
		tallies, ledgers = append(tallies, both[:p.detector.ProofBytes]), append(ledgers, both[p.detector.ProofBytes:])
	}
	return ledgers, p.detector.Check(tallies, reduced)
}
