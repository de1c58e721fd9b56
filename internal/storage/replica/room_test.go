package replica

import (
	"math"
	"reflect"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

func TestALargeClusterHearsOnlyOfASampleAndOfDisksThatAreShort(t *testing.T) {
	const short = 10
	for _, nodes := range []int{300, 3000} {
		r := &Roster{Nodes: member.Layout(make([]member.Addrs, nodes), 1), free: map[int]int64{}}
		for node := range nodes {
			r.Sites = append(r.Sites, Site{node, node})
		}
		// settle has every segment report until none has news, and returns how many notices that took.
		settle := func(usual, ofShort int64) (notices int) {
			for before := -1; notices > before; r.ample = r.ampleRoom() {
				before = notices
				for segment := range nodes {
					free := usual
					if segment < short {
						free = ofShort
					}
					for _, op := range r.tellFree(segment, free) {
						notices, r.free[segment] = notices+1, free
						if reflect.DeepEqual(op, catalog.Delete(freePrefix+strconv.Itoa(segment))) {
							delete(r.free, segment)
						}
					}
				}
			}
			return notices
		}
		for usual := int64(1e12); usual > 1e10; usual -= usual / 20 {
			want := 0.5
			if usual < 1e11 { // they have been given room
				want = 4.0 / 3
			}
			if notices := settle(usual, int64(want*float64(usual)*3/4)); max(notices, len(r.free)) > sampleSize+2*short {
				t.Fatalf("on %d nodes with %d bytes free, there were %d notices, and %d are kept", nodes, usual, notices, len(r.free))
			}
			for segment := range nodes {
				if got := r.Share(segment); segment < short && math.Abs(got-min(want, 1)) > 0.1 || segment >= short && got != 1 {
					t.Fatalf("on %d nodes with %d bytes free, segment %d takes a share of %g", nodes, usual, segment, got)
				}
			}
		}
	}
}
