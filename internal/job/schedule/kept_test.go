package schedule

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestOnlyTasksOfStretchesWithAllTheirRowsAreListedAsKept(t *testing.T) {
	stages, shares := subbands(2, 8, 2, false).Stages, []float64{1, 1, 0.9, 0, 1, 0, 1, 1}
	kept := ListKept(stages, func(t flow.Task) (has, lacks bool) { return shares[t.Index] > 0, shares[t.Index] < 1 })
	if want := (Kept{{Stage: splitStage, To: 2}, {Stage: splitStage, From: 4, To: 5}, {Stage: splitStage, From: 6, To: 8}}); !slices.Equal(kept, want) {
		t.Errorf("the list is %+v", kept)
	}
	for stage, st := range stages {
		for index := range st.Tasks {
			if task := (flow.Task{Stage: stage, Index: index}); kept.Has(task) != (stage == splitStage && shares[index] == 1) {
				t.Errorf("of %+v, the list says %v", task, kept.Has(task))
			}
		}
	}
}

// Rows that are as large as their series are never worth fetching for a duplicate.
func TestANodeDuplicatesTheSplitsWhoseRowsItHasKept(t *testing.T) {
	const keeper = 3
	s, duplicates := sweeping(t, 1, 100), 0
	s.workers[keeper].Kept = Kept{{Stage: splitStage, To: s.stages[splitStage].Tasks}}
	s.run(func() {
		for _, a := range s.live {
			if !a.Duplicate {
				continue
			}
			if duplicates++; a.Node != keeper || a.lender != nil {
				t.Fatalf("node %d fetches rows to duplicate split %d", a.Node, a.Index)
			}
		}
	})
	if duplicates == 0 {
		t.Error("it duplicated none")
	}
}

// Each of four nodes is dealt a quarter of a signal that lies in runs on forty.
func TestANarrowJobsNodesGetTheStretchesWhereTheyHaveKeptRows(t *testing.T) {
	const holders, nodes, each = 40, 4, 30
	stretches := func(keepers ...int) []int {
		s := simulate(t, chained(subbands(holders, nodes*each, each, false), holders, 1), nodes)
		for place, node := range keepers {
			s.workers[node].Kept = Kept{{Stage: splitStage, From: place * each, To: (place + 1) * each}}
		}
		s.review()
		var owners []int
		for _, task := range s.stages[splitStage].tasks {
			owners = append(owners, int(task.owner))
		}
		return slices.Compact(owners)
	}
	for _, keepers := range [][]int{{2, 0, 3, 1}, {1, 3, 0, 2}} {
		if owners := stretches(keepers...); !slices.Equal(owners, keepers) {
			t.Errorf("the rows are kept on nodes %v, and the stretches are on %v", keepers, owners)
		}
	}
}

func TestInACrowdNoDuplicateIsMadeOnlyToSpareALink(t *testing.T) {
	duplicates := func(crowding float64) int {
		s := sweeping(t, 0.1, 100)
		priced := s.graph.Advice
		s.graph.Crowding, s.graph.Advice = crowding, func(stage int) Advice {
			advice := priced(stage)
			advice.Prices.Send.CPU, advice.Prices.Receive.CPU = 0, 0
			return advice
		}
		s.run(func() {})
		return s.duplicated
	}
	if alone, crowded := duplicates(0), duplicates(20); alone == 0 || crowded > 0 {
		t.Errorf("%d were made alone, and %d in a crowd", alone, crowded)
	}
}
