package plan

import (
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/load"
)

// Explanation shows the plans that were priced, and why one won.
type Explanation struct {
	Method           string  `json:"method"`
	Placement        string  `json:"placement"`
	SecondCopy       string  `json:"second_copy"`
	Nodes            int     `json:"nodes"`
	PredictedSeconds float64 `json:"predicted_seconds"`
	Why              string  `json:"why"`

	Stages  []Stage   `json:"stages"` // of the chosen plan
	Plans   []Plan    `json:"plans"`  // best first
	Refused []Refusal `json:"refused,omitempty"`

	InputBytes   int64 `json:"input_bytes"`
	Holders      int   `json:"holders"` // nodes with either copy of the input
	ClusterNodes int   `json:"cluster_nodes"`
	// Rates are the medians of those that the nodes have learnt.
	Rates load.Rates `json:"rates"`
}

// Plan is one priced way to run the job. Its cost includes any move.
type Plan struct {
	Method     string `json:"method"`
	Placement  string `json:"placement"`
	SecondCopy string `json:"second_copy"`
	Nodes      int    `json:"nodes"`
	Tasks      int    `json:"tasks"`
	// Apart marks a spread that leaves the input's holders only to send it.
	Apart bool `json:"apart,omitempty"`
	Cost
	WorstSeconds float64 `json:"worst_seconds"`
	MoveSeconds  float64 `json:"move_seconds,omitempty"`
	Chosen       bool    `json:"chosen"`
}

// Refusal says why a method cannot do the job.
type Refusal struct {
	Method string `json:"method"`
	Reason string `json:"reason"`
}

func (s *search) explain(choice Choice, input *layout, refused []Refusal) Explanation {
	e := Explanation{
		Method: choice.Method, Placement: choice.Placement, SecondCopy: SecondCopy(choice.Shape), Nodes: len(choice.Nodes),
		PredictedSeconds: choice.Seconds, Stages: choice.Stages, Refused: refused,
		InputBytes: int64(input.bytes), Holders: len(input.holders), ClusterNodes: len(s.nodes), Rates: s.typical,
	}
	// Of the other way to make the second copy, the best plan is enough to show.
	other := func(c candidate) bool { return c.shape.Twice != choice.Shape.Twice }
	bestOther := slices.IndexFunc(s.found, other)
	for k := range s.found {
		c := &s.found[k]
		if other(*c) && k != bestOther {
			continue
		}
		p := Plan{
			Method: c.method, Placement: c.placement, SecondCopy: SecondCopy(c.shape), Nodes: len(c.nodes), Cost: c.Cost,
			WorstSeconds: jobSeconds + c.worst + c.move.worst, MoveSeconds: c.move.Seconds, Chosen: k == 0,
		}
		p.Apart = c.placement == Spread && !slices.ContainsFunc(c.nodes, func(i int) bool { return input.held[i] > 0 })
		p.add(c.move.Cost)
		p.Seconds += jobSeconds
		for _, st := range c.priced.stages {
			p.Tasks += st.Tasks
		}
		e.Plans = append(e.Plans, p)
	}
	e.Why = why(e.Plans, s.Uses)
	return e
}

// why sets the winner against the best plan that differs by more than width.
func why(plans []Plan, uses int) string {
	won := plans[0]
	if len(plans) == 1 {
		return "It is the only plan that the request allows."
	}
	rival := plans[max(1, slices.IndexFunc(plans, func(p Plan) bool { return p.Placement != won.Placement }))]
	switch {
	case won.Placement == Rebalance && rival.Placement != Rebalance:
		return fmt.Sprintf("The signal had %d recent jobs. Moving it once takes %s, and then each job takes %s instead of %s with %s.",
			uses, seconds(won.MoveSeconds), seconds(won.Seconds-won.MoveSeconds), seconds(rival.Seconds), rival.name())
	case rival.Placement == Rebalance && won.Placement != Rebalance && uses <= 0:
		return fmt.Sprintf("At worst it takes %s. A rebalance is only for a signal that has had other recent jobs.", seconds(won.WorstSeconds))
	case rival.WorstSeconds > 1.005*won.WorstSeconds:
		return fmt.Sprintf("At worst it takes %s, against %s for %s, which mostly waits for %s.",
			seconds(won.WorstSeconds), seconds(rival.WorstSeconds), rival.name(), rival.limit())
	default:
		return fmt.Sprintf("At worst it takes %s. With %s it would be %s, which is not enough of a gain to move more rows or to take more from other jobs.",
			seconds(won.WorstSeconds), rival.name(), seconds(rival.WorstSeconds))
	}
}

func (p Plan) name() string {
	name := fmt.Sprintf("%s by %s on %s", p.placement(), p.Method, countNodes(p.Nodes))
	if p.SecondCopy == Computed {
		name += " with the second copy computed"
	}
	return name
}

func (p Plan) placement() string {
	if p.Apart {
		return p.Placement + " apart"
	}
	return p.Placement
}

func (c Cost) limit() string {
	switch max(c.CPU, c.Disk, c.Network) {
	case c.Network:
		return "the network"
	case c.Disk:
		return "disks"
	default:
		return "processors"
	}
}

func countNodes(n int) string {
	if n == 1 {
		return "1 node"
	}
	return fmt.Sprintf("%d nodes", n)
}

func seconds(s float64) string {
	if s >= 10 {
		return fmt.Sprintf("%.1f s", s)
	}
	return fmt.Sprintf("%.3f s", s)
}
