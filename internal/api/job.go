// Package api holds the requests and replies that clients and nodes share.
// The command line, SQL and the HTTP API are all spellings of these.
package api

import (
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// JobRequest asks for a transform of a stored signal. A field with help is an Option.
type JobRequest struct {
	recipe.Args
	Input    string `json:"input"` // NAME or NAME@VERSION
	Response string `json:"response,omitempty" for:"filter" help:"the [signal] that holds the response, in natural order"`
	SoFar    bool   `json:"so_far,omitempty" help:"if the signal is still being ingested, take what has arrived"`
	// InputSamples takes the beginning that SoFar once found, whether or not the ingest has closed since.
	InputSamples int64 `json:"input_samples,omitempty"`

	Into      string  `json:"into,omitempty" help:"the [signal] to add the result to, where {} stands for the input's name and {source} for its SOURCE (default: named after the input, the job and you)"`
	Keep      float64 `json:"keep_seconds,omitempty" option:"keep" as:"duration" help:"drop the result after this long, such as 12h or 7d (default: never)"`
	Placement string  `json:"placement,omitempty" help:"[where] to compute: auto (the default), stay, spread, cache or rebalance"`
	Method    string  `json:"method,omitempty" help:"[how] to compute: auto (the default), subbands or transpose"`
	Width     int     `json:"width,omitempty" help:"spread over exactly this many [nodes]"`
	// Checkpoint applies to a job that is predicted to take at least twice as long.
	Checkpoint float64 `json:"checkpoint,omitempty" help:"save a long job's progress about every so many [seconds] (default 30); giving it rules out a transpose"`
	// Key makes a submission safe to repeat: one user's key names one job.
	Key string `json:"key,omitempty" help:"submitting the same [key] twice makes one job"`
	// IfStale takes the place of Key.
	IfStale bool `json:"if_stale,omitempty" help:"submit only if the latest result is not of this version of the input and this request, and no such job is under way"`
	// Label names a set of one user's jobs, and stays with their results.
	Label string `json:"label,omitempty" help:"a [name] by which to wait for, cancel and drop jobs together"`
	// LabelMadeUp says that a set with IfStale was given no label. A result that is current then does not take it.
	LabelMadeUp bool `json:"label_made_up,omitempty"`
	// SecondCopy forces the result's second copy to be sent or computed. It is for benchmarks.
	SecondCopy string `json:"second_copy,omitempty"`
}

// SetSecondInput names a version for a filter's taps, if it has those, and otherwise for its response.
func (r *JobRequest) SetSecondInput(ref signal.Ref) {
	if r.Taps != "" {
		r.Taps = ref.String()
	} else {
		r.Response = ref.String()
	}
}

// JobState is where a job is in its life.
type JobState string

// A job is queued, then running, and ends in one of the other three states.
const (
	Queued    JobState = "queued"
	Running   JobState = "running"
	Done      JobState = "done"
	Failed    JobState = "failed"
	Cancelled JobState = "cancelled"
)

// Ended reports whether the state is final.
func (s JobState) Ended() bool { return s != Queued && s != Running }

// Job is what is known of a job. The embedded result is the first of Results.
type Job struct {
	ID        string      `json:"job"`
	User      string      `json:"user"`
	State     JobState    `json:"state"`
	Request   JobRequest  `json:"request"`
	Submitted time.Time   `json:"submitted"`
	Error     *errs.Error `json:"failure,omitempty"`
	// CancelledLate says that it had ended when it was cancelled, which still stops a submission that it is part of. Lists leave it out.
	CancelledLate bool `json:"cancelled_late,omitempty"`
	// Current and UnderWay are set only in the reply to a request with IfStale that made no job. The first says that Results were stored already.
	// ID is then that of the job that made the first, which may no longer be on record. The second says that this job is an earlier submission's.
	Current  bool `json:"current,omitempty"`
	UnderWay bool `json:"under_way,omitempty"`
	// PrivateTo is the project of its inputs when it was submitted. Others get it ForOutsiders, which sets Withheld.
	PrivateTo string `json:"private_to,omitempty"`
	Withheld  bool   `json:"withheld,omitempty"`
	// Refs are the versions that it reads: the signal, then any stored response.
	Refs []signal.Ref `json:"refs,omitempty"`
	// Signals has the IDs of its inputs and their sources, and once it is done of its results. Their later terms bind it too. Replies leave it out.
	Signals []string `json:"signals,omitempty"`

	JobResult
	Results         []JobResult `json:"results"`
	TransformLength int64       `json:"transform_length"`
	// InputSamples is how many of each stream's the job takes, if it was asked for those so far.
	InputSamples int64 `json:"input_samples,omitempty"`
	// LeftOut is set by the commit, if the request asks to leave out interference, or if there is a warning of other losses.
	// It is the first result's, with another's warning if that has none.
	LeftOut *recipe.LeftOut `json:"left_out,omitempty"`
	// Unlisted is set by the commit of a search for pulses.
	Unlisted *recipe.Unlisted `json:"unlisted,omitempty"`

	Method           string  `json:"method"`
	Placement        string  `json:"placement"`
	SecondCopy       string  `json:"second_copy"` // sent or computed
	Nodes            int     `json:"nodes"`
	Driver           int     `json:"driver"`
	Seconds          float64 `json:"seconds"` // from submit to commit
	QueuedSeconds    float64 `json:"queued_seconds"`
	PlanSeconds      float64 `json:"plan_seconds"`
	CommitSeconds    float64 `json:"commit_seconds"`
	PredictedSeconds float64 `json:"predicted_seconds"`
	WireBytes        int64   `json:"wire_bytes"`
	SpilledBytes     int64   `json:"spilled_bytes"`
	Tasks            int     `json:"tasks"`
	TasksDone        int     `json:"tasks_done"`
	TasksRedone      int     `json:"tasks_redone"`
	// TasksSaved counts the finished tasks that a restart of the whole cluster would not repeat.
	TasksSaved int `json:"tasks_saved,omitempty"`

	// Holdup is set if something is seen to slow the job.
	Holdup *Holdup `json:"held_up_by,omitempty"`
	// CoreSeconds says what the cores of its nodes did for it, or waited for.
	CoreSeconds Spent `json:"core_seconds,omitzero"`

	Stages []JobStage `json:"stages,omitempty"`
}

// Err returns why a job ended without a result, or nil if it is unfinished or done.
func (j Job) Err() error {
	switch {
	case !j.State.Ended() || j.State == Done:
		return nil
	case j.Error != nil:
		return j.Error
	}
	return errs.Cancelled.Errorf("job %s was %s", j.ID, j.State)
}

// Warning returns what the job's user should know before trusting its result. It is usually empty.
func (j Job) Warning() string {
	var all []string
	if j.LeftOut != nil && j.LeftOut.Warning != "" {
		all = append(all, j.LeftOut.Warning)
	}
	if j.Unlisted != nil && j.Unlisted.Warning != "" {
		all = append(all, j.Unlisted.Warning)
	}
	return strings.Join(all, "; ")
}

// JobResult is one signal that a job makes. Version is 0 until the commit.
type JobResult struct {
	Signal      string `json:"signal"`
	Version     int64  `json:"version"`
	Samples     int64  `json:"samples"`
	FirstSample int64  `json:"first_sample"`
	// LeftOutShare is this result's own LeftOut.Share. Its record has the parts.
	LeftOutShare float64 `json:"left_out_share,omitempty"`
}

// JobStage sets what the planner expected of a stage beside what happened.
type JobStage struct {
	Name             string  `json:"name"`
	Tasks            int     `json:"tasks"`
	TasksDone        int     `json:"tasks_done"`
	Nodes            int     `json:"nodes"`
	Seconds          float64 `json:"seconds"`
	PredictedSeconds float64 `json:"predicted_seconds"`
	WireBytes        int64   `json:"wire_bytes"`
}

// Span is one attempt at a task, in seconds since the job was submitted.
type Span struct {
	Node  int     `json:"node"`
	Stage int     `json:"stage"`
	Task  int     `json:"task"`
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// Wasted marks an attempt that failed, or that another attempt beat.
	Wasted bool `json:"wasted,omitempty"`
	// Spent is its time on its node. The rest went in its call.
	Spent Spent `json:"spent,omitzero"`
}

// JobFilter narrows a list of jobs.
type JobFilter struct {
	User   string // empty for everyone's
	Label  string // empty for any
	Active bool   // only those queued or running
	Limit  int    // 0 for every unfinished job and 100 ended ones, or all that have the Label
}

// JobList is some jobs, the newest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
	// Current has the results for which a set with IfStale needed no job.
	Current []signal.Ref `json:"current,omitempty"`
}
