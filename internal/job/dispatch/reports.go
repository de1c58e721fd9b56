package dispatch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Reports has the proof and stored pieces of each of a run's finished tasks, and knows
// which pieces lack a second copy.
type Reports struct {
	stages          []flow.Stage
	tasks           [][]*worker.Report
	nodes, segments map[int]bool       // that have copies
	lone            map[flow.Task]bool // tasks that may have pieces with one copy
	// apart reports whether two nodes will do for a piece's copies.
	apart func(a, b int) bool
}

// lonePiece is piece number k of a report, which has one copy.
type lonePiece struct {
	worker.Stored
	report *worker.Report
	k      int
}

func newReports(stages []flow.Stage, apart func(a, b int) bool) *Reports {
	r := &Reports{stages: stages, apart: apart, nodes: map[int]bool{}, segments: map[int]bool{}, lone: map[flow.Task]bool{}}
	for _, stage := range stages {
		r.tasks = append(r.tasks, make([]*worker.Report, stage.Tasks))
	}
	return r
}

// Of returns a task's report, or nil if it has not finished.
func (r *Reports) Of(t flow.Task) *worker.Report { return r.tasks[t.Stage][t.Index] }

// twin returns the report of a task's twin, or nil.
func (r *Reports) twin(t flow.Task) *worker.Report {
	if stage := &r.stages[t.Stage]; stage.Twins {
		return r.tasks[t.Stage][stage.Twin(t.Index)]
	}
	return nil
}

// add enters a task's report in place of any before. Twins that differ fail the self-check.
// Nothing else checks one of the two (flow.TwinChecks).
func (r *Reports) add(report *worker.Report) error {
	t := report.Task
	slices.SortFunc(report.Stored, ByBox)
	r.tasks[t.Stage][t.Index] = report
	same := func(a, b worker.Stored) bool { return ByBox(a, b) == 0 && a.Piece.Sum == b.Piece.Sum }
	//guard:twins-agree slices.EqualFunc(report.Stored, twin.Stored, same) => slices.EqualFunc(report.Stored, report.Stored, same)
	if twin := r.twin(t); twin != nil && !slices.EqualFunc(report.Stored, twin.Stored, same) {
		return errs.Corrupt.Errorf("the self-check failed: the two copies of task %d of stage %s differ", t.Index, r.stages[t.Stage].Name)
	}
	r.count(report)
	return nil
}

// count notes where a report's copies are, and whether any are missing.
func (r *Reports) count(report *worker.Report) {
	t := report.Task
	for k, stored := range report.Stored {
		for _, c := range stored.Piece.Copies {
			r.note(c)
		}
		if r.lacksCopy(t, k) {
			r.lone[t] = true
		}
	}
}

func (r *Reports) note(c replica.Copy) { r.nodes[c.Node], r.segments[c.Segment] = true, true }

// lacksCopy reports whether a task's piece number k has one copy, and no twin to wait for.
func (r *Reports) lacksCopy(t flow.Task, k int) bool {
	return (!r.stages[t.Stage].Twins || r.twin(t) != nil) && len(r.piece(t, k).Copies) == 1
}

// piece returns a task's piece number k, with its twin's copy if it needs that.
func (r *Reports) piece(t flow.Task, k int) replica.Piece {
	piece := r.Of(t).Stored[k].Piece
	if twin := r.twin(t); twin != nil {
		for _, c := range twin.Stored[k].Piece.Copies {
			if len(piece.Copies) == 1 && r.apart(c.Node, piece.Copies[0].Node) {
				piece.Copies = []replica.Copy{piece.Copies[0], c}
			}
		}
		if other := twin.Stored[k].Piece; len(piece.Copies) < len(other.Copies) { // it was copied, and no other rack could take that
			piece.Copies = other.Copies
		}
	}
	return piece
}

// lose forgets some copies, and returns the tasks that must run again.
func (r *Reports) lose(isLost func(replica.Copy) bool) (redo []flow.Task) {
	clear(r.nodes)
	clear(r.segments)
	for _, stage := range r.tasks {
		for i, report := range stage {
			for k := 0; report != nil && k < len(report.Stored); k++ {
				piece := &report.Stored[k].Piece
				if slices.ContainsFunc(piece.Copies, isLost) {
					piece.Copies, r.lone[report.Task] = slices.DeleteFunc(slices.Clone(piece.Copies), isLost), true
				}
				if len(piece.Copies) == 0 {
					stage[i], redo = nil, append(redo, report.Task)
					delete(r.lone, report.Task)
					break
				}
				for _, c := range piece.Copies {
					r.note(c)
				}
			}
		}
	}
	return redo
}

// takeLone returns the pieces that should be copied.
func (r *Reports) takeLone() (lone []lonePiece) {
	for _, t := range slices.SortedFunc(maps.Keys(r.lone), byTask) {
		delete(r.lone, t)
		report := r.Of(t)
		if twin := r.twin(t); report == nil || twin != nil && r.lone[twin.Task] {
			continue
		}
		for k, stored := range report.Stored {
			if r.lacksCopy(t, k) {
				lone = append(lone, lonePiece{stored, report, k})
			}
		}
	}
	return lone
}

// mended enters pieces that have been copied, unless their tasks have since been lost.
func (r *Reports) mended(pieces []lonePiece) {
	for _, p := range pieces {
		p.report.Stored[p.k] = p.Stored
	}
	for i, p := range pieces {
		if r.Of(p.report.Task) == p.report && (i == 0 || p.report != pieces[i-1].report) {
			r.count(p.report)
		}
	}
}

// Stored yields every piece once, with both its copies.
func (r *Reports) Stored(yield func(worker.Stored) bool) {
	for s, stage := range r.stages {
		for _, report := range r.tasks[s][:stage.Tasks/stage.Copies()] {
			for k, stored := range report.Stored {
				if stored.Piece = r.piece(report.Task, k); !yield(stored) {
					return
				}
			}
		}
	}
}

// Gather gives each result its pieces, and returns the proofs.
func (r *Reports) Gather(results []version.Result) [][]flow.Proof {
	for stored := range r.Stored {
		results[stored.Result].Add(stored.Piece, stored.Gaps)
	}
	proofs := make([][]flow.Proof, len(r.tasks))
	for s, stage := range r.tasks {
		for _, report := range stage {
			proofs[s] = append(proofs[s], report.Proof)
		}
	}
	return proofs
}

// ByBox orders pieces by result, stream and time.
func ByBox(a, b worker.Stored) int {
	x, y := a.Piece.Box, b.Piece.Box
	return cmp.Or(a.Result-b.Result, x.Stream-y.Stream, cmp.Compare(x.From, y.From))
}

func byTask(a, b flow.Task) int { return cmp.Or(a.Stage-b.Stage, a.Index-b.Index) }
