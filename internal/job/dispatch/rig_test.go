package dispatch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const slots = 4

// shape describes a job of two stages, whose second stores a piece for each task. Two more nodes than it has are up.
type shape struct {
	nodes, tasks int
	// With stretches a task needs its neighbours' tiles, and otherwise those of the whole first stage.
	stretches, twins, backed bool
}

func (s shape) graph() schedule.Graph {
	first := flow.Stage{Name: "first", Tasks: s.tasks, AtData: !s.stretches, Along: s.stretches, Backed: s.backed, ReadBytes: 1 << 20, KeepBytes: 1 << 20}
	second := flow.Stage{Name: "second", Tasks: s.tasks, Along: s.stretches, Twins: s.twins, FetchBytes: 1 << 20, StoreBytes: 1 << 20}
	second.Tasks *= second.Copies()
	near := func(t flow.Task) []int {
		if t.Stage > 0 {
			return nil
		}
		node := t.Index * s.nodes / s.tasks
		return []int{node, (node + 1) % s.nodes}
	}
	return schedule.Graph{
		Stages: []flow.Stage{first, second}, Near: near,
		Needs: func(t flow.Task) []flow.Need {
			if i := t.Index % s.tasks; t.Stage > 0 && s.stretches {
				return []flow.Need{{From: max(0, i-1), To: min(s.tasks, i+2)}}
			} else if t.Stage > 0 {
				return []flow.Need{{To: s.tasks}}
			}
			return nil
		},
		Rows: func(t flow.Task) []ledger.Rows {
			if nodes := near(t); nodes != nil {
				return ledger.AddRows(nil, [2]int(nodes), 1<<10)
			}
			return nil
		},
	}
}

// rig plays the caller and the workers, and checks the run's invariants at every step.
type rig struct {
	*Run
	shape
	t      testing.TB
	random *rand.Rand
	clock  time.Duration
	// pending has the commands that have yet to be answered, and log all that were given.
	pending []Command
	log     []string
	given   map[string]bool // their types
	down    map[int]bool
	// tiles has what each worker holds, with the serial of the order that made it, and done what it has finished.
	tiles map[int]map[flow.Task]int64
	done  map[int]map[flow.Task]worker.Report

	serial   int64
	welcomed map[int]bool
	running  map[*schedule.Attempt]*Call
	open     map[*Call]bool
	ordered  map[flow.Task]int
}

func newRig(t testing.TB, s shape, seed uint64) *rig {
	g := &rig{shape: s, t: t, random: rand.New(rand.NewPCG(seed, 1)), given: map[string]bool{}, down: map[int]bool{}, tiles: map[int]map[flow.Task]int64{}, done: map[int]map[flow.Task]worker.Report{}}
	for _, node := range g.Up() {
		g.restart(node)
	}
	g.begin(new(History), false)
	return g
}

// begin makes another run, and abandons any before.
func (g *rig) begin(history *History, resumed bool) {
	advice := schedule.Advice{Work: time.Millisecond, Prices: ledger.Prices{Own: ledger.Usage{CPU: 1e-3}}}
	choice := plan.Choice{Placement: plan.Spread, Stages: []plan.Stage{{Advice: advice}, {Advice: advice}}}
	for node := range g.nodes {
		choice.Nodes = append(choice.Nodes, node)
	}
	g.pending, g.welcomed, g.running, g.open, g.ordered = nil, map[int]bool{}, map[*schedule.Attempt]*Call{}, map[*Call]bool{}, map[flow.Task]int{}
	g.Run = New(Config{
		Run: worker.Run{Job: "job", Number: 1}, Resumed: resumed, Plan: choice, Graph: g.graph(), Holders: choice.Nodes,
		Apart: func(a, b int) bool { return a != b }, Cluster: g, History: history, Seed: g.random.Uint64(),
	})
}

func (g *rig) Reachable(node int) bool   { return !g.down[node] }
func (g *rig) Spared() []int             { return nil }
func (g *rig) FailedDisks() map[int]bool { return nil }

func (g *rig) Up() (nodes []int) {
	for node := range g.nodes + 2 {
		if !g.down[node] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (g *rig) restart(node int) {
	g.tiles[node], g.done[node] = map[flow.Task]int64{}, map[flow.Task]worker.Report{}
}

func (g *rig) require(ok bool, format string, args ...any) {
	if !ok {
		g.t.Fatalf("%+v, at %v: %s", g.shape, g.clock, fmt.Sprintf(format, args...))
	}
}

// step gives the run an event, and checks what it does.
func (g *rig) step(event Event) {
	if e, ok := event.(Joined); ok && e.Err == nil && e.Reply.Slots > 0 {
		g.welcomed[e.Node] = true
	}
	before := g.State()
	commands := g.Step(g.clock, event)
	after := g.State()
	g.require(after >= before, "it went from state %d to %d", before, after)
	g.require(!before.Ended() || len(commands) == 0, "it gave commands after its end")
	g.require((after == Failed) == (g.Err() != nil), "in state %d its error is %v", after, g.Err())
	for _, command := range commands {
		g.check(command)
	}
	if after == Failed {
		return
	}
	g.require(maps.Equal(g.running, g.attempts), "it has %d attempts, and %d have not been retired", len(g.attempts), len(g.running))
	for call := range g.open {
		g.require(slices.ContainsFunc(call.Attempts, func(a *schedule.Attempt) bool { return g.running[a] != nil }), "a call is open for nothing")
	}
	if after == Done && before != Done {
		g.checkResult()
	}
}

func (g *rig) check(command Command) {
	line := fmt.Sprintf("%T", command)
	g.given[line] = true
	switch c := command.(type) {
	case *Call:
		g.checkCall(c)
		line = fmt.Sprint(c.Node, c.Order)
	case Retire:
		g.require(g.running[c.Attempt] != nil, "%v is retired twice", c.Attempt.Task)
		delete(g.running, c.Attempt)
		return
	case HangUp:
		g.require(g.open[c.Call], "a call is hung up twice")
		delete(g.open, c.Call)
		return
	case Report, Warn:
		return
	case Copy:
		g.require(len(pendingOf[Copy](g)) == 0, "two copyings are under way")
		line = fmt.Sprint(c)
	case Join:
		g.require(!slices.ContainsFunc(pendingOf[Join](g), func(other Join) bool { return other.Node == c.Node }), "node %d is asked to join twice", c.Node)
		line = fmt.Sprint(c)
	case BackUp:
		g.checkSerial(c.Order.Serial)
		g.require(c.Node != c.Order.Holder, "node %d is to back up its own tiles", c.Node)
		line = fmt.Sprint(c)
	}
	g.pending, g.log = append(g.pending, command), append(g.log, line)
}

func (g *rig) checkSerial(serial int64) {
	g.require(serial > g.serial, "serial %d comes after %d", serial, g.serial)
	g.serial = serial
}

func (g *rig) checkCall(c *Call) {
	g.require(g.State() == Running, "it orders a task in state %d", g.State())
	g.require(g.welcomed[c.Node], "node %d is given a task before it has joined", c.Node)
	g.open[c] = true
	for i, order := range ordersOf(c) {
		a, onNode := c.Attempts[i], 0
		g.checkSerial(order.Serial)
		g.require(a.Task == order.Task && a.Node == c.Node, "the order for %v has the attempt at %v", order.Task, a.Task)
		for other := range g.running {
			if other.Node == a.Node {
				onNode++
			}
			g.require(other.Task != a.Task || a.Spare || a.Duplicate || other.Duplicate, "%v runs twice", a.Task)
		}
		g.require(onNode < slots, "node %d has more tasks than slots", a.Node)
		g.running[a] = c
		g.ordered[a.Task]++
		for k, need := range g.config.Graph.Needs(a.Task) {
			for _, holder := range g.holdersOf(order.Holders[k]) {
				g.require(g.schedule.Has(holder), "%v is to fetch %v from node %d, which is no worker", a.Task, need, holder)
			}
		}
	}
}

func (g *rig) checkResult() {
	pieces := 0
	for stored := range g.Reports().Stored {
		copies := stored.Piece.Copies
		g.require(stored.Piece.Box.From == int64(pieces), "piece %d is %v", pieces, stored.Piece.Box)
		g.require(len(copies) == 2 && copies[0].Node != copies[1].Node, "piece %d has the copies %v", pieces, copies)
		g.require(!g.down[copies[0].Node] && !g.down[copies[1].Node], "piece %d has a copy on a node that is down", pieces)
		pieces++
	}
	g.require(pieces == g.tasks, "it is done with %d pieces", pieces)
}

func pendingOf[C Command](g *rig) (commands []C) {
	for _, command := range g.pending {
		if c, ok := command.(C); ok {
			commands = append(commands, c)
		}
	}
	return commands
}

func ordersOf(c *Call) []worker.Order { return append([]worker.Order{c.Order}, c.Order.With...) }

// holdersOf returns the node of each task in a list whose numbers are all under 64.
func (g *rig) holdersOf(list worker.Holders) (nodes []int) {
	g.require(len(list) > 0, "an order lacks its holders")
	for pair := range slices.Chunk(list, 2) {
		g.require(pair[0]%2 == 0, "nobody holds some tiles that an order needs")
		nodes = append(nodes, slices.Repeat([]int{int(pair[0] / 2)}, int(pair[1]/2))...)
	}
	return nodes
}

// answer carries out a command as a sound cluster would, apart from its nodes that are down.
func (g *rig) answer(command Command) Event {
	switch c := command.(type) {
	case Join:
		e := Joined{Node: c.Node, Err: g.reach(c.Node), Reply: worker.Joined{Slots: slots, Memory: 1 << 30, Load: load.Report{Cores: 1}}}
		for _, task := range slices.SortedFunc(maps.Keys(g.done[c.Node]), byTask) {
			report := g.done[c.Node][task]
			report.Stored, report.Freed = slices.Clone(report.Stored), g.tiles[c.Node][task] == 0
			e.Reply.Held = append(e.Reply.Held, report)
		}
		return e
	case *Call:
		e := &Answered{Call: c, Err: g.reach(c.Node)}
		if e.Err == nil {
			e.Outcome = g.obey(c.Node, c.Order)
			for _, order := range c.Order.With {
				e.Outcome.With = append(e.Outcome.With, g.obey(c.Node, order))
			}
		}
		return e
	case Solve:
		c.Snapshot.Solve()
		return Solved{Snapshot: c.Snapshot}
	case Copy:
		for i, piece := range c.Pieces {
			c.Pieces[i].Copies = append(slices.Clone(piece.Copies), g.copyBeside(piece.Copies[0].Node))
		}
		return Copied{Pieces: c.Pieces}
	case BackUp:
		e := BackedUp{Holder: c.Order.Holder, Err: g.reach(c.Node)}
		for _, report := range c.Order.Reports {
			if g.down[e.Holder] || g.tiles[e.Holder][report.Task] == 0 {
				e.Err = errs.Unavailable
			} else if e.Err == nil {
				g.tiles[c.Node][report.Task] = c.Order.Serial
			}
		}
		return e
	}
	return Adopted{}
}

func (g *rig) reach(node int) error {
	if g.down[node] {
		return errs.Unavailable.Errorf("node %d is down", node)
	}
	return nil
}

func (g *rig) copyBeside(node int) replica.Copy {
	others := slices.DeleteFunc(g.Up(), func(other int) bool { return other == node })
	other := others[g.random.IntN(len(others))]
	return copyOn(other)
}

func (g *rig) obey(node int, order worker.Order) worker.Outcome {
	for _, task := range order.Free {
		if g.tiles[node][task] < order.Serial {
			delete(g.tiles[node], task)
		}
	}
	for k, need := range g.config.Graph.Needs(order.Task) {
		for i, holder := range g.holdersOf(order.Holders[k]) {
			if g.down[holder] {
				return worker.Outcome{Error: errs.From(g.reach(holder)), Holder: &holder}
			} else if g.tiles[holder][flow.Task{Index: need.From + i}] == 0 {
				return worker.Outcome{Error: errs.From(errs.NotFound.Errorf("spoilt")), Holder: &holder}
			}
		}
	}
	report := worker.Report{Task: order.Task}
	if order.Task.Stage == 1 {
		at := int64(order.Task.Index % g.tasks)
		piece := replica.Piece{Box: signal.Box{Streams: 1, From: at, To: at + 1}, Copies: []replica.Copy{copyOn(node)}}
		if !g.twins {
			piece.Copies = append(piece.Copies, g.copyBeside(node))
		}
		report.Stored = []worker.Stored{{Piece: piece}}
	}
	g.tiles[node][order.Task], g.done[node][order.Task] = order.Serial, report
	report.Stored = slices.Clone(report.Stored)
	return worker.Outcome{Report: report, OnCore: time.Millisecond}
}

// take removes a pending command.
func (g *rig) take(i int) Command {
	command := g.pending[i]
	g.pending = slices.Delete(g.pending, i, i+1)
	return command
}

// move lets a little time pass, and gives the run one event at random. alter, unless nil, may spoil an answer.
func (g *rig) move(alter func(Event) Event) {
	g.clock += time.Duration(g.random.IntN(1000)) * time.Microsecond
	switch draw := g.random.IntN(10); {
	case draw < 3:
		g.step(Turn{})
	case len(g.pending) == 0:
		g.clock += 10 * TickEvery
		fallthrough
	case draw == 3:
		g.step(Tick{})
	default:
		event := g.answer(g.take(g.random.IntN(len(g.pending))))
		if alter != nil {
			event = alter(event)
		}
		g.step(event)
	}
}

// until moves until a condition holds, or the run ends.
func (g *rig) until(holds func() bool, alter func(Event) Event) {
	for moves := 0; !g.State().Ended() && (holds == nil || !holds()); moves++ {
		g.require(moves < 100_000, "it hangs in state %d, with %d commands unanswered", g.State(), len(g.pending))
		g.move(alter)
	}
}

// finish requires that the run succeeds from here on.
func (g *rig) finish() {
	g.until(nil, nil)
	g.require(g.State() == Done, "it failed: %v", g.Err())
}

func copyOn(node int) replica.Copy {
	return replica.Copy{Site: replica.Site{Node: node, Segment: node}}
}
