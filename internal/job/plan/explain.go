package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func (s *search) explain(choice Choice, input *layout, refused []api.Refusal) api.Explanation {
	e := api.Explanation{
		Method: choice.Method, Placement: choice.Placement, SecondCopy: SecondCopy(choice.Shape), Nodes: len(choice.Nodes),
		PredictedSeconds: choice.Seconds, Refused: refused,
		InputBytes: int64(input.bytes), Holders: len(input.holders), ClusterNodes: len(s.nodes), Rates: s.typical,
	}
	for _, st := range choice.Stages {
		e.Stages = append(e.Stages, st.PlanStage)
	}
	// Of the other way to make the second copy, the best plan is enough to show.
	other := func(c candidate) bool { return c.shape.Twice != choice.Shape.Twice }
	bestOther := slices.IndexFunc(s.found, other)
	for k := range s.found {
		c := &s.found[k]
		if other(*c) && k != bestOther {
			continue
		}
		p := api.Plan{
			Method: c.method, Placement: c.placement, SecondCopy: SecondCopy(c.shape), Nodes: len(c.nodes), Cost: c.Cost,
			WorstSeconds: jobSeconds + c.worst + c.move.worst, MoveSeconds: c.move.Seconds, Chosen: k == 0,
		}
		p.Apart = c.placement == Spread && !slices.ContainsFunc(c.nodes, func(i int) bool { return input.held[i] > 0 })
		p.Add(c.move.Cost)
		p.Seconds += jobSeconds
		for _, st := range c.priced.stages {
			p.Tasks += st.Tasks
		}
		e.Plans = append(e.Plans, p)
	}
	e.Why = api.Why(e.Plans, s.Uses)
	return e
}
