package member

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

func TestAViewThatFollowsChangesEqualsOneThatIsReadAfresh(t *testing.T) {
	random, keys, s := rand.New(rand.NewPCG(1, 0)), map[string]catalog.Entry{}, &state{}
	for rev, nodes := int64(1), 0; rev < 2000; rev++ {
		changes, sameRecords := catalog.Changes{Rev: rev}, true
		for range 1 + random.IntN(3) {
			id := random.IntN(min(nodes+1, 12))
			e := catalog.Entry{Key: liveKey(id), Rev: rev}
			var value any = fmt.Sprint(rev, ".", random.IntN(3))
			switch kind := random.IntN(5); {
			case id == nodes || kind == 0:
				e.Key, nodes, sameRecords = nodeKey(id), max(nodes, id+1), false
				value = Node{ID: id, Segments: []int{id}, State: []State{Active, Active, Removed}[random.IntN(3)], Generation: random.IntN(2), Rack: fmt.Sprint(random.IntN(3))}
			case kind == 1:
				e.Key, value = healthKey(id), []health.Verdict{{Node: id, Part: health.OfLink, State: health.Slow}}
			}
			e.Value, _ = json.Marshal(value)
			if keys[e.Key] = e; e.Key != nodeKey(id) && random.IntN(2) == 0 {
				delete(keys, e.Key)
				e = catalog.Entry{Key: e.Key}
			}
			changes.Entries = append(changes.Entries, e)
		}
		before := s
		s = s.next(changes, time.Unix(1, 0))
		fresh := new(state).next(catalog.Changes{Rev: rev, Whole: true, Entries: slices.Collect(maps.Values(keys))}, time.Unix(1, 0))
		shown := func(s *state) []any { return []any{s.records, s.boots, s.downSince, s.verdicts, s.health} }
		if !reflect.DeepEqual(shown(s), shown(fresh)) {
			t.Fatalf("at revision %d the view shows %+v, want %+v", rev, s, fresh)
		}
		if sameRecords && &s.nodes[0] != &before.nodes[0] {
			t.Fatalf("revision %d changed no record, but copied them", rev)
		}
	}
}
