package service

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestANodeThatCutsAJobOtherwiseGetsNoneOfItsTasks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, smallMemory)
		var odd, orders atomic.Int64 // the first counts nodes from 1
		c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.URL.Path == worker.JoinPath {
				odd.CompareAndSwap(0, int64(node+1))
			}
			isOdd := odd.Load() == int64(node+1)
			if isOdd && r.URL.Path == worker.RunPath {
				orders.Add(1)
			}
			if !isOdd || r.URL.Path != worker.JoinPath {
				next.ServeHTTP(w, r)
				return
			}
			var joined worker.Joined
			reply := httptest.NewRecorder()
			next.ServeHTTP(reply, r)
			_ = json.Unmarshal(reply.Body.Bytes(), &joined) // a refusal becomes a reply with no slots
			joined.Cut++
			_ = json.NewEncoder(w).Encode(joined)
		})
		request := c.request()
		request.Width = 3
		c.verify(0, c.wait(0, c.submit(request).ID))
		if odd.Load() == 0 || orders.Load() > 0 {
			t.Errorf("node %d, which had another cut, was given %d tasks", odd.Load()-1, orders.Load())
		}
	})
}
