package collect

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

//proves:inquiry-closed
func TestAnyNumberOfCollectorsShareReadingsThatBeginAfterTheyAsk(t *testing.T) {
	const round = 2 * time.Second
	for _, nodes := range []int{16, 300} {
		synctest.Test(t, func(t *testing.T) {
			var readings atomic.Int64
			slowly := func(_ context.Context, q inquiry) (map[uint64]finding, error) {
				readings.Add(1)
				findings := map[uint64]finding{}
				for _, id := range slices.Clone(q.Owners) {
					findings[id] = finding{Owner: &version.Owner{ID: id, Restore: time.Now().UnixNano()}} // when it was read
				}
				time.Sleep(round / 4)
				return findings, nil
			}
			var pool inquiryPool
			var collectors sync.WaitGroup
			for node := range nodes {
				collectors.Go(func() {
					time.Sleep(round * time.Duration(node) / time.Duration(nodes))
					asked, owner := time.Now().UnixNano(), uint64(node%3)
					findings, err := pool.join(t.Context(), inquiry{Owners: []uint64{owner}}, round/2, slowly)
					if o := findings[owner].Owner; err != nil || len(findings) != 1 || o == nil || o.Restore < asked {
						t.Errorf("node %d asked at %d, and was told %+v, %v", node, asked, o, err)
					}
				})
			}
			if collectors.Wait(); readings.Load() != 2 {
				t.Errorf("%d nodes took %d readings", nodes, readings.Load())
			}
		})
	}
}
