package service

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAWideJobsShortTasksShareCalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const nodes = 10
		// Few cores would get a task each, and busy ones long tasks. Both rightly go alone.
		machines := make([]load.Config, nodes)
		for i := range machines {
			machines[i] = load.Config{Cores: 16, Machine: load.Idle{ID: uint64(i + 1), Cores: 16, Free: 1 << 40}}
		}
		c := newClusterOn(t, machines, smallMemory)
		request := c.request()
		request.Method, request.Width, request.DMs = method.Subbands, nodes, []float64{0.1}
		request.Output, request.Channels = signal.Filterbank, 4
		var shared atomic.Int64
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			var order worker.Order
			body, _ := io.ReadAll(r.Body)
			if json.Unmarshal(body, &order) == nil {
				shared.Add(int64(len(order.With)))
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(w, r)
		})
		job := c.wait(0, c.submit(request).ID)
		if c.verify(0, job); shared.Load() == 0 {
			t.Errorf("each of %d tasks had a call of its own", job.Tasks)
		}
	})
}
