package client

import (
	"slices"
	"testing"
)

func TestBatchesOfSeveralRunsAreSentInTurn(t *testing.T) {
	for _, run := range []int{1, 3, 27, 100} {
		var route []int
		for node := range 10 {
			route = append(route, slices.Repeat([]int{node}, run)...)
		}
		batches := int64(25*run + 1)
		order := slices.Collect(inTurn(route, batches))
		for i, index := range slices.Sorted(slices.Values(order)) {
			if index != int64(i) || len(order) != int(batches) {
				t.Fatalf("runs of %d: sent %v", run, order)
			}
		}
		for i := 0; i < parallelRuns && run <= parallelBatches; i++ {
			if route[order[i]] != i {
				t.Errorf("runs of %d: began with %v", run, order[:parallelRuns])
			}
		}
	}
}
