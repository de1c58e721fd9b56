package service

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestASmallSearchDoesNotWaitWhileALargeOneIsPlanned(t *testing.T) {
	c := newCluster(t, 3, 64<<20)
	s, request := c.nodes[0], c.request()
	done, err := s.awaitPlanning(t.Context(), recipe.Args{Op: recipe.Dedisperse, DMs: make([]float64, 1024)}, signal.Meta{NChan: 4096})
	c.must(err)
	defer done()
	request.Method, request.DMs = "", nil
	for dm := range 20 {
		request.DMs = append(request.DMs, float64(dm+1)/10)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = s.Explain(ctx, alice, request)
	c.must(err)
}
