package service

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// planRequest describes a job and the cluster's present load to the planner.
func (s *Service) planRequest(ctx context.Context, r *record, problem *worker.Problem) plan.Request {
	ask := plan.Request{
		Method: r.Request.Method, Placement: r.Request.Placement, Width: r.Request.Width, Seed: rand.Uint64(),
		SecondCopy: r.Request.SecondCopy, Racks: s.racks(), Pieces: pieces(problem), Tables: problem.Recipe.TableBytes(),
		Stages: func(method string, shape flow.Shape) ([]flow.Stage, error) {
			program, err := problem.Program(method, shape)
			if err != nil {
				return nil, err
			}
			return flow.MeasuredStages(program), nil
		},
		Graph: func(method string, shape flow.Shape, ring []int) (schedule.Graph, error) {
			program, err := problem.Program(method, shape)
			if err != nil {
				return schedule.Graph{}, err
			}
			if shape.Twice {
				program = flow.Twice(program)
			}
			through := *problem
			through.Homes = problem.HomesOn(ring)
			return graphOf(&through, program), nil
		},
	}
	ask.Checkpoints, ask.Shared = r.Request.Checkpoint > 0, problem.Recipe.SharedBytes()
	ask.AnyWidth = method.AnyWidth(problem.Recipe)
	ask.Fixed = version.MayRebalance(r.Caller, problem.Inputs[0].Signal, false) != nil
	s.describeNodes(ctx, &ask, problem)
	if ask.Width <= len(s.Members.Nodes()) { // a node that is down costs time, and not the job
		ask.Width = min(ask.Width, len(ask.Nodes))
	}
	return ask
}

// describeNodes adds the nodes to a request, and the room that they have to cache its input.
func (s *Service) describeNodes(ctx context.Context, ask *plan.Request, problem *worker.Problem) {
	s.copyPicture(ctx)
	ask.Nodes, ask.Spared = s.Picture.Cached(s.up()), s.Spared()
	ask.Caching = caching(problem, ask.Nodes)
}

// copyPicture catches up with the cluster's load, unless that has just been done.
func (s *Service) copyPicture(ctx context.Context) {
	if admitter, ok := s.Members.Leader(admission); ok && s.Store.Files.Prompt(admitter) {
		s.Picture.Copy(rpc.Hurried(ctx, true), admitter)
	}
}

// racks returns those that must not have both copies of a result.
func (s *Service) racks() schedule.Racks {
	roster, racks := s.Store.Files.Roster(), schedule.Racks{}
	if roster.HasRacks() {
		for node := range roster.Nodes {
			racks[node] = roster.Nodes[node].Rack
		}
	}
	return racks
}

// pieces lists what a job reads.
func pieces(problem *worker.Problem) []plan.Piece {
	var all []plan.Piece
	for i, input := range problem.Inputs {
		listed := &problem.Listed[i]
		for k := range listed.Pieces {
			stored := &listed.Pieces[k]
			nodes := problem.Sources(i, stored)
			piece := plan.Piece{Bytes: int64(listed.Scale * float64(input.StoredBytes(stored.Box))), Nodes: [2]int{nodes[0], nodes[len(nodes)-1]}, OfResponse: i > 0}
			_, piece.Sources = input.Holders(stored)
			all = append(all, piece)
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

// price makes the alternatives with which a job is offered to the admitter.
func (r *record) price(ctx context.Context, ask plan.Request, why purpose) (planner *plan.Planner, err error) {
	if planner, err = plan.New(ask); err != nil {
		return nil, err
	}
	if r.Alternatives, err = planner.Alternatives(ctx); err != nil {
		return nil, err
	}
	if why != toExplain {
		r.Alternatives.Trim()
	}
	if why == toQueue {
		if err := admit.CheckDisk(r.Alternatives, admit.ClusterOf(ask.Nodes)); err != nil {
			return nil, err
		}
	}
	return planner, nil
}

// replan starts the job's next run, first moving the input if that is the plan.
func (d *driver) replan(ctx context.Context) error {
	r := *d.record
	if err := d.reopen(ctx, &r); err != nil {
		return err
	}
	used, err := d.usesOf(ctx, r.Refs[0])
	if err != nil {
		return err
	}
	ask := d.planRequest(ctx, &r, d.problem)
	used.Count-- // this job
	used.tell(&ask, d.Clock.Now())
	choice, err := d.choose(ctx, &r, ask)
	if err == nil && choice.Placement == plan.Rebalance {
		choice, err = d.rebalance(ctx, &r, choice)
	}
	if err != nil {
		return err
	}
	var ops []catalog.Op
	if r.Run > 0 {
		ops = r.abandonFiles()
	}
	r.setPlan(choice, d.problem, d.reports)
	r.nextRun()
	if err := d.saveWith(ctx, &r, nil, ops); err != nil {
		return err
	}
	*d.record, d.history.Littered, d.history.Lent = r, false, nil
	return nil
}

// measureDelays saves those of the job's response, if they matter and are not yet known.
func (d *driver) measureDelays(ctx context.Context) error {
	if !d.problem.Recipe.NeedsDelays() {
		return nil
	}
	if d.record.Delays == nil {
		r := *d.record
		delays, err := weight.MeasureDelays(ctx, d.problem.Recipe, d.problem.Inputs[1].Read)
		if err != nil {
			return err
		}
		r.Delays = &delays
		if err := d.save(ctx, &r); err != nil {
			return err
		}
		*d.record = r
	}
	return d.problem.Recipe.SetDelays(*d.record.Delays)
}

// nextRun makes the record's plan the one to run.
func (r *record) nextRun() { r.Run, r.Alternatives, r.Grant = r.Run+1, nil, nil }

// choose returns the plan that the job was granted. If it has no grant, or its rows have
// moved since it was priced, it is priced again.
func (d *driver) choose(ctx context.Context, r *record, ask plan.Request) (plan.Choice, error) {
	if r.Alternatives != nil && r.Grant != nil {
		planner, err := plan.New(ask)
		if err != nil {
			return plan.Choice{}, err
		}
		if choice, err := r.fit(planner, r.Grant); err == nil {
			return choice, nil
		}
	}
	planner, err := r.price(ctx, ask, toReplan)
	if err != nil {
		return plan.Choice{}, err
	}
	v, err := d.offer(ctx, r, toReplan)
	if err != nil {
		return plan.Choice{}, err
	}
	return r.fit(planner, v.Grant)
}

// fit returns the plan that a grant names.
func (r *record) fit(planner *plan.Planner, g *admit.Grant) (plan.Choice, error) {
	choice, err := planner.Fit(r.Alternatives, g.Plan, g.Nodes)
	choice.Crowding, choice.Wait, choice.Scales = g.Crowding, g.Wait, g.Scales
	return choice, err
}

// reopen takes the inputs as they lie now, for a run that is about to be planned.
func (d *driver) reopen(ctx context.Context, r *record) error {
	handles := make([]read.Handle, len(r.Refs))
	for i, ref := range r.Refs {
		handles[i].Ref = ref
	}
	handles[0].Samples = r.InputSamples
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
func (d *driver) rebalance(ctx context.Context, r *record, move plan.Choice) (plan.Choice, error) {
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
	ask := d.planRequest(ctx, r, d.problem)
	ask.Method, ask.Placement, r.Grant = move.Method, plan.Auto, nil
	choice, err := d.choose(ctx, r, ask)
	if moveErr == nil {
		choice.Placement, choice.MoveSeconds = plan.Rebalance, move.MoveSeconds
		choice.Seconds += move.MoveSeconds
	}
	return choice, err
}
