package plan

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

// The ways in which a result gets its second copy.
const (
	Sent     = api.Sent
	Computed = api.Computed // by a twin of each storing task, on another node
)

// way is a method, whether it computes the second copy, and whether it relays its input.
type way struct {
	method       *method.Method
	twice, relay bool
}

// SecondCopy returns Sent or Computed.
func SecondCopy(shape flow.Shape) string {
	if shape.Twice {
		return Computed
	}
	return Sent
}

// copyings lists the values of Shape.Twice that are worth pricing.
func (s *Planner) copyings(stages []flow.Stage) []bool {
	if s.request.SecondCopy == Sent || s.request.SecondCopy == Computed {
		return []bool{s.request.SecondCopy == Computed}
	}
	// On one machine there is no wire to spare. Twins would also hide that, since
	// the price of a socket is not learnt from jobs that use none.
	last := stages[len(stages)-1]
	if s.request.Placement == Naive || s.oneMachine || !s.request.Racks.Part(s.ids(s.order)) || !last.Along && last.StoreBytes <= last.ReadBytes+last.FetchBytes || !s.roundAlike() {
		return []bool{false}
	}
	return []bool{false, true}
}

// kernels returns as much of the name of a node's kernels as decides the job's bits.
func (s *Planner) kernels(node int) string {
	name := s.request.Nodes[node].Kernels
	if s.request.AnyWidth {
		return fft.Family(name)
	}
	return name
}

// roundAlike reports whether nine nodes in ten have the same kernels. Different ones
// make different bytes, so a job with twins leaves the rest out.
func (s *Planner) roundAlike() bool {
	counts, most := map[string]int{}, 0
	for i := range s.request.Nodes {
		counts[s.kernels(i)]++
		most = max(most, counts[s.kernels(i)])
	}
	return 10*most >= 9*len(s.request.Nodes)
}

// alike returns the commonest kernels of some nodes, and the ids of those not known to have others.
func (s *Planner) alike(ids []int) (kernels string, _ []int) {
	of := func(id int) string { return s.kernels(s.index[id]) }
	counts := map[string]int{}
	for _, id := range ids {
		if k := of(id); k != "" {
			if counts[k]++; counts[k] > counts[kernels] {
				kernels = k
			}
		}
	}
	return kernels, slices.DeleteFunc(ids, func(id int) bool { return of(id) != "" && of(id) != kernels })
}

// keepTwinsApart gives no node more than half of a stage, if it has company.
func keepTwinsApart(share []float64, nodes []int) {
	for _, i := range nodes {
		if rest := 1 - share[i]; rest < 0.5 && rest > nothing {
			for _, j := range nodes {
				share[j] *= 0.5 / rest
			}
			share[i] = 0.5
			return
		}
	}
}
