package plan

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Price is what a plan comes to beside the other jobs, in seconds.
type Price struct {
	// Wait is the work that is due earlier on its nodes.
	Wait float64 `json:"wait"`
	// Total adds its own time, and the delay that it causes to others. The least wins.
	Total float64 `json:"total"`
}

// Explain shows a choice beside the other plans. It takes a price for each of the alternatives.
func (s *Planner) Explain(choice Choice, prices []Price) api.Explanation {
	e := api.Explanation{
		Method: choice.Method, Placement: choice.Placement, SecondCopy: SecondCopy(choice.Shape), Nodes: len(choice.Nodes), Refused: s.refused,
		InputBytes: int64(s.input.bytes), Holders: len(s.stored.holders), CachedOn: len(s.ring), WillCacheOn: len(s.opened), ClusterNodes: len(s.nodes), Rates: s.typical, Trunk: s.trunk,
	}
	for _, st := range choice.Stages {
		e.Stages = append(e.Stages, st.PlanStage)
	}
	plans := make([]api.Plan, len(s.found))
	for k := range s.found {
		plans[k] = s.describe(&s.found[k], prices[k])
	}
	byPrice := func(a, b api.Plan) int { return cmp.Compare(a.Price, b.Price) }
	slices.SortStableFunc(plans, byPrice)
	if r := s.rival; r != nil { // whose plans the admitter has not seen, so they are taken to wait as long as the winner
		for k := range r.found {
			plans = append(plans, r.describe(&r.found[k], Price{plans[0].Queue, plans[0].Queue + r.summarize(new(Alternatives), &r.found[k]).Seconds}))
		}
		slices.SortStableFunc(plans[1:], byPrice)
	}
	// The winner's kind of plan is shown at every width, and the others at their best.
	for _, p := range plans {
		shown := func(q api.Plan) bool { return sameKind(p, q) && (p.Nodes == q.Nodes || !sameKind(p, plans[0])) }
		if !slices.ContainsFunc(e.Plans, shown) {
			e.Plans = append(e.Plans, p)
		}
	}
	e.Plans[0].Chosen, e.PredictedSeconds = true, choice.Seconds+plans[0].Queue
	e.Why = api.Why(e.Plans, s.request.Uses)
	return e
}

func (s *Planner) describe(c *candidate, price Price) api.Plan {
	p := api.Plan{
		Method: c.method.Name, Placement: s.placement(c), SecondCopy: SecondCopy(c.shape), Nodes: len(c.nodes), Cost: c.Cost,
		Apart: c.placement == Spread && s.input.holding(c.nodes) == 0, Price: price.Total, Work: c.work + c.move.work, MoveSeconds: c.move.Seconds + s.fill.Seconds,
	}
	p.Add(c.move.Cost)
	p.Add(s.fill)
	p.Add(Cost{Seconds: s.overhead + price.Wait, Queue: price.Wait})
	for _, st := range c.stages {
		p.Tasks += st.Tasks
	}
	return p
}

func sameKind(p, q api.Plan) bool {
	return p.Method == q.Method && p.Placement == q.Placement && p.SecondCopy == q.SecondCopy && p.Apart == q.Apart
}
