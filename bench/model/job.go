package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// overhead is the seconds in which a job is planned and committed.
const overhead = 0.023

// job is a request, with the plan and program that the real planner and admitter give it.
type job struct {
	*world
	Case      // with its own signal and request
	user      string
	input     *input
	submitted float64
	recipe    *recipe.Recipe
	planner   *plan.Planner
	admitted  admit.Job
	result    Result

	// The rest is set when it starts.
	choice  plan.Choice
	program flow.Program
	stages  []flow.Stage
	sources [][2]int // by piece: its holders, or its homes if the plan has caches
	driver  *driver
}

// price lists the job's plans for the admitter.
func (j *job) price() (err error) {
	meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: j.samples(), NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{j.DM}, Edges: j.Edges}
	if j.Fold {
		args.Output, args.Period, args.Channels = signal.Profile, 0.0894, 512
	}
	if j.Search != "" {
		args = recipe.Args{Op: recipe.Search, DMRange: j.Search, Channels: 4096, Average: 8}
	}
	if j.recipe, err = recipe.Resolve(args, meta, nil); err != nil {
		return err
	}
	in := j.input
	request := plan.Request{
		Nodes: j.reports(), Pieces: in.pieces, Tables: j.recipe.TableBytes(), Seed: 1, Racks: j.racks,
		Method: j.Method, Placement: j.Placement, Width: j.Width, SecondCopy: j.SecondCopy,
		Uses: in.uses, Hot: in.uses > 0, Homes: in.homes, Fixed: true,
		Stages: func(name string, shape flow.Shape) ([]flow.Stage, error) {
			p, err := j.cut(name, shape)
			if err != nil {
				return nil, err
			}
			return flow.MeasuredStages(p), nil
		},
		Graph: func(name string, shape flow.Shape) (schedule.Graph, error) {
			trial := &job{world: j.world, Case: j.Case, input: in, recipe: j.recipe, choice: plan.Choice{Method: name, Shape: shape}}
			if err := trial.build(); err != nil {
				return schedule.Graph{}, err
			}
			return schedule.Graph{Stages: trial.stages, Needs: trial.program.Needs, Near: trial.near, Rows: trial.rows}, nil
		},
	}
	if !j.Caches {
		request.LeastHomes = j.Nodes + 1
	}
	if j.planner, err = plan.New(request); err != nil {
		return err
	}
	defer stopwatch(&j.result.Real.Planning)()
	plans, err := j.planner.Alternatives(context.Background())
	if err != nil {
		return err
	}
	plans.Input = in.name
	plans.Trim()
	j.admitted = admit.Job{ID: fmt.Sprint(in.name, "/", in.uses), User: j.user, Length: plans.Length(), Alternatives: plans}
	return nil
}

func (j *job) cut(name string, shape flow.Shape) (flow.Program, error) {
	m, err := method.Named(name)
	if err != nil {
		return nil, err
	}
	shape.Stored = [][]signal.Box{j.input.boxes}
	return m.Program(j.recipe, shape)
}

// start runs the plan that the job was granted.
func (j *job) start() (err error) {
	grant := j.admitted.Grant
	stop := stopwatch(&j.result.Real.Planning)
	if j.choice, err = j.planner.Fit(j.admitted.Alternatives, grant.Plan, grant.Nodes, grant.Cached); err != nil {
		return err
	}
	stop()
	j.choice.Crowding = grant.Crowding
	if err := j.build(); err != nil {
		return err
	}
	j.startHogs(j.choice.Seconds / 3)
	j.result.describe(j)
	j.driver = newDriver(j)
	return nil
}

// build makes the program of the job's choice, and finds where it reads.
func (j *job) build() (err error) {
	if j.program, err = j.cut(j.choice.Method, j.choice.Shape); err != nil {
		return err
	}
	if j.choice.Shape.Twice {
		j.program = flow.Twice(j.program)
	}
	j.stages = j.program.Stages()
	for _, piece := range j.input.pieces {
		j.sources = append(j.sources, piece.Nodes)
	}
	if len(j.choice.Homes) > 0 {
		j.sources = j.input.homes(j.choice.Homes)
	}
	return nil
}

// tileSource returns the stage that has nearly all the bytes that one fetches, or -1.
func (j *job) tileSource(stage int) int {
	best := -1
	for e := stage - 1; e >= 0 && j.stages[stage].FetchBytes > 0; e-- {
		if 4*j.stages[e].KeepBytes >= j.stages[stage].FetchBytes {
			return e
		} else if best < 0 || j.stages[e].KeepBytes > j.stages[best].KeepBytes {
			best = e
		}
	}
	return best
}

// tileNeeds returns what a task needs of that stage.
func (j *job) tileNeeds(t flow.Task) []flow.Need {
	source := j.tileSource(t.Stage)
	return slices.DeleteFunc(slices.Clone(j.program.Needs(t)), func(n flow.Need) bool { return n.Stage != source })
}

// stored returns the bytes that a stage's tasks write to their own nodes' disks.
func stored(st *flow.Stage) float64 { return float64(st.StoreBytes) * float64(st.Copies()) }

// pieceRead is what a task reads of one piece.
type pieceRead struct {
	piece int
	bytes float64
}

func piecesOf(reads ...flow.Read) (all []pieceRead) {
	for _, r := range reads {
		for k := r.Box.From / pieceSamples; k*pieceSamples < r.Box.To; k++ {
			all = append(all, pieceRead{int(k), sampleBytes * float64(min(r.Box.To, (k+1)*pieceSamples)-max(r.Box.From, k*pieceSamples))})
		}
	}
	return all
}

// near lists the nodes with a third or more of a task's largest read, most first.
func (j *job) near(t flow.Task) (nodes []int) {
	reads := j.program.Reads(t)
	if len(reads) == 0 || j.stages[t.Stage].Relay {
		return nil
	}
	largest := slices.MaxFunc(reads, func(a, b flow.Read) int { return cmp.Compare(a.Box.Len(), b.Box.Len()) })
	held := map[int]float64{}
	for _, read := range piecesOf(largest) {
		pair := j.sources[read.piece]
		for _, node := range slices.Compact(pair[:]) {
			if held[node] == 0 {
				nodes = append(nodes, node)
			}
			held[node] += read.bytes
		}
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(held[b], held[a]) })
	return slices.DeleteFunc(nodes, func(node int) bool { return 3*held[node] < sampleBytes*float64(largest.Box.Len()) })
}

func (j *job) rows(t flow.Task) (rows []ledger.Rows) {
	for _, read := range piecesOf(j.program.Reads(t)...) {
		rows = ledger.AddRows(rows, j.sources[read.piece], read.bytes)
	}
	return rows
}
