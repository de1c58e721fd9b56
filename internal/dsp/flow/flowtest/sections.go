package flowtest

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// RunSections is Run for a program that a shape's passes cut into sections.
// Each sees nothing of those before but the saved files that it says it takes.
func RunSections(whole flow.Program, shape flow.Shape, inputs []Signal, results []signal.Meta) (*Outcome, error) {
	r := newRun(inputs, results, Tamper{})
	var proofs [][]flow.Proof
	for _, stage := range whole.Stages() {
		proofs = append(proofs, make([]flow.Proof, stage.Tasks))
	}
	for number := range flow.Sections(shape.Passes) {
		section := flow.NewSection(whole, shape, number)
		section.Read = r.savedFor(section)
		var program flow.Program = section
		if shape.Twice && !section.Saves() {
			program = flow.Twice(section)
		}
		if err := r.all(program); err != nil {
			return nil, err
		}
		for _, share := range section.Shares() {
			for i := share.From; i < share.To; i++ {
				task := section.Local(flow.Task{Stage: share.Stage, Index: i})
				proofs[share.Stage][i] = r.Proofs[task.Stage][task.Index]
			}
		}
	}
	r.Proofs = proofs
	return r.finish(whole)
}

func (r *run) savedFor(section *flow.Section) (reader flow.SavedReader) {
	for box, data := range r.saved {
		if section.Takes(box) {
			reader.Files = append(reader.Files, flow.SavedFile{Box: box, Size: int64(len(data))})
		}
	}
	slices.SortFunc(reader.Files, func(a, b flow.SavedFile) int { return cmp.Or(a.Stream-b.Stream, cmp.Compare(a.From, b.From)) })
	reader.At = func(_ context.Context, file int, offset int64, dst []byte) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		copy(dst, r.saved[reader.Files[file].Box][offset:][:len(dst)])
		return nil
	}
	return reader
}
