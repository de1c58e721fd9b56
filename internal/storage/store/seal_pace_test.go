package store

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestASealWritesFewStripesAtOnceWhileJobsRun(t *testing.T) {
	for _, jobs := range []bool{false, true} {
		t.Run(fmt.Sprint("jobs=", jobs), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, src := newCluster(t, 8), newSource(1, signal.Int8, 1, 32*1024)
				r := src.request("x", api.Distribution{})
				r.MostBatchSamples = 1024
				c.send(src, r)
				var mu sync.Mutex
				var inHand, most int
				count := func(change int) {
					mu.Lock()
					defer mu.Unlock()
					inHand += change
					most = max(most, inHand)
				}
				for node := range c.routes {
					sound, mux := c.routes[node].Load(), http.NewServeMux()
					mux.Handle("/", sound)
					mux.HandleFunc("/node/replica/seal", func(w http.ResponseWriter, r *http.Request) {
						ctx := priority.Apart(r.Context())
						if jobs {
							priority.WithDue(ctx, time.Now())
						}
						count(1)
						defer count(-1)
						time.Sleep(testPace)
						sound.ServeHTTP(w, r.WithContext(ctx))
					})
					c.routes[node].Store(mux)
				}
				c.must(c.sealing("x", true)(c.ctx))
				if count(0); jobs && most != 1 || !jobs && most < 4 {
					t.Errorf("%d stripes were in hand at once", most)
				}
				c.must(c.reads("x", src))
			})
		})
	}
}
