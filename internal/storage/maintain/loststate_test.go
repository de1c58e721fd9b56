package maintain

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestASilentNodeThatIsNewerThanTheRosterIsNotNeeded(t *testing.T) {
	d := &doubts{roster: &replica.Roster{Nodes: []member.Node{{Segments: []int{7}}}}}
	segments, nodes := lostStates{silent: []int{0, 1}}.needed(d)
	if !slices.Equal(segments, []int{7}) || !slices.Equal(nodes, []int{0}) {
		t.Errorf("it needs segments %v of nodes %v", segments, nodes)
	}
}
