package service

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestASmallSearchDoesNotWaitWhileALargeOneIsPlanned(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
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
	})
}

func TestFoldsOfMillionsOfTurnsArePlannedOneAtATime(t *testing.T) {
	s := &Service{planning: semaphore.NewWeighted(planningTurns), planningSmall: semaphore.NewWeighted(planningTurns)}
	hours := signal.Meta{NChan: 1, Rate: 1e6, Samples: 8e9}
	for _, args := range []recipe.Args{{Period: 1e-3, Turns: 1}, {Polyco: "any", Turns: 1}, {Period: 1e-3, Turns: 1000}} {
		done, err := s.awaitPlanning(t.Context(), args, hours)
		if err != nil {
			t.Fatal(err)
		}
		if alone := !s.planning.TryAcquire(1); alone != (args.Turns == 1) {
			t.Errorf("with --turns %d and a period of %g, it is planned alone: %v", args.Turns, args.Period, alone)
		}
		done()
	}
}

func TestTheRequestToRemakeAFoldOfMillionsOfTurnsWaitsItsTurn(t *testing.T) {
	s := &Service{planning: semaphore.NewWeighted(planningTurns)}
	made := &api.Provenance{Release: "0.3.0", Input: signal.Ref{Name: "raw", Version: 1}, Response: signal.Ref{Name: "h", Version: 1}}
	made.Request.Args = recipe.Args{Period: 1e-3, Turns: 1}
	alone, described := false, 0
	_, err := s.RemakeRequest(t.Context(), &api.Signal{Made: made}, func(signal.Ref) (api.Signal, error) {
		described++
		if alone = !s.planning.TryAcquire(1); !alone {
			s.planning.Release(1)
		}
		return api.Signal{Meta: signal.Meta{NChan: 1, Rate: 1e6, Samples: 8e9}}, nil
	})
	if err != nil || !alone || !s.planning.TryAcquire(planningTurns) {
		t.Errorf("it ended with %v, and was worked out alone: %v; or it kept its turn", err, alone)
	}
	if described != 2 {
		t.Errorf("its two sources were described %d times", described)
	}
}
