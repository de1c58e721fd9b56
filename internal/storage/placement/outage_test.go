package placement

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestOnlyAnOutageHoldsARebuildBack(t *testing.T) {
	withRack, withOthers := Fitness{Away: true, Unfit: true, Absence: replica.WithRack}, Fitness{Away: true, Unfit: true, Absence: replica.WithOthers}
	kinds := []Fitness{{}, withRack, {}, withOthers, {Away: true}, {Away: true, Unfit: true}, {Unfit: true}, {Unsound: true}, {Unfit: true, Failed: true, Absence: replica.WithRack}}
	waited := 0
	rapid.Check(t, func(t *rapid.T) {
		h, fitness := drawHoused(t), rapid.SliceOfN(rapid.SampledFrom(kinds), drawnNodes, drawnNodes).Draw(t, "nodes")
		view := View(func(site replica.Site) Fitness { return fitness[site.Node] })
		p, nodes := h.Place, map[int]bool{}
		for _, site := range p.Homes.And(p.Further).All() {
			if !view.Out(site) && !view.Unfit(site) {
				nodes[site.Node] = true
			}
		}
		if h.MayAwaitRack(view) {
			if waited++; len(nodes) <= h.Group.Needs() || p.Homes.Any(view.GivenUp) {
				t.Fatalf("it waits with the nodes %v", nodes)
			}
		}
		if p.InOutage(view) && p.Homes.Any(func(site replica.Site) bool {
			return view.Unfit(site) && view(site) != withRack && view(site) != withOthers
		}) {
			t.Fatal("a drain, a failed disk or a lone loss counts as an outage")
		}
		allBack := func(replica.Site) Fitness { return Fitness{} }
		moving := Housed{Place: p}.Rehoused(p.Homes.With(0, replica.Site{Segment: 100}), view)
		if moving.Needless(allBack) != (p.Next == nil && p.InOutage(view)) || moving.Needless(view) || moving.MovedTo(moving.Goal()).Provisional {
			t.Fatalf("the move %+v is called off wrongly, or not at all", moving)
		}
	})
	if waited == 0 {
		t.Error("no group that waits was drawn")
	}
}
