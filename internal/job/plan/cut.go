package plan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

const (
	// More tasks in a transpose, or more than ampleTasks for each core, must gain this much. The gain
	// is in overlapping the wire with arithmetic, and is not had where traffic takes the same cores.
	finerMargin = 0.05
	ampleTasks  = 12
	// A cut within leanMargin of the least work is as good for a busy cluster. A finer one can also use more nodes, if it is lent any.
	leanMargin = 0.08
	// usualTasks is the number for each core where the best is not searched for.
	usualTasks = 4
	// Larger tasks gain nothing, and make recovery and second attempts coarse.
	usualTaskMemory = 256 << 20
)

type cutKey struct {
	way
	tasks int
}

// cut is a method's stages for some number of tasks, or why it has none.
type cut struct {
	shape  flow.Shape
	stages []flow.Stage
	err    error
}

// heaviest returns the number of tasks in the stage with most arithmetic.
func (c cut) heaviest() int {
	return slices.MaxFunc(c.stages, func(a, b flow.Stage) int { return cmp.Compare(a.Seconds, b.Seconds) }).Tasks
}

// cut returns a method's stages, building its program only if need be.
func (s *Planner) cut(w way, tasks int) cut {
	key := cutKey{w, tasks}
	c, known := s.cuts[key]
	if known {
		return c
	}
	if w.twice {
		if c = s.cut(way{method: w.method, relay: w.relay}, tasks); c.err == nil {
			c.shape.Twice, c.stages = true, flow.TwiceStages(c.stages)
		}
	} else if c, known = s.cuts[cutKey{w, tasks / 2}]; !known || c.err != nil || c.heaviest() < 2*tasks {
		c = s.build(w, tasks) // or else memory has already made more tasks than these
	}
	s.cuts[key] = c
	return c
}

// build asks for a method's stages. Tasks get more memory than usual only if the
// method cannot work otherwise.
func (s *Planner) build(w way, tasks int) (c cut) {
	usual := min(usualTaskMemory, s.budget/4/s.mostCores)
	if shared := float64(s.request.Shared); shared > 0 { // a node may then run as few as four at once
		usual = max(usual, min(usualTaskMemory+shared, s.budget/2/min(4, s.mostCores)))
	}
	memories := []float64{usual, max(usual, s.budget/2/s.mostCores), s.budget / 2, s.budget / 2}
	for i, memory := range memories {
		c.shape = flow.Shape{Tasks: tasks, TaskMemory: int64(memory), Frugal: i == len(memories)-1, Seed: s.request.Seed, Relay: w.relay, Run: s.input.run(), PairedRuns: s.input.pairedRuns(), Holders: len(s.input.holders)}
		if c.stages, c.err = s.request.Stages(w.method.Name, c.shape); c.err == nil {
			break
		}
	}
	return c
}

// tasksFor returns the power of two nearest to perCore tasks for each core.
// Rounding lets different widths share a cut.
func (s *Planner) tasksFor(nodes []int, perCore float64) int {
	cores := 0.0
	for _, i := range nodes {
		cores += s.nodes[i].cores
	}
	return 1 << int(math.Round(math.Log2(cores*perCore)))
}

// bestCuts prices a plan with ever more tasks, until that makes it clearly dearer. A price may
// stand still over a doubling and then fall, as when tasks become as short as stored pieces.
// It returns the quickest cut, and also one with about the least work if that is clearly less, for a busy cluster.
func (s *Planner) bestCuts(ctx context.Context, w way, plan layoutPlan, fallback cut) []candidate {
	var tried []candidate
	least := math.Inf(1)
	for perCore := 1.0; perCore <= 128 && ctx.Err() == nil; perCore *= 2 {
		c := s.cut(w, s.tasksFor(plan.nodes, perCore))
		// Memory or the method, not the number asked for, may set the cut.
		if c.err != nil || slices.Equal(plan.stages, c.stages) {
			continue
		}
		plan.stages = c.stages
		next := s.price(plan)
		if next.Seconds > least*(1+finerMargin) {
			break
		}
		tried, least = append(tried, candidate{priced: next, shape: c.shape}), min(least, next.Seconds)
	}
	goodEnough := func(c candidate) bool {
		ample := w.method.AllToAll || cut{stages: c.stages}.heaviest() >= s.tasksFor(plan.nodes, ampleTasks)
		return c.Seconds <= least || ample && c.Seconds <= least*(1+finerMargin)
	}
	if k := slices.IndexFunc(tried, goodEnough); k >= 0 {
		leanest := slices.MinFunc(tried, func(a, b candidate) int { return cmp.Compare(a.work, b.work) })
		lean := leanest
		for _, c := range tried[:k+1] {
			if c.work <= leanest.work*(1+leanMargin) && c.Seconds < lean.Seconds {
				lean = c
			}
		}
		if lean.work*(1+finerMargin) < tried[k].work {
			return []candidate{tried[k], lean}
		}
		return tried[k : k+1]
	}
	plan.stages = fallback.stages
	return []candidate{{priced: s.price(plan), shape: fallback.shape}}
}

// outdone reports whether no cut of a plan could win, because another method is quicker and does less
// work on no more nodes. The coarsest cut does the least work, and at best that would divide evenly.
// Building programs is most of planning, and this spares nearly all of a method that is no rival.
func (s *Planner) outdone(w way, plan layoutPlan, coarsest cut) bool {
	if len(s.found) == 0 || s.found[0].method == w.method {
		return false
	}
	plan.stages = coarsest.stages
	least := s.price(plan)
	seconds := min(least.Seconds, (least.work-least.serving)/float64(len(plan.nodes)))
	return slices.ContainsFunc(s.found, func(c candidate) bool {
		return c.method != w.method && !c.overflow && len(c.nodes) <= len(plan.nodes) &&
			c.work+c.move.work <= least.work && c.Seconds+c.move.Seconds <= seconds
	})
}

// oneCut prices a plan with a usual number of tasks.
func (s *Planner) oneCut(w way, plan layoutPlan, fallback cut) candidate {
	c := s.cut(w, s.tasksFor(plan.nodes, usualTasks))
	if c.err != nil {
		c = fallback
	}
	plan.stages = c.stages
	return candidate{priced: s.price(plan), shape: c.shape}
}
