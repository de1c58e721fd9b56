package repair

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

func TestShardsThatSeekTheirHoldersTogetherShareASearchThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool searches
		var rounds int
		ask := func(_ context.Context, groups []placement.Group) (found []holders) {
			rounds++
			for _, g := range groups {
				found = append(found, holders{Silent: []int{g.K, rounds}})
			}
			time.Sleep(time.Second)
			return found
		}
		var callers sync.WaitGroup
		for k := range 100 {
			callers.Go(func() {
				var g placement.Group
				g.K = k
				if got, err := pool.join(t.Context(), g, ask); err != nil || got.Silent[0] != k || got.Silent[1] != min(k+1, 2) {
					t.Errorf("caller %d got the group and round %v: %v", k, got.Silent, err)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}
