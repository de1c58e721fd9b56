package service

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// The workers join after a move, when the manifest that the driver planned on has gone.
func TestAJobKeepsItsPlanWhenItsInputIsSplitByStream(t *testing.T) {
	for _, method := range []string{"blocks", "subbands", "transpose"} {
		t.Run(method, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) { splitInMidJob(t, method) })
		})
	}
}

func splitInMidJob(t *testing.T, method string) {
	c := newCluster(t, 3, smallMemory)
	ctx, store := t.Context(), c.nodes[0].Store
	c.input.Meta.NPol, c.input.Meta.Samples = 2, c.input.Meta.Samples/2
	in, err := store.BeginIngest(ctx, alice, api.IngestRequest{Name: "pair", Meta: c.input.Meta, Source: "test"})
	c.must(err)
	for i, box := range c.input.Boxes(in.BatchSamples) {
		data := make([]byte, 4*box.Len())
		c.must(c.input.Read(ctx, box, data))
		c.must(store.PutBatch(ctx, alice, api.Batch{Ref: in.Ref, Index: int64(i), Samples: box.Len()}, bytes.NewReader(data)))
	}
	_, err = store.CloseIngest(ctx, alice, api.CloseIngest{Ref: in.Ref, Samples: c.input.Meta.Samples})
	c.must(err)

	split := memnet.OnceFunc(func() {
		if _, err := store.Redistribute(ctx, alice, api.RedistributeRequest{Signal: "pair", Distribution: api.Distribution{Key: api.ByStream}}); err != nil {
			t.Error(err)
		}
	})
	c.on(worker.JoinPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
		var join worker.Join
		if json.NewDecoder(r.Body).Decode(&join) != nil {
			return // the driver has hung up
		}
		split()
		if join.Run.Number > 1 {
			t.Errorf("the job has started again, as run %d", join.Run.Number)
		}
		join.Inputs[0] = read.Handle{Ref: join.Inputs[0].Ref}
		body, _ := json.Marshal(join)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		next.ServeHTTP(w, r)
	})
	request := c.request()
	request.Input, request.Method = "pair", method
	c.verify(0, c.wait(0, c.submit(request).ID))
}
