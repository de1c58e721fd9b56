package repair

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

func TestAWorkerOfTheCalmLineTakesUrgentShardsFirst(t *testing.T) {
	r := &scheduler{urgent: line{1, []upkeep.Shard{{Segment: 1}, {Segment: 2}}}, calm: line{1, []upkeep.Shard{{Segment: 3}}}}
	var order []int
	for sh, ok := r.nextDue(&r.calm); ok; sh, ok = r.nextDue(&r.calm) {
		order = append(order, sh.Segment)
	}
	if !slices.Equal(order, []int{1, 2, 3}) || r.calm.running != 0 {
		t.Errorf("it took %v, and %d workers are left", order, r.calm.running)
	}
	r.calm.queue = []upkeep.Shard{{Segment: 4}}
	if sh, ok := r.nextDue(&r.urgent); ok {
		t.Errorf("a worker of the urgent line took %v, which may take hours", sh)
	}
}

func TestAShardIsComparedInReachOnceForEachChange(t *testing.T) {
	state, runs := &shardState{changes: 1}, 0
	r := &scheduler{states: map[upkeep.Shard]*shardState{{}: state}}
	for i, try := range []struct {
		changes int
		ends    placement.Outcome
		runs    int
	}{{1, placement.Outcome{Unreadable: 1}, 1}, {1, placement.Outcome{}, 2}, {1, placement.Outcome{}, 2}, {2, placement.Outcome{}, 3}} {
		state.changes = try.changes
		out := r.oncePerChange(upkeep.Shard{}, func() placement.Outcome { runs++; return try.ends })
		if runs != try.runs || out != try.ends {
			t.Errorf("try %d ended in %+v, after %d comparisons", i, out, runs)
		}
	}
}

func TestAMoveIsGivenUpOnlyWhenItIsStuckOrHasLongFailed(t *testing.T) {
	stuck, waits := placement.Outcome{Stuck: placement.NoRoom}, placement.Outcome{Wait: placement.HomeOut}
	for tries, want := range map[placement.Tries]bool{
		{Last: stuck, Failures: 2}: false, {Last: stuck, Failures: 3}: true,
		{Last: waits, Waits: mostFailures - 1}: false, {Last: waits, Waits: mostFailures}: true,
	} {
		r := &scheduler{states: map[upkeep.Shard]*shardState{{}: {Tries: tries}}}
		if p := r.prospectOf(upkeep.Shard{}); p.GivenUp != want || want && !strings.HasSuffix(p.Failure, tries.Last.Error()) {
			t.Errorf("after %+v its prospect is %+v", tries, p)
		}
	}
}
