package service

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	// freshPlan is the longest wait in the queue after which the plan made at
	// submission is still used.
	freshPlan = 500 * time.Millisecond
	// usesSpan is how long after its last job a signal still counts as in use.
	usesSpan = 24 * time.Hour
)

// uses counts the jobs on one version. Updates may be lost, which is harmless.
type uses struct {
	Count int       `json:"count"`
	Last  time.Time `json:"last"`
}

func (u uses) recent(now time.Time) int {
	if now.Sub(u.Last) > usesSpan {
		return 0
	}
	return u.Count
}

func usesKey(ref signal.Ref) string { return usesPrefix + ref.String() }

func (s *Service) usesOf(ctx context.Context, ref signal.Ref) (u uses, err error) {
	entry, err := s.Catalog.Get(ctx, usesKey(ref))
	if err == nil {
		err = entry.Decode(&u)
	}
	return u, err
}

// planRequest describes a job and the cluster's present load to the planner.
func (s *Service) planRequest(ctx context.Context, r *record, problem *worker.Problem, others outlook) plan.Request {
	ask := plan.Request{
		Method: r.Request.Method, Placement: r.Request.Placement, Width: r.Request.Width, Seed: rand.Uint64(),
		SecondCopy: r.Request.SecondCopy, Pieces: pieces(problem), Admitted: others.Admitted, Queued: others.Queued,
		Stages: func(method string, shape flow.Shape) ([]flow.Stage, error) {
			program, err := problem.Program(method, shape)
			if err != nil {
				return nil, err
			}
			return program.Stages(), nil
		},
	}
	ask.Fixed = version.MayRebalance(r.Caller, problem.Inputs[0].Signal, false) != nil
	up := s.up()
	ask.Spared = s.spared()
	ask.Nodes = s.Picture.Take(ctx, up, ask.Likely(up))
	if ask.Width <= len(s.Members.Nodes()) { // a node that is down costs time, and not the job
		ask.Width = min(ask.Width, len(ask.Nodes))
	}
	return ask
}

func pieces(problem *worker.Problem) []plan.Piece {
	var all []plan.Piece
	for i, input := range problem.Inputs {
		for _, piece := range problem.Pieces[i] {
			all = append(all, plan.Piece{
				Bytes: input.Coding.BoxBytes(piece.Box),
				Nodes: [2]int{piece.Copies[0].Node, piece.Copies[len(piece.Copies)-1].Node},
			})
		}
	}
	return all
}

// holders lists, in order, the nodes with a copy of any piece.
func holders(pieces []plan.Piece) []int {
	nodes := map[int]bool{}
	for _, piece := range pieces {
		nodes[piece.Nodes[0]], nodes[piece.Nodes[1]] = true, true
	}
	return slices.Sorted(maps.Keys(nodes))
}

// admitted lists the other jobs that are running, or only just submitted and so
// likely to start before any load report shows them. Of the rest it lists the memory.
func admitted(records []*record, except string, now time.Time) (others []plan.Admitted, queued []int64) {
	for _, r := range records {
		switch {
		case r.ID == except:
		case r.State == api.Running:
			others = append(others, plan.Admitted{Nodes: r.Plan.Nodes, Seconds: stillToRun(r.Plan.Seconds, now.Sub(r.Started)), Memory: r.Plan.Memory})
		case now.Sub(r.Submitted) <= freshPlan:
			others = append(others, plan.Admitted{Nodes: r.Plan.Nodes, Seconds: r.Plan.Seconds, Memory: r.Plan.Memory})
		default:
			queued = append(queued, r.Plan.Memory)
		}
	}
	return others, queued
}

// stillToRun is what remains of a prediction. A job that overruns is not yet over.
func stillToRun(seconds float64, elapsed time.Duration) float64 {
	return max(seconds-elapsed.Seconds(), seconds/10)
}

// replan starts the job's next run, from a fresh picture, first moving the input
// if that is the plan.
func (d *driver) replan(ctx context.Context) error {
	r := *d.record
	if err := d.reopen(ctx, &r); err != nil {
		return err
	}
	others, err := d.outlookFor(ctx, asker{r.ID, r.User})
	if err != nil {
		return err
	}
	used, err := d.usesOf(ctx, r.Refs[0])
	if err != nil {
		return err
	}
	ask := d.planRequest(ctx, &r, d.problem, others)
	ask.Uses = max(0, used.recent(d.Clock.Now())-1)
	choice, _, err := plan.Choose(ask)
	if err != nil {
		return err
	}
	if choice.Placement == plan.Rebalance {
		if choice, err = d.rebalance(ctx, &r, choice, others); err != nil {
			return err
		}
	}
	r.Run++
	r.setPlan(choice, d.problem)
	if err := d.save(ctx, &r); err != nil {
		return err
	}
	*d.record = r
	return nil
}

// reopen takes the inputs as they lie now, for a run that is about to be planned.
func (d *driver) reopen(ctx context.Context, r *record) error {
	handles := make([]read.Handle, len(r.Refs))
	for i, ref := range r.Refs {
		handles[i].Ref = ref
	}
	problem, err := worker.Attach(ctx, d.Store, r.args(), handles)
	if err != nil {
		return err
	}
	for i, input := range problem.Inputs {
		handles[i] = input.Handle()
	}
	d.problem, r.Inputs = problem, handles
	return nil
}

// rebalance spreads the input for good, and plans the job on what results. A
// move that the planner chose is abandoned at three times its price.
func (d *driver) rebalance(ctx context.Context, r *record, move plan.Choice, others outlook) (plan.Choice, error) {
	moving, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.Request.Placement != plan.Rebalance {
		defer time.AfterFunc(time.Second+time.Duration(3*move.MoveSeconds*float64(time.Second)), cancel).Stop()
	}
	moved, moveErr := d.Store.Rebalance(moving, r.Caller, r.Refs[0])
	if moveErr != nil {
		slog.Info("abandoned a rebalance", "job", r.ID, "cause", moveErr)
	}
	r.WireBytes += moved
	if err := d.reopen(ctx, r); err != nil {
		return plan.Choice{}, err
	}
	ask := d.planRequest(ctx, r, d.problem, others)
	ask.Method, ask.Placement = move.Method, plan.Auto
	choice, _, err := plan.Choose(ask)
	if moveErr == nil {
		choice.Placement, choice.MoveSeconds = plan.Rebalance, move.MoveSeconds
		choice.Seconds += move.MoveSeconds
	}
	return choice, err
}
