package replica

import (
	"maps"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestNodesAreAwayTogetherOnlyByTimeOrByRack(t *testing.T) {
	went := map[int]int64{0: 0, 1: 600, 2: 603, 3: 1000, 4: 2000} // in seconds
	var r Roster
	for id, rack := range []string{"", "", "", "a", "a", "a", ""} {
		_, down := went[id]
		r.Nodes, r.live = append(r.Nodes, member.Node{State: member.Active, Rack: rack}), append(r.live, !down)
	}
	got := r.findAbsences(func(node int) time.Time { return time.Unix(went[node], 0) })
	if want := (map[int]Absence{0: Alone, 1: WithOthers, 2: WithOthers, 3: WithRack, 4: WithRack}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
