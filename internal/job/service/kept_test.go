package service

import (
	"bytes"
	"encoding/json"
	"io"
	"math/bits"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestANodeListsTheRowsThatItKeptAndAJobOutlivesTheirLoss(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, _, _ := packedCluster(t, 1<<20)
		ctx, files := t.Context(), c.nodes[0].Store.Files
		var listed atomic.Uint64 // a bit for each node that has listed any tasks
		var losing atomic.Bool
		c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.URL.Path == worker.RunPath && losing.Swap(false) { // by when the nodes have joined
				files.EmptyCaches(ctx)
			}
			if r.URL.Path != worker.JoinPath {
				next.ServeHTTP(w, r)
				return
			}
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
			if len(joined.Kept) > 0 {
				listed.Or(1 << node)
			}
			w.WriteHeader(reply.Code)
			_, _ = w.Write(reply.Body.Bytes()) // the driver may have hung up
		})
		run := func(into string) api.Job {
			request := c.request()
			request.Input, request.Into, request.Method, request.DMs = "packed", into, "subbands", []float64{1}
			request.Placement, request.Width = plan.Spread, len(c.nodes)
			job, err := c.nodes[0].Submit(ctx, alice, request)
			c.must(err)
			return c.wait(0, job.ID)
		}
		c.must(run("cold").Err())
		stored := bits.OnesCount64(listed.Swap(0))

		input, err := c.nodes[0].Store.Peek(ctx, "packed")
		c.must(err)
		problem, err := worker.ListAll(ctx, input)
		c.must(err)
		for node := range c.nodes {
			files.FillCaches(ctx, problem.HomesOn([]int{node}), problem.Listed[0].Pieces, true)
		}
		losing.Store(true)
		c.verify(0, run("out"))
		if kept := bits.OnesCount64(listed.Load()); losing.Load() || stored > replica.Copies || kept <= replica.Copies {
			t.Errorf("%d nodes listed tasks at first, and %d with full caches", stored, kept)
		}
	})
}
