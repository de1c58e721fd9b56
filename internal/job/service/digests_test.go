package service

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestOnlyJobsOnTheSameSamplesShareAnEdgeSeries(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		ctx, s := t.Context(), c.nodes[0]
		var decimated atomic.Bool
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			body, _ := io.ReadAll(r.Body)
			var order worker.Order
			if json.Unmarshal(body, &order) == nil && order.Task.Stage == 0 {
				decimated.Store(true)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(w, r)
		})
		// decimates runs a job, checks its result, and reports whether it read the input for the edge.
		decimates := func(dm float64) bool {
			request := c.request()
			request.Input, request.Method, request.DMs, request.Edges = "odd", "subbands", []float64{dm}, "wrap"
			decimated.Store(false)
			job, err := s.Submit(ctx, alice, request)
			c.must(err)
			if job = c.wait(0, job.ID); job.State != api.Done || job.Stages[0].Name != "decimate" || job.TasksDone != job.Tasks || job.TasksRedone > 0 {
				t.Fatalf("%+v", job)
			}
			out, err := s.Store.Open(ctx, "out")
			c.must(err)
			defer out.Close()
			recipe, err := recipe.Resolve(request.Args, c.input.Meta, nil)
			c.must(err)
			report, err := reference.Verify(ctx, recipe, 0, c.input.Read, nil, out.Read)
			c.must(err)
			c.must(report.Err())
			return decimated.Load()
		}
		c.input.Meta.Samples = 1<<18 + 3 // no plain transform has that length
		c.input.Data = c.input.Data[:2*c.input.Meta.Samples]
		c.record("odd")
		if !decimates(1) {
			t.Error("the first job did not decimate")
		}
		// A node that is slow to join is not waited for, so not every job need gain.
		if !slices.ContainsFunc([]float64{1.01, 1.02, 1.03, 1.04, 1.05}, func(dm float64) bool { return !decimates(dm) }) {
			t.Error("every later job decimated")
		}
		_, err := s.Store.Drop(ctx, alice, "odd", 0)
		c.must(err)
		slices.Reverse(c.input.Data)
		if c.record("odd"); !decimates(1) {
			t.Error("a job on other samples of the same name did not decimate")
		}
	})
}

func TestARecordingsFirstJobUsesTheDigestsOfItsIngest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		var decimated atomic.Int32
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			body, _ := io.ReadAll(r.Body)
			var order worker.Order
			if json.Unmarshal(body, &order) == nil && order.Task.Stage == 0 {
				decimated.Add(1)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(w, r)
		})
		c.input.Meta.Samples = 1<<22 + 3
		c.input.Data = make([]byte, 2*c.input.Meta.Samples)
		_, _ = rand.NewChaCha8([32]byte{}).Read(c.input.Data) // it never fails
		c.record("fresh")
		request := c.request()
		request.Input, request.Method, request.Edges, request.DMs = "fresh", "subbands", "wrap", []float64{2000}
		job, err := c.nodes[0].Submit(t.Context(), alice, request)
		c.must(err)
		// The last batch is too short to have a digest.
		if job = c.wait(0, job.ID); job.State != api.Done || job.Stages[0].Tasks < 4 || decimated.Load() > 1 {
			t.Fatalf("%d tasks decimated: %+v", decimated.Load(), job)
		}
		out, err := c.nodes[0].Store.Open(t.Context(), "out")
		c.must(err)
		defer out.Close()
		recipe, err := recipe.Resolve(request.Args, c.input.Meta, nil)
		c.must(err)
		report, err := reference.Verify(t.Context(), recipe, 0, c.input.Read, nil, out.Read)
		c.must(err)
		c.must(report.Err())
	})
}
