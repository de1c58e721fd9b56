package replica

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestADiskThatHasNotToldItsRoomCountsAsHavingAmple(t *testing.T) {
	r := &Roster{Nodes: []member.Node{{State: member.Active}}, Sites: []Site{{Segment: 0}, {Segment: 1}}, free: map[int]int64{0: 400}}
	r.ample = r.ampleRoom()
	if free, known := r.Unpromised(); !known || free[r.Sites[0]] != 400 || free[r.Sites[1]] != 300 {
		t.Errorf("the room is %v, and known: %t", free, known)
	}
}
