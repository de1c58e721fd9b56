package dispatch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

var small = shape{nodes: 4, tasks: 24}

func drawShape(seed uint64) shape {
	random := rand.New(rand.NewPCG(seed, 0))
	return shape{nodes: 3 + random.IntN(10), tasks: 1 + random.IntN(40), stretches: seed&1 != 0, twins: seed&2 != 0, backed: seed&5 == 4}
}

func (g *rig) hasStored() bool { return len(g.reports.nodes) > 0 }

func TestARunOnASoundClusterSucceedsInAnyOrderOfEvents(t *testing.T) {
	for seed := range uint64(200) {
		g := newRig(t, drawShape(seed), seed)
		g.finish()
		g.require(!g.history.Littered, "seed %d: it lost a worker", seed)
	}
}

// troubled runs a job while nodes stop, return and restart, and tasks and calls fail. Then all is well, and a run or two more must finish it.
func troubled(t *testing.T, seed uint64, meddlers ...func(*rig)) *rig {
	g := newRig(t, drawShape(seed), seed)
	spoil := func(event Event) Event {
		e, ok := event.(*Answered)
		switch draw := g.random.IntN(60); {
		case !ok || e.Err != nil:
		case draw == 0:
			e.Err = errs.Unavailable
		case draw == 1:
			e.Outcome.Error = errs.From(errs.Overloaded.Errorf("spoilt"))
		case draw == 2:
			e.Outcome.Error = errs.From(errs.Internal.Errorf("spoilt"))
		case draw == 3:
			e.Outcome.Error, e.Outcome.Holder = errs.From(errs.Unavailable.Errorf("spoilt")), new(g.random.IntN(g.nodes))
		case draw < 10:
			g.step(Complained{Task: e.Call.Order.Task, Node: e.Call.Node, Holder: g.random.IntN(g.nodes)})
		}
		return event
	}
	for range 30 * g.tasks {
		switch node, draw := 1+g.random.IntN(g.nodes), g.random.IntN(200); {
		case draw == 0 && len(g.Up()) > 3:
			g.down[node] = true
		case draw == 1:
			delete(g.down, node)
		case draw == 2:
			g.restart(node)
		case draw == 3 && g.State() != Done || g.State() == Failed:
			g.begin(g.history, true)
		}
		for _, meddle := range meddlers {
			meddle(g)
		}
		g.move(spoil)
	}
	if g.until(nil, nil); g.State() == Failed {
		clear(g.down)
		g.begin(g.history, true)
		g.finish()
	}
	return g
}

func TestARunKeepsItsInvariantsThroughAnyTroubles(t *testing.T) {
	given := map[string]bool{}
	for seed := range uint64(200) {
		g := troubled(t, seed)
		for kind := range g.given {
			given[kind] = true
		}
	}
	if len(given) != 10 {
		t.Errorf("only these commands were given: %v", given)
	}
}

func TestTheSameEventsGiveTheSameCommands(t *testing.T) {
	for seed := range uint64(32) {
		if !slices.Equal(troubled(t, seed).log, troubled(t, seed).log) {
			t.Errorf("seed %d does not repeat", seed)
		}
	}
}

func TestOnlyAResumedRunWaitsLongForANodeToJoin(t *testing.T) {
	for resumed, want := range map[bool]State{false: Adopting, true: Joining} {
		g := newRig(t, small, 1)
		g.begin(g.history, resumed)
		for g.step(Turn{}); len(g.pending) > 1; {
			g.step(g.answer(g.take(0)))
		}
		g.clock = joinGrace - 1
		g.step(Turn{})
		g.require(g.State() == Joining, "it did not wait for the last node")
		g.clock = joinGrace
		g.step(Turn{})
		g.require(g.State() == want, "resumed %v, it is in state %d after the grace", resumed, g.State())
		g.finish()
	}
}

func TestAResumedRunRepeatsNothingThatWorkersHold(t *testing.T) {
	g := newRig(t, small, 1)
	g.until(g.hasStored, nil)
	g.begin(g.history, true)
	g.finish()
	for task := range g.ordered {
		g.require(task.Stage == 1, "%v was ordered again", task)
	}
}

func TestANodeLostBeforeAStageIsReplaced(t *testing.T) {
	g := newRig(t, small, 1)
	g.until(func() bool { return g.State() == Running }, nil)
	g.step(Advised{Loan: admit.Loan{Due: time.Unix(1, 0), Standby: []int{1, 5, 4}}})
	g.down[2] = true
	g.finish()
	g.require(slices.Equal(g.Nodes(), []int{0, 1, 3, 5}), "it ends on %v, though node 5 was the least busy", g.Nodes())
	g.require(len(g.done[5]) > 0 && g.history.Littered, "no other node worked, or the loss was not noted")
}

func TestRowsThatAreFoundGoneAreMadeAgainByTheNextRun(t *testing.T) {
	g := newRig(t, small, 1)
	g.finish()
	task := flow.Task{Stage: 1, Index: 5}
	gone := &replica.LostError{Copies: g.Reports().Of(task).Stored[0].Piece.Copies}
	g.require(g.history.LearnLosses(gone) && !g.history.LearnLosses(gone), "a loss is news once")
	g.begin(g.history, true)
	g.finish()
	g.require(g.ordered[task] > 0, "its task was not ordered again")
}

func TestWhatFailsARun(t *testing.T) {
	outcomes := func(kind errs.Kind) func(Event) Event {
		return func(event Event) Event {
			if e, ok := event.(*Answered); ok {
				e.Outcome.Error = errs.From(kind.Errorf("spoilt"))
			}
			return event
		}
	}
	for name, c := range map[string]struct {
		alter func(Event) Event
		kind  errs.Kind
		text  string
	}{
		"a corrupt input": {outcomes(errs.Corrupt), errs.Corrupt, "spoilt"},
		"full disks":      {outcomes(errs.Overloaded), errs.Overloaded, "spoilt"},
		"a later driver": {func(event Event) Event {
			if e, ok := event.(*Answered); ok {
				e.Err = errs.Conflict.Errorf("a new driver")
			}
			return event
		}, errs.Conflict, "a new driver"},
		"other cuts": {func(event Event) Event {
			if e, ok := event.(Joined); ok {
				e.Reply.Cut++
				return e
			}
			return event
		}, errs.Unavailable, "other tasks"},
	} {
		g := newRig(t, small, 1)
		if g.until(nil, c.alter); !errors.Is(g.Err(), c.kind) || !strings.Contains(g.Err().Error(), c.text) {
			t.Errorf("with %s, the run ends with %v", name, g.Err())
		}
	}
}

func TestAnOrderThatGetsNoOutcomeIsNotTakenAsDone(t *testing.T) {
	g, cut := newRig(t, shape{nodes: 12, tasks: 60}, 1), 0
	g.until(func() bool { return cut > 0 }, func(event Event) Event {
		if e, ok := event.(*Answered); ok {
			cut, e.Outcome.With = len(e.Outcome.With), nil
		}
		return event
	})
	g.require(cut > 0 && g.history.Littered, "no call had two orders, or its worker was kept")
	g.finish()
}
