package service

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A long job runs as consecutive sections (flow.Section). When one ends, the driver writes
// a checkpoint, and points the job's record at it. The same transaction puts the checkpoint, and the
// rows and tiles that it lists, in the job's holdings (version.Progress). So they are repaired
// as any stored file is. All but the rows of committed results go when the job ends.

// mostSections bounds the checkpoints that are asked for, since a new driver reads them all.
const mostSections = 1 << 12

// A driver surveys its checkpoints every surveyEvery, or less often if that takes more than one part in surveyShare of the time.
const surveyEvery, surveyShare = 5 * time.Second, 20

// checkpointFormat is raised when checkpoints, or the bits that kernels give, change within a release.
const checkpointFormat = 5

// checkpoint is what one section leaves.
type checkpoint struct {
	// Program identifies the job's tasks, and this format. Another release may have others.
	Program uint64 `json:"program"`
	// Before is the checkpoint of the section before, if there is one.
	Before *replica.Piece `json:"before,omitempty"`
	// Shares has the proofs of the section's own tasks, in the stages that have any.
	Shares []shareProofs `json:"shares"`
	// Stored has rows of the results, or else saved tiles.
	Stored []worker.Stored `json:"stored"`
}

var errOtherRelease = errs.Corrupt.Errorf("the job's progress was saved by another release")

// shareProofs has the proofs of a stage's tasks from some index on.
type shareProofs struct {
	Stage  int          `json:"stage"`
	From   int          `json:"from"`
	Proofs []flow.Proof `json:"proofs"`
}

// reports returns what the nodes that are up last said of themselves.
func (s *Service) reports() []load.Report { return s.Picture.Cached(s.up()) }

// pairedRoom returns the bytes that pairs of copies can take. A node that is short of room passes
// its copies on, but no node can take both of a pair.
func pairedRoom(nodes []load.Report) int64 {
	var all, most int64
	for i := range nodes {
		all, most = all+nodes[i].DiskFree, max(most, nodes[i].DiskFree)
	}
	return min(load.FreeRoom(nodes), replica.Copies*(all-most)) // nodes may share a disk
}

// cutSections returns the passes of a plan that is long enough to have any. A transpose has
// none, since it would have to save the whole signal after each stage. Only a long job asks for the nodes' reports.
func cutSections(c plan.Choice, problem *worker.Problem, every float64, reports func() []load.Report) []flow.Pass {
	sections, tasks := int(min((c.Seconds-c.MoveSeconds)/cmp.Or(every, plan.UsualCheckpoint), mostSections)), 0
	for _, stage := range c.Stages {
		tasks += stage.Tasks / stage.Copies()
	}
	if m, err := method.Named(c.Method); err != nil || m.AllToAll || sections < 2 && tasks < 2*flow.MostSectionTasks {
		return nil
	}
	program, err := problem.Program(c.Method, c.Shape)
	if err != nil {
		return nil // the driver will meet the same error
	}
	const share = 16 // two copies then leave room for ingests, and for other such jobs
	return flow.Passes(program, sections, pairedRoom(reports())/share)
}

// fingerprint returns a checkpoint's Program.
func fingerprint(program flow.Program) uint64 {
	return xxh3.HashString(fmt.Sprintln(api.Release, checkpointFormat, flow.CutOf(program)))
}

// runSections runs the sections that have no checkpoint, and returns what all have made.
func (d *driver) runSections(ctx context.Context, whole flow.Program) (gatherer, error) {
	var saved []replica.Piece
	keep := func(c *checkpoint) {
		for _, stored := range c.Stored {
			if stored.Result == flow.Saved {
				saved = append(saved, stored.Piece)
			}
		}
	}
	if err := d.eachCheckpoint(ctx, whole, keep); err != nil {
		return nil, err
	}
	for d.record.Section < flow.Sections(d.record.Plan.Shape.Passes) {
		w, err := d.prepare(ctx, whole, saved)
		if err != nil {
			return nil, err
		}
		reports, err := d.runTasks(ctx, w)
		if err != nil {
			return nil, err
		}
		c := newCheckpoint(w.Section, reports)
		c.Program, c.Before = fingerprint(whole), d.record.Checkpoint
		if err := d.saveCheckpoint(ctx, c); err != nil {
			return nil, err
		}
		keep(c)
	}
	return func(results []version.Result) error { return d.gatherSections(ctx, whole, results) }, nil
}

// work is the present run or section, with what its workers must be told.
type work struct {
	worker.Work
	plan  plan.Choice     // with the stages of Program
	saved []replica.Piece // the files that it reads, in order
	later float64         // the node-seconds of the sections after it
}

// withLater adds each node's part of the later sections to the seconds that are left of this one.
func (w *work) withLater(p admit.Progress) admit.Progress {
	if w.later > 0 && p.Work != nil {
		for _, node := range p.Nodes {
			p.Work[node] += w.later / float64(len(p.Nodes))
		}
	}
	return p
}

// workAfter returns the planned node-seconds of the tasks that come after a section, given what part of each stage those are.
func workAfter(stages []plan.Stage, left []float64) (seconds float64) {
	for i, stage := range stages {
		seconds += left[i] * float64(stage.Tasks) * stage.Advice.Work.Seconds()
	}
	return seconds
}

// prepare returns the work that the job's record has reached, given all the files that have been saved.
func (d *driver) prepare(ctx context.Context, whole flow.Program, saved []replica.Piece) (w work, err error) {
	w.plan = d.record.Plan
	if w.Work, err = d.problem.Work(ctx, whole, w.plan.Shape, d.record.Section); err != nil {
		return w, err
	}
	if d.tracker.follow(w.Work); w.Section == nil {
		return w, nil
	}
	w.plan.Stages, w.later = nil, workAfter(w.plan.Stages, w.Section.Left())
	for i := range w.Section.Stages() {
		w.plan.Stages = append(w.plan.Stages, d.record.Plan.Stages[w.Section.WholeStage(i)])
	}
	if w.Section.Saves() {
		w.plan.Stages[len(w.plan.Stages)-1].Advice = schedule.Advice{}
	}
	w.saved = slices.DeleteFunc(slices.Clone(saved), func(file replica.Piece) bool { return !w.Section.Takes(file.Box) })
	slices.SortFunc(w.saved, func(a, b replica.Piece) int { return dispatch.ByBox(worker.Stored{Piece: a}, worker.Stored{Piece: b}) })
	return w, nil
}

func newCheckpoint(section *flow.Section, reports *dispatch.Reports) *checkpoint {
	c := &checkpoint{Stored: slices.Collect(reports.Stored)}
	for _, share := range section.Shares() {
		var proofs []flow.Proof
		for i := share.From; i < share.To; i++ {
			proofs = append(proofs, reports.Of(section.Local(flow.Task{Stage: share.Stage, Index: i})).Proof)
		}
		if slices.ContainsFunc(proofs, func(p flow.Proof) bool { return len(p) > 0 }) {
			c.Shares = append(c.Shares, shareProofs{share.Stage, share.From, proofs})
		}
	}
	return c
}

// saveCheckpoint ends the present section.
func (d *driver) saveCheckpoint(ctx context.Context, c *checkpoint) error {
	r := *d.record
	r.Job, r.Section = d.tracker.status(), r.Section+1
	r.TasksSaved, r.Error, r.Repeating = r.TasksDone, nil, false
	r.Drivers = drivers{Reached: r.TasksDone}
	progress := version.Progress{
		Job: r.ID, Owner: r.writer(), Results: len(r.Results),
		ResultOf: func(piece int) int { return c.Stored[piece].Result },
		Describe: func(pieces []replica.Piece) ([]byte, error) {
			for i, p := range pieces {
				c.Stored[i].Piece = p
			}
			return json.Marshal(c)
		},
		Commit: func(file replica.Piece, conds []catalog.Cond, ops []catalog.Op) (err error) {
			r.Checkpoint = &file
			//guard:checkpoint-record d.record.unchanged()
			r.rev, err = d.Catalog.Commit(ctx, append(conds, d.record.unchanged()), append(ops, catalog.PutJSON(activePrefix+r.ID, &r))...)
			return err
		},
	}
	for _, stored := range c.Stored {
		progress.Pieces = append(progress.Pieces, stored.Piece)
	}
	if err := d.Store.SaveProgress(ctx, progress); err != nil {
		return d.noteLost(err)
	}
	*d.record = r
	d.tracker.update(func(job *api.Job) { job.TasksSaved = r.TasksSaved })
	d.enter(planned)
	return nil
}

// watchCheckpoints looks now and then for the files that the job has saved, which nothing
// else reads until they are needed. A node that finds one missing has it made again.
func (d *driver) watchCheckpoints(ctx context.Context) {
	var took time.Duration
	for sleep.For(ctx, max(surveyEvery, surveyShare*took)) {
		began := monotonic.Now()
		if r, err := d.own(ctx); err == nil && r.Checkpoint != nil && d.Store.ProgressOutOfReach(ctx, d.id, r.writer()) {
			slog.Warn("some of a job's saved progress is out of reach", "job", d.id)
		}
		took = min(time.Since(began), surveyEvery)
	}
}

// mayRepeatSection reports whether a failed self-check need cost only the present section.
// If that fails twice, the fault may lie in what was saved.
func (r *record) mayRepeatSection() bool {
	return r.Checkpoint != nil && !r.Repeating && r.Section < flow.Sections(r.Plan.Shape.Passes)
}

// repeatSection starts a run that keeps the plan and the checkpoints, and nothing that the workers hold.
// If that can't be saved, the next try meets the same failure or the new record.
func (d *driver) repeatSection(ctx context.Context) {
	r := *d.record
	r.Run, r.Repeats, r.Repeating = r.Run+1, r.Repeats+1, true
	if d.save(ctx, &r) == nil {
		d.dismiss()
		*d.record = r
		d.tracker.open(r.Job)
		d.enter(planned)
	}
}

// eachCheckpoint visits the job's checkpoints, the latest first, if they are of this program.
func (d *driver) eachCheckpoint(ctx context.Context, whole flow.Program, visit func(*checkpoint)) error {
	for file := d.record.Checkpoint; file != nil; {
		data, c := make([]byte, file.Size), &checkpoint{}
		if err := d.Store.ReadSaved(ctx, *file, 0, data); err != nil {
			return err
		}
		if json.Unmarshal(data, c) != nil || c.Program != fingerprint(whole) {
			return errOtherRelease
		}
		visit(c)
		file = c.Before
	}
	return nil
}

// gatherSections is the gatherer of a job whose sections have all ended.
func (d *driver) gatherSections(ctx context.Context, whole flow.Program, results []version.Result) error {
	stages := whole.Stages()
	proofs := make([][]flow.Proof, len(stages))
	err := d.eachCheckpoint(ctx, whole, func(c *checkpoint) {
		for _, share := range c.Shares {
			if proofs[share.Stage] == nil {
				proofs[share.Stage] = make([]flow.Proof, stages[share.Stage].Tasks)
			}
			copy(proofs[share.Stage][share.From:], share.Proofs)
		}
		for _, stored := range c.Stored {
			if stored.Result != flow.Saved {
				results[stored.Result].Add(stored.Piece, stored.Gaps)
				results[stored.Result].Saved++
			}
		}
	})
	if err != nil {
		return err
	}
	return d.check(whole, proofs, results)
}
