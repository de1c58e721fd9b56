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
	args      recipe.Args
	desk      int // the node that takes a job of some Traffic, and then drives it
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
	in := j.input
	var response *signal.Meta
	if len(in.metas) > 1 {
		response = &in.metas[1]
	}
	if j.recipe, err = recipe.Resolve(j.args, in.metas[0], response); err != nil {
		return err
	}
	request := plan.Request{
		Nodes: j.reports(), Pieces: in.pieces, Tables: j.recipe.TableBytes(), Seed: 1, Racks: j.racks, Spared: j.Spared(),
		Method: j.Method, Placement: j.Placement, Width: j.Width, SecondCopy: j.SecondCopy,
		Uses: in.uses, Caching: j.caching(), Fixed: true,
		Stages: func(name string, shape flow.Shape) ([]flow.Stage, error) {
			p, err := j.cut(name, shape)
			if err != nil {
				return nil, err
			}
			return flow.MeasuredStages(p), nil
		},
		Graph: func(name string, shape flow.Shape, ring []int) (schedule.Graph, error) {
			trial := &job{world: j.world, Case: j.Case, input: in, recipe: j.recipe, choice: plan.Choice{Method: name, Shape: shape, Homes: ring}}
			if err := trial.build(); err != nil {
				return schedule.Graph{}, err
			}
			return schedule.Graph{Stages: trial.stages, Needs: trial.program.Needs, Near: trial.near, Rows: trial.rows}, nil
		},
	}
	if j.planner, err = plan.New(request); err != nil {
		return err
	}
	defer stopwatch(&j.result.Real.Planning)()
	plans, err := j.planner.Alternatives(context.Background())
	if err != nil {
		return err
	}
	j.openCache()
	plans.Trim()
	j.admitted = admit.Job{ID: fmt.Sprint(in.name, "/", in.uses), User: j.user, Length: plans.Length(), Size: admit.SizeOf(plans), Alternatives: plans}
	return nil
}

func (j *job) cut(name string, shape flow.Shape) (flow.Program, error) {
	m, err := method.Named(name)
	if err != nil {
		return nil, err
	}
	shape.Stored = j.input.boxes
	return m.Program(j.recipe, shape)
}

// start runs the plan that the job was granted.
func (j *job) start() (err error) {
	grant := j.admitted.Grant
	stop := stopwatch(&j.result.Real.Planning)
	if j.choice, err = j.planner.Fit(j.admitted.Alternatives, grant.Plan, grant.Nodes); err != nil {
		return err
	}
	stop()
	j.choice.Crowding, j.choice.Wait = grant.Crowding, grant.Wait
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
		copy(j.sources, j.input.homes(j.choice.Homes))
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

func (j *job) bytesOf(r flow.Read) float64 {
	return float64(j.input.metas[r.Input].Coding.BoxBytes(r.Box))
}

// near lists the nodes with a third or more of a task's largest read, most first.
func (j *job) near(t flow.Task) (nodes []int) {
	reads := j.program.Reads(t)
	if len(reads) == 0 || j.stages[t.Stage].Relay {
		return nil
	}
	largest := slices.MaxFunc(reads, func(a, b flow.Read) int { return cmp.Compare(j.bytesOf(a), j.bytesOf(b)) })
	held := map[int]float64{}
	for _, read := range j.input.piecesOf(largest) {
		pair := j.sources[read.piece]
		for _, node := range slices.Compact(pair[:]) {
			if held[node] == 0 {
				nodes = append(nodes, node)
			}
			held[node] += read.bytes
		}
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(held[b], held[a]) })
	return slices.DeleteFunc(nodes, func(node int) bool { return 3*held[node] < j.bytesOf(largest) })
}

func (j *job) rows(t flow.Task) (rows []ledger.Rows) {
	for _, read := range j.input.piecesOf(j.program.Reads(t)...) {
		rows = ledger.AddRows(rows, j.sources[read.piece], read.bytes)
	}
	return rows
}
