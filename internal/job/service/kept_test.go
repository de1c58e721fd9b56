package service

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestANodeListsTheRowsThatItKeptAndAJobOutlivesTheirLoss(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, _ := packedCluster(t, 1<<20)
		var listed atomic.Int64
		var losing atomic.Bool
		c.on(worker.JoinPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			var join worker.Join
			var joined worker.Joined
			if json.NewDecoder(r.Body).Decode(&join) != nil {
				return
			}
			join.Keeps = true // the planner keeps nothing on one machine
			body, _ := json.Marshal(join)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			reply := httptest.NewRecorder()
			next.ServeHTTP(reply, r)
			_ = json.Unmarshal(reply.Body.Bytes(), &joined) // an error lists nothing
			for _, tasks := range joined.Kept {
				listed.Add(int64(tasks.To - tasks.From))
			}
			if losing.Load() {
				c.nodes[0].Store.Files.EmptyCaches(r.Context())
			}
			w.WriteHeader(reply.Code)
			_, _ = w.Write(reply.Body.Bytes()) // the driver may have hung up
		})
		run := func(into string) int64 {
			request := c.request()
			request.Input, request.Into, request.Method, request.DMs = "packed", into, "subbands", []float64{1}
			request.Placement, request.Width = plan.Spread, len(c.nodes)
			job, err := c.nodes[0].Submit(t.Context(), alice, request)
			c.must(err)
			if job = c.wait(0, job.ID); into == "out" || job.State != api.Done {
				c.verify(0, job)
			}
			return listed.Swap(0)
		}
		stored := run("first")
		losing.Store(true)
		if kept, after := run("out"), run("third"); kept <= stored || after != stored {
			t.Errorf("the nodes listed %d tasks at first, %d after a job, and %d once their caches were emptied", stored, kept, after)
		}
	})
}
