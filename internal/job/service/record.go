package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// The catalog's keys. A job is under exactly one of the first two.
const (
	activePrefix   = "job/active/"   // ID: record
	endedPrefix    = "job/ended/"    // ID: api.Job
	timelinePrefix = "job/timeline/" // ID: compressed spans
	latePrefix     = "job/late/"     // ID: it was cancelled after it had ended
	keyPrefix      = "job/key/"      // user/key: ID
	usesPrefix     = "job/uses/"     // NAME@VERSION: uses
	turnPrefix     = "job/turn/"     // BUCKET: see turnKey
)

func submitKey(user, key string) string { return keyPrefix + url.PathEscape(user) + "/" + key }

// idTime is the part of an ID that sorts by submission.
func idTime(at time.Time) string {
	return fmt.Sprintf("%09s", strconv.FormatInt(at.UnixMilli(), 36))
}

func newID(at time.Time) string { return idTime(at) + strings.ToLower(rand.Text()[:6]) }

// record is a queued or running job. Every change to it is conditional on its
// revision, and so is its commit: that is what fences out a replaced driver.
type record struct {
	api.Job
	Caller api.Caller    `json:"caller"`
	Inputs []read.Handle `json:"inputs"`
	// Definition is fixed at submission, so that an upgrade doesn't change the job.
	Definition int `json:"definition"`
	// Delays are those of its response, once a driver has measured them. All its tasks then move gaps alike.
	Delays *recipe.Delays `json:"delays,omitempty"`
	// HasFill says that an earlier run met a recorder's fill.
	HasFill bool `json:"has_fill,omitempty"`
	// InOrderGiven says that Results follow the request. Those of a job from before 0.4.0.dev1 follow the recipe.
	InOrderGiven bool `json:"in_order_given,omitempty"`
	// Preceded has the highest version that each result's name had been given, if the job was submitted with IfStale.
	Preceded map[string]int64 `json:"preceded,omitempty"`
	// Cut is flow.CutOf the program that was planned. Only nodes that build the same one drive it or work on it.
	Cut uint64 `json:"cut,omitempty"`

	// Length is its seconds on an idle cluster, and Due its deadline.
	Length  float64   `json:"length"`
	Size    float64   `json:"size,omitempty"` // see admit.SizeOf
	Due     time.Time `json:"due"`
	Started time.Time `json:"started,omitzero"`
	// Alternatives has the ways to run it, and Grant the one that the admitter picked. They
	// are kept until its first run is planned.
	Alternatives *plan.Alternatives `json:"alternatives,omitempty"`
	Grant        *admit.Grant       `json:"grant,omitempty"`
	// Epoch counts the job's drivers.
	Epoch   int     `json:"epoch"`
	Drivers drivers `json:"drivers,omitzero"`
	// Run numbers the plan. Runs are numbered from 1, and 0 means that Plan is
	// only an estimate.
	Run  int         `json:"run"`
	Plan plan.Choice `json:"plan"`
	// Writer owns the job's files once it has started afresh, so that the earlier ones could go. Until then its ID does.
	Writer string `json:"writer,omitempty"`
	// Section counts those of the run that have ended, and Checkpoint is the last one's.
	Section    int            `json:"section,omitempty"`
	Checkpoint *replica.Piece `json:"checkpoint,omitempty"`
	// GaveUpCheckpoint says that an earlier run had one. The job still waits as long for room, since the lack may not be its own doing.
	GaveUpCheckpoint bool `json:"gave_up_checkpoint,omitempty"`
	// Repeats counts the runs that only repeated a section or met fill, and Repeating says that the present section is one.
	Repeats   int  `json:"repeats,omitempty"`
	Repeating bool `json:"repeating,omitempty"`

	rev int64
}

func decodeRecord(entry catalog.Entry) (*record, error) {
	r := &record{rev: entry.Rev}
	return r, entry.Decode(r)
}

// active returns an unfinished job's record, or errs.NotFound.
func (s *Service) active(ctx context.Context, id string) (*record, error) {
	entry, err := s.Catalog.Get(ctx, activePrefix+id)
	if err != nil {
		return nil, err
	}
	if entry.Rev == 0 {
		return nil, errs.NotFound.Errorf("job %q is not queued or running", id)
	}
	return decodeRecord(entry)
}

// allActive yields every unfinished job, oldest first. It ends at the first error.
func (s *Service) allActive(ctx context.Context) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		for entry, err := range s.Catalog.All(ctx, activePrefix, catalog.ListOptions{}) {
			r, undecoded := decodeRecord(entry)
			if err = cmp.Or(err, undecoded); !yield(r, err) || err != nil {
				return
			}
		}
	}
}

func (r *record) unchanged() catalog.Cond { return catalog.Cond{Key: activePrefix + r.ID, Rev: r.rev} }

// args returns the job's arguments, with its definition.
func (r *record) args() recipe.Args {
	args := r.Request.Args
	args.Definition, args.Delays = cmp.Or(r.Definition, recipe.FirstDefinition), r.Delays
	args.HasFill = args.HasFill || r.HasFill
	return args
}

// needsPlan reports whether the job has no run that this release can carry on. Release
// 0.2.0, which recorded no definition, cut jobs into other stages and tasks.
func (r *record) needsPlan() bool { return r.Run == 0 || r.Definition == 0 }

func (r *record) run() worker.Run {
	return worker.Run{Job: r.ID, Number: r.Run, Section: r.Section}
}

func (r *record) writer() string { return cmp.Or(r.Writer, r.ID) }

// abandonFiles returns the changes that give up all that the job has stored. They must be saved with a new run.
func (r *record) abandonFiles() []catalog.Op {
	release := version.Release(r.writer())
	r.Writer = r.ID + "/" + rand.Text()
	return []catalog.Op{release, version.Register(r.Writer)}
}

// save writes the record if nobody else has.
func (s *Service) save(ctx context.Context, r *record, conds ...catalog.Cond) error {
	return s.saveWith(ctx, r, conds, nil)
}

func (s *Service) saveWith(ctx context.Context, r *record, conds []catalog.Cond, ops []catalog.Op) error {
	rev, err := s.Catalog.Commit(ctx, append(conds, r.unchanged()), append(ops, catalog.PutJSON(activePrefix+r.ID, r))...)
	if err == nil {
		r.rev = rev
	}
	return err
}

// setPlan adopts a plan.
func (r *record) setPlan(c plan.Choice, problem *worker.Problem, reports func() []load.Report) {
	c.Shape.Layout, c.Shape.Widths, r.Definition = problem.Layout, problem.Widths(), r.args().Definition
	if program, err := problem.Program(c.Method, c.Shape); err == nil { // or the driver will meet the same error
		r.Cut = flow.CutOf(program)
	}
	c.Shape.Passes = cutSections(c, problem, r.Request.Checkpoint, reports)
	r.GaveUpCheckpoint = r.GaveUpCheckpoint || r.Checkpoint != nil
	r.Section, r.Checkpoint, r.Repeating, r.TasksDone, r.TasksSaved = 0, nil, false, 0, 0
	r.Drivers.Reached = 0
	r.Plan, r.Method, r.Placement, r.Nodes = c, c.Method, c.Placement, len(c.Nodes)
	r.PredictedSeconds = r.QueuedSeconds + c.Wait + c.Seconds
	r.SecondCopy, r.Tasks, r.Stages = plan.SecondCopy(c.Shape), 0, nil
	for _, stage := range c.Stages {
		if c.Shape.Passes != nil { // each section has its own twins, which are not counted
			stage.Tasks /= stage.Copies()
		}
		r.Tasks += stage.Tasks
		r.Stages = append(r.Stages, api.JobStage{Name: stage.Name, Tasks: stage.Tasks, PredictedSeconds: stage.Predicted.Seconds})
	}
}

// ending returns the changes that put a job into history as it now is.
func (r *record) ending(job api.Job) []catalog.Op {
	ops := []catalog.Op{catalog.Delete(activePrefix + r.ID), catalog.PutJSON(endedPrefix+r.ID, job)}
	if !r.Started.IsZero() {
		ran := max(0, job.Seconds-job.QueuedSeconds)
		ops = append(ops, version.Tally(r.User, api.Usage{Jobs: 1, JobSeconds: ran, NodeSeconds: ran * float64(job.Nodes)}))
	}
	for _, ref := range r.held() {
		ops = append(ops, version.Unhold(r.ID, ref))
	}
	return ops
}

// held returns the versions that the job keeps from being collected.
func (r *record) held() []signal.Ref {
	handles := slices.Clone(r.Inputs)
	for _, ref := range r.Refs {
		handles = append(handles, read.Handle{Ref: ref})
	}
	return read.VersionsOf(handles...)
}

// abort ends a job without a result.
func (s *Service) abort(ctx context.Context, r *record, job api.Job, state api.JobState, cause error, conds ...catalog.Cond) error {
	age(&job, s.Clock.Now())
	job.State, job.Error = state, errs.From(cause)
	ops := append(r.ending(job), version.Release(r.writer()))
	if state == api.Cancelled {
		ops = append(ops, event.Of(ctx, "cancel", event.Job, r.ID, "owner "+r.User))
	}
	_, err := s.Catalog.Commit(ctx, append(conds, r.unchanged()), ops...)
	if err == nil && state == api.Failed {
		s.failed.Add(1)
	}
	return err
}

func (r *record) start(at time.Time) {
	r.State, r.Started, r.Epoch = api.Running, at, r.Epoch+1
	r.QueuedSeconds = queuedUntil(&r.Job, at)
}

// queuedUntil returns the seconds that a job has waited, if it is in the queue until some time.
func queuedUntil(job *api.Job, at time.Time) float64 {
	return max(0, at.Sub(job.Submitted).Seconds()-job.PlanSeconds)
}

// age brings the times of an unfinished job up to the present.
func age(job *api.Job, now time.Time) {
	if job.Seconds = now.Sub(job.Submitted).Seconds(); job.State == api.Queued {
		job.QueuedSeconds = queuedUntil(job, now)
	}
}

// demand returns the job as admission sees it. If it is running, it is taken to be
// half done until its driver reports.
func (r *record) demand() *admit.Job {
	job := &admit.Job{ID: r.ID, User: r.User, Length: r.Length, Size: r.Size, Due: r.Due, Alternatives: r.Alternatives}
	if r.State == api.Running {
		job.Grant, job.Work = cmp.Or(r.Grant, &admit.Grant{Nodes: r.Plan.Nodes, Scales: r.Plan.Scales, Memory: r.Plan.Memory, Disk: r.Plan.Disk, Spill: r.Plan.Spill}), map[int]float64{}
		job.Written = written(&r.Plan, r.Stages)
		for _, node := range job.Grant.Nodes {
			job.Work[node] = r.Plan.Seconds / 2
		}
	}
	return job
}
