package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

const (
	// Each doubling of the width must gain this much, so that a job does not
	// take nodes that barely help it.
	widthPrice = 0.02
	// Staying is preferred by this much. A move loads links that others need,
	// and a narrow gain rests on the least certain of the rates.
	stayBonus = 0.02
	// Leaving out a few of the input's holders must gain this much. Their load
	// may be gone in a moment, and if not they just pull fewer tasks.
	shunMargin = 0.08
	// A rebalance must gain this much, because the uses that it counts on may
	// never come.
	rebalanceMargin = 0.04
	// Doubling the tasks of a transpose must gain this much. The gain is in overlapping
	// the wire with arithmetic, and is not had where traffic takes the same cores.
	finerMargin = 0.05
	// Larger tasks gain nothing, and make recovery and second attempts coarse.
	usualTaskMemory = 256 << 20
)

// candidate is a judged plan with all that is needed to compare and run it.
type candidate struct {
	judged
	method, placement string
	shape             flow.Shape
	move              judged // of a rebalance
	score             float64
}

// search is the state of one call of Choose.
type search struct {
	*pricer
	Request
	budget, mostCores float64 // the least memory and the most cores of any node
	cuts              map[cutKey]cut
	found             []candidate
}

// Choose prices the plans that the request allows, and returns the best.
func Choose(r Request) (Choice, api.Explanation, error) {
	if err := r.normalise(); err != nil {
		return Choice{}, api.Explanation{}, err
	}
	s := &search{pricer: newPricer(newCluster(r)), Request: r, cuts: map[cutKey]cut{}, budget: math.Inf(1)}
	for i := range s.nodes {
		s.budget, s.mostCores = min(s.budget, s.nodes[i].budget), max(s.mostCores, s.nodes[i].cores)
	}
	input, err := newLayout(s.cluster, r.Pieces, r.Placement == Naive)
	if err != nil {
		return Choice{}, api.Explanation{}, err
	}
	var refused []api.Refusal
	var reasons []string
	for i, m := range method.All {
		if r.Method != "" && r.Method != m.Name {
			continue
		}
		if err := s.tryMethod(&method.All[i], input); err != nil {
			refused = append(refused, api.Refusal{Method: m.Name, Reason: err.Error()})
			reasons = append(reasons, fmt.Sprintf("the %s method cannot do this job: %v", m.Name, err))
		}
	}
	if len(s.found) == 0 {
		return Choice{}, api.Explanation{Refused: refused}, errs.Invalid.Errorf("%s", strings.Join(reasons, "; "))
	}
	slices.SortStableFunc(s.found, byScore)
	choice := s.choice(&s.found[0])
	return choice, s.explain(choice, input, refused), nil
}

// normalise checks what is forced, and spells Auto as nothing.
func (r *Request) normalise() error {
	if r.Method == Auto {
		r.Method = ""
	}
	if r.Method != "" {
		m, err := method.Named(r.Method)
		if err != nil {
			return err
		}
		r.Method = m.Name
	}
	if r.Placement == Auto {
		r.Placement = ""
	}
	if r.Width > 0 && r.Placement == "" {
		r.Placement = Spread
	}
	switch {
	case !slices.Contains([]string{"", Stay, Spread, Rebalance, Naive}, r.Placement):
		return errs.Invalid.Errorf("there is no placement %q; use auto, stay, spread or rebalance", r.Placement)
	case !slices.Contains([]string{"", Auto, Sent, Computed}, r.SecondCopy):
		return errs.Invalid.Errorf("a second copy cannot be %q; use auto, sent or computed", r.SecondCopy)
	case len(r.Nodes) == 0:
		return errs.Unavailable.Errorf("no node is up to run the job; start the cluster")
	case r.Width < 0 || r.Width > len(r.Nodes):
		return errs.Invalid.Errorf("a width of %d is impossible with %d nodes up; choose from 1 to %[2]d", r.Width, len(r.Nodes))
	case r.Width > 0 && (r.Placement == Stay || r.Placement == Naive):
		return errs.Invalid.Errorf("the rows fix the width of placement %s; leave the width out, or use spread", r.Placement)
	}
	return nil
}

func (s *search) tryMethod(m *method.Method, input *layout) error {
	tasks := s.tasksFor(input.holders[:min(4, len(input.holders))], 4)
	first := s.cut(way{method: m}, tasks)
	if first.err != nil {
		return first.err
	}
	for _, twice := range s.copyings(first.stages) {
		w := way{method: m, twice: twice}
		s.tryWay(w, s.cut(w, tasks), input)
	}
	return nil
}

func (s *search) tryWay(w way, first cut, input *layout) {
	order, healthy := s.rank(first.stages, input)
	allowed := func(placement string) bool { return s.Placement == "" || s.Placement == placement }
	try := func(placement string, nodes []int, in *layout, move judged) float64 {
		w := w
		w.relay = w.method.AllToAll && placement == Spread && s.relays(nodes, in)
		c := s.bestCut(w, layoutPlan{nodes: nodes, input: in, dealt: placement == Naive}, first)
		c.method, c.placement, c.move = w.method.Name, placement, move
		if c.score = s.score(&c.judged); placement == Rebalance {
			c.score = (c.score + move.stake()/float64(1+max(0, s.Uses))) * (1 + rebalanceMargin)
		} else if placement == Stay {
			c.score *= 1 - stayBonus
		}
		c.score *= s.copyMargin(w) * s.misfit(w.method.AllToAll, &c.layoutPlan)
		if placement == Spread && s.Width == 0 { // more nodes than tasks would only stand by
			most := slices.MaxFunc(c.layoutPlan.stages, func(a, b flow.Stage) int { return a.Tasks - b.Tasks })
			c.nodes = nodes[:max(1, min(len(nodes), most.Tasks))]
		}
		s.found = append(s.found, c)
		return c.score
	}

	holders := slices.DeleteFunc(slices.Clone(order), func(i int) bool { return input.held[i] == 0 })
	if s.Placement == Naive {
		try(Naive, holders, input, judged{})
	} else if allowed(Stay) {
		try(Stay, holders, input, judged{})
	}
	// Of some kinds of plan, one width is enough to show.
	bestOf := func(placement string, from []int, healthy int, in *layout, move judged) {
		before := len(s.found)
		narrow(s.widths(from, healthy), func(width int) float64 { return try(placement, from[:width], in, move) })
		s.found = append(s.found[:before], slices.MinFunc(s.found[before:], byScore))
	}
	if allowed(Spread) {
		stay := len(s.found) - 1
		narrow(s.widths(order, healthy), func(width int) float64 {
			if allowed(Stay) && slices.Equal(order[:width], holders) {
				return s.found[stay].score // the same plan
			}
			return try(Spread, s.team(w.method.AllToAll, order, width), input, judged{})
		})
		if others := apart(order, input, first.stages); len(others) >= max(1, s.Width) {
			bestOf(Spread, others, len(others), input, judged{})
		}
	}
	even := s.evenLayout(order, len(s.Pieces), input.bytes)
	skewed := slices.Max(input.supply)*float64(len(even.holders)) > 1.9 && len(even.holders) > len(input.holders)
	if s.Placement == Rebalance || allowed(Rebalance) && skewed && !s.Fixed {
		move := flow.Stage{Tasks: len(s.Pieces), ReadBytes: int64(input.bytes), StoreBytes: int64(input.bytes)}
		cost := s.judge(layoutPlan{stages: []flow.Stage{move}, nodes: even.holders, input: input, dealt: true})
		bestOf(Rebalance, order, healthy, even, cost)
		if s.Uses <= 0 && s.Placement == "" {
			s.found[len(s.found)-1].score = math.Inf(1) // one job never moves a user's rows
		}
	}
}

func byScore(a, b candidate) int { return cmp.Compare(a.score, b.score) }

func (s *search) widths(nodes []int, healthy int) []int {
	if s.Width > 0 {
		return []int{s.Width}
	}
	return widths(len(nodes), healthy)
}

// widths lists the widths worth pricing. The powers of two are there on any
// cluster, so that a larger one offers every plan that a smaller one does.
func widths(nodes, healthy int) []int {
	list := []int{nodes, max(1, healthy)}
	for w := 1; w < nodes; w *= 2 {
		list = append(list, w)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// narrow scores ever smaller widths until they are clearly past the best.
func narrow(widths []int, score func(width int) float64) {
	best := math.Inf(1)
	for _, w := range slices.Backward(widths) {
		got := score(w)
		if best = min(best, got); got > 1.15*best {
			return
		}
	}
}

// score is the worst plausible time, raised for what the plan takes from other
// jobs. On an idle cluster only time counts; on a full one, so does work.
func (p *pricer) score(j *judged) float64 {
	score := j.stake() * (1 + widthPrice*math.Log2(float64(len(j.nodes))))
	if holders := len(j.input.holders); len(j.nodes) < holders && 4*len(j.nodes) >= 3*holders {
		score *= 1 + shunMargin
	}
	// Every job on a full cluster waits for this one's node-seconds, even for those
	// in which its nodes stand idle at barriers, since admission counts nodes. As
	// many again may come before it ends.
	idle := max(0, (j.Seconds-j.Queue)*float64(len(j.nodes))-j.work)
	waiting := 2 * float64(len(p.sizes))
	score += p.busy * p.busy * (max(8, waiting)*j.work + waiting*idle) / float64(len(p.nodes))
	if j.overflow {
		score *= 100
	}
	return score
}

func (s *search) choice(c *candidate) Choice {
	out := Choice{
		Method: c.method, Placement: c.placement, Shape: c.shape, Nodes: s.ids(c.nodes), Stages: c.priced.stages, SlowDisks: s.slowDisks,
		Seconds: jobSeconds + c.move.Seconds + c.Seconds, MoveSeconds: c.move.Seconds, Work: c.work, Disk: c.SpillBytes,
	}
	if out.Shares = s.shares(&c.layoutPlan); c.shape.Twice {
		out.Kernels, out.Nodes = s.alike(out.Nodes)
	}
	var working int64
	for k, st := range out.Stages {
		nodes := float64(st.Nodes)
		out.Memory += int64(math.Round(nodes * heldFraction(c.layoutPlan.stages, k, 1/nodes, s.nodes[c.nodes[0]].slots()) * float64(st.KeepBytes)))
		out.Disk += 2 * st.StoreBytes
		working = max(working, st.Memory*int64(min(st.Tasks, st.Nodes*int(s.mostCores))))
	}
	out.Memory += working
	if c.placement == Rebalance {
		out.Disk += 2 * int64(c.input.bytes)
	}
	return out
}
