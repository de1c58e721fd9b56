package plan

import (
	"flag"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

// This file runs a choice task by task, as a check on the planner's closed
// forms. Every node has four resources, each shared equally by the demands on
// it. The real scheduler gives out as many tasks as a worker takes. It shares the
// planner's overhead constants, so it tests the model's structure and not those.

const (
	onCPU = iota
	onDisk
	onIn
	onOut
	resources
)

var greedy = flag.Bool("greedy", false, "simulate without advice to the scheduler")

type demand struct {
	resource int // node*resources + kind
	seconds  float64
	task     *simTask
}

type simTask struct {
	attempt *schedule.Attempt
	waiting int
	steps   [][]demand
}

type sim struct {
	nodes    []load.Report // the truth, by id
	pieces   []Piece
	choice   Choice
	queues   [][]demand
	schedule *schedule.Schedule
	now      float64
	turns    []int // each node sends second copies to the others in turn
}

// simulate returns how long a choice takes on nodes, which may not be as the
// planner saw them.
func simulate(c Choice, pieces []Piece, nodes []load.Report) float64 {
	s := &sim{nodes: nodes, pieces: pieces, choice: c, turns: make([]int, len(nodes)), queues: make([][]demand, resources*len(nodes))}
	stages := make([]flow.Stage, len(c.Stages))
	for k := range stages {
		stages[k] = c.Stages[k].Stage
	}
	graph := schedule.Graph{Stages: stages, Needs: s.needs, Near: s.near, Rows: s.rows, Deal: c.Placement == Naive}
	holders := map[int]bool{}
	for _, piece := range pieces {
		holders[piece.Nodes[0]], holders[piece.Nodes[1]] = true, true
	}
	for node := range holders {
		graph.Holders = append(graph.Holders, schedule.Worker{Node: node})
	}
	if !*greedy {
		graph.Advice = func(k int) schedule.Advice { return s.choice.Stages[k].Advice }
	}
	s.schedule = schedule.New(graph)
	for _, n := range nodes {
		s.schedule.Join(schedule.Worker{Node: n.Node, Cores: n.Cores, Slots: schedule.Slots(n.Cores), Speed: 1, Slow: c.Slowness[n.Node]}, nil)
	}
	s.schedule.Choose(c.Nodes)
	for k := range c.Stages {
		s.stage(k)
	}
	return s.now + jobSeconds
}

func (s *sim) cpu(node int, seconds, bytes float64) demand {
	n := &s.nodes[node]
	return demand{resource: node*resources + onCPU, seconds: (seconds + bytes/n.Rates.Handle) / n.CPU}
}

func (s *sim) disk(node int, bytes, rate float64) demand {
	return demand{resource: node*resources + onDisk, seconds: bytes / rate / s.nodes[node].Disk}
}

func (s *sim) send(from, to int, bytes, requests float64) []demand {
	if from == to || bytes == 0 {
		return nil
	}
	wire := func(node int) float64 {
		if s.nodes[node].Machine != 0 {
			return 0 // loopback
		}
		return (bytes + requests*requestBytes) / s.nodes[node].Rates.Wire / s.nodes[node].Network
	}
	return []demand{
		{resource: from*resources + onOut, seconds: wire(from)}, {resource: to*resources + onIn, seconds: wire(to)},
		s.cpu(from, 0, bytes+requests*load.RequestPass), s.cpu(to, 0, bytes+requests*load.RequestPass),
	}
}

func (s *sim) near(t flow.Task) []int {
	if st := s.choice.Stages[t.Stage]; st.ReadBytes > 0 && !st.Relay {
		first, _ := s.reads(t)
		return s.pieces[first].Nodes[:]
	}
	return nil
}

func (s *sim) rows(t flow.Task) (rows []ledger.Rows) {
	st := s.choice.Stages[t.Stage]
	first, end := s.reads(t)
	for _, p := range s.pieces[first:end] {
		rows = append(rows, ledger.Rows{Nodes: p.Nodes, Bytes: float64(st.ReadBytes) / float64(st.Tasks*(end-first))})
	}
	return rows
}

// reads returns the range of pieces that a task reads.
func (s *sim) reads(t flow.Task) (first, end int) {
	index, tasks := t.Index, s.choice.Stages[t.Stage].Tasks
	if s.choice.Stages[t.Stage].Twins {
		index, tasks = index/2, tasks/2
	}
	first = index * len(s.pieces) / tasks
	return first, max(first+1, (index+1)*len(s.pieces)/tasks)
}

func (s *sim) needs(t flow.Task) []flow.Need {
	if t.Stage == 0 {
		return nil
	}
	return []flow.Need{{Stage: t.Stage - 1, To: s.choice.Stages[t.Stage-1].Tasks}}
}

func (s *sim) task(a *schedule.Attempt) *simTask {
	st, node := s.choice.Stages[a.Stage], a.Node
	part := func(total int64) float64 { return float64(total) / float64(st.Tasks) }
	var get, put []demand
	if st.ReadBytes > 0 {
		first, end := s.reads(a.Task)
		pieces := s.pieces[first:end]
		for k, p := range pieces {
			from, bytes := p.Nodes[(first+k)/3%2], part(st.ReadBytes)/float64(len(pieces))
			if slices.Contains(p.Nodes[:], node) {
				from = node
			} else if i := slices.IndexFunc(p.Nodes[:], func(n int) bool { return slices.Contains(s.schedule.Slow(), n) || slices.Contains(a.Avoid, n) }); i >= 0 {
				from = p.Nodes[1-i]
			} else if a, b := s.backlog(p.Nodes[0]), s.backlog(p.Nodes[1]); a > 2*b {
				from = p.Nodes[1]
			} else if b > 2*a {
				from = p.Nodes[0]
			}
			get = append(append(get, s.disk(from, bytes, s.nodes[from].Rates.Read), s.cpu(from, 0, load.DiskPass*bytes)), s.send(from, node, bytes, 1)...)
		}
	}
	for _, need := range s.needs(a.Task) {
		bytes := make([]float64, len(s.nodes))
		for maker := need.From; maker < need.To; maker++ {
			bytes[s.schedule.Holder(flow.Task{Stage: need.Stage, Index: maker})] += part(st.FetchBytes) / float64(need.To-need.From)
		}
		for from := range bytes {
			get = append(get, s.send(from, node, bytes[from], 1/merged(float64(st.Tasks/len(s.choice.Nodes)), bytes[from]))...)
		}
	}
	if bytes := part(st.StoreBytes); bytes > 0 {
		holders, other := []int{node}, node
		for other == node || slices.Contains(s.choice.SlowDisks, other) {
			s.turns[node]++
			other = (node + s.turns[node]) % len(s.nodes)
		}
		if st.Twins {
			bytes *= 2
		} else {
			put, holders = s.send(node, other, bytes, 1), append(holders, other)
		}
		for _, at := range holders {
			put = append(put, s.disk(at, bytes+fileSeconds*s.nodes[at].Rates.Write, s.nodes[at].Rates.Write), s.cpu(at, 0, load.DiskPass*bytes))
		}
	}
	compute := s.cpu(node, st.Seconds/float64(st.Tasks)/s.nodes[node].Rates.Compute, load.RequestPass)
	return &simTask{attempt: a, steps: [][]demand{get, {compute}, put}}
}

func (s *sim) backlog(node int) int {
	return len(s.queues[node*resources+onOut]) + len(s.queues[node*resources+onDisk])
}

// advance starts a task's next step, and reports whether it had one.
func (s *sim) advance(t *simTask) bool {
	for t.waiting == 0 && len(t.steps) > 0 {
		for _, d := range t.steps[0] {
			d.task = t
			s.queues[d.resource] = append(s.queues[d.resource], d)
		}
		t.waiting, t.steps = len(t.steps[0]), t.steps[1:]
	}
	return t.waiting > 0
}

func (s *sim) stage(k int) {
	speed := func(resource int) float64 {
		if resource%resources == onCPU {
			return min(1, float64(s.nodes[resource/resources].Cores)/float64(len(s.queues[resource])))
		}
		return 1 / float64(len(s.queues[resource]))
	}
	clock := func() time.Duration { return time.Duration(s.now * 1e9) }
	for began := s.now; s.schedule.Stage() == k; {
		if snapshot := s.schedule.Snapshot(clock()); snapshot != nil {
			snapshot.Solve()
			s.schedule.Apply(snapshot, clock())
		}
		for _, a := range s.schedule.Offer(clock()) {
			s.advance(s.task(a))
		}
		step := 0.025 // as often as a driver looks
		for r, queue := range s.queues {
			for _, d := range queue {
				step = min(step, d.seconds/speed(r))
			}
		}
		step = max(step, (s.now-began)/1000) // coarse steps keep large cases quick
		s.now += step
		var ready []*simTask
		for r, queue := range s.queues {
			done, left := step*speed(r), queue[:0]
			for _, d := range queue {
				if len(d.task.steps) == 1 { // only storing is left after this
					d.task.attempt.OnCore += time.Duration(done * 1e9)
				}
				if d.seconds -= done; d.seconds > 1e-12 {
					left = append(left, d)
				} else if d.task.waiting--; d.task.waiting == 0 {
					ready = append(ready, d.task)
				}
			}
			s.queues[r] = left
		}
		for _, t := range ready {
			if s.advance(t) {
				continue
			}
			_, beaten := s.schedule.Finish(t.attempt, clock())
			for r := 0; r < len(s.queues) && len(beaten) > 0; r++ {
				s.queues[r] = slices.DeleteFunc(s.queues[r], func(d demand) bool { return slices.Contains(beaten, d.task.attempt) })
			}
		}
	}
	clear(s.queues)
	s.now += stageSeconds + enlistSeconds*float64(len(s.choice.Nodes))
}
