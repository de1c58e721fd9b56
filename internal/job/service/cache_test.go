package service

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

func TestAnotherUsersJobCachesAPlacedSignalAndLeavesItThere(t *testing.T) {
	c := newCluster(t, 4, smallMemory)
	ctx, s, bob := t.Context(), c.nodes[0], api.Caller{Name: "bob"}
	packed := api.Distribution{OnSegments: []int{1}, Mirrors: api.Paired}
	_, err := s.Store.Redistribute(ctx, alice, api.RedistributeRequest{Signal: "raw", Distribution: packed})
	c.must(err)
	var cached atomic.Int64
	c.on("/replica/get", func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		cached.Add(int64(bytes.Count(body, []byte(`"cached"`))))
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
	request := c.request()
	request.Method, request.Placement, request.DMs = "subbands", plan.Cache, []float64{1}
	before, err := s.Explain(ctx, bob, request)
	c.must(err)
	narrow := request
	narrow.Into, narrow.Width = "narrow", 1 // more nodes might each read only their own caches
	for _, request := range []api.JobRequest{request, narrow} {
		job, err := s.Submit(ctx, bob, request)
		c.must(err)
		c.verify(0, c.wait(0, job.ID))
	}
	if raw, err := s.Store.Peek(ctx, "raw"); err != nil || len(raw.OnSegments) != 1 || cached.Load() == 0 {
		t.Errorf("after %d reads of caches the signal is %+v, %v", cached.Load(), raw, err)
	}
	after, err := s.Explain(ctx, bob, request)
	c.must(err)
	if before.Plans[0].MoveSeconds == 0 || after.Plans[0].MoveSeconds != 0 {
		t.Errorf("filling the caches was priced at %v s, and then at %v s", before.Plans[0].MoveSeconds, after.Plans[0].MoveSeconds)
	}
}
