package rpc_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// acquainted returns three nodes that have called each other, and whose work takes a second.
func acquainted(t *testing.T) []*rpctest.Node {
	nodes := rpctest.New(t, 3)
	for _, n := range nodes {
		n.Mux.Handle("POST /node/work", rpc.JSON(func(ctx context.Context, _ int) (bool, error) { return sleep.For(ctx, time.Second), nil }))
		for other := range nodes {
			if err := n.Greet(t.Context(), other); err != nil {
				t.Fatal(err)
			}
		}
	}
	return nodes
}

func TestAHurriedCallLeavesOnlyANodeThatAloneIsSilent(t *testing.T) {
	for name, deaf := range map[string]int{"the callee": 1, "the caller": 0, "the witness": 2} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				nodes, began := acquainted(t), time.Now()
				time.AfterFunc(time.Second, nodes[deaf].Deafen())
				err := nodes[0].Call(rpc.Hurried(t.Context(), true), 1, "/node/work", 0, nil)
				if left := errors.Is(err, rpc.ErrUnreachable); left != (deaf == 1) || left != nodes[0].Late(1) || left && time.Since(began) > 250*time.Millisecond {
					t.Errorf("got %v after %v; late %v", err, time.Since(began), nodes[0].Late(1))
				}
				if nodes[0].Suspect(1) {
					t.Error("it became a suspect before its time")
				}
				if time.Sleep(time.Second); nodes[0].Late(1) {
					t.Error("it is still late")
				}
			})
		})
	}
}

func TestTheHandlerOfAHurriedCallHurriesToo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, began := acquainted(t), time.Now()
		nodes[1].Mux.Handle("POST /node/relay", rpc.JSON(func(ctx context.Context, to int) (any, error) {
			return nil, nodes[1].Call(ctx, to, "/node/work", 0, nil)
		}))
		nodes[2].Deafen()
		if err := nodes[0].Call(rpc.Hurried(t.Context(), true), 1, "/node/relay", 2, nil); err == nil || time.Since(began) > 250*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestCallsThatAreAllLateCostFewHedgesAndFewConnections(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const callers, each = 10, 100
		d := newDialler(t, func(int32) time.Duration { return 0 }, func(_ http.ResponseWriter, r *http.Request) { sleep.For(r.Context(), time.Second) })
		var all sync.WaitGroup
		for range callers {
			all.Go(func() {
				for range each {
					ctx, cancel := d.UntilLate(t.Context(), 1, rpc.Patience{Usual: 100 * time.Millisecond})
					_ = d.start(ctx, "GET", 1)() // the budget counts those that are given up
					cancel()
				}
			})
		}
		all.Wait()
		const most = hedge.Burst + callers*each/hedge.CallsPerHedge
		if spent := d.Hedges(); spent.Slow < hedge.Burst || spent.Slow > most || spent.Silent > 0 || d.dials.Load() > most+callers+1 {
			t.Errorf("%+v, with %d connections", spent, d.dials.Load())
		}
	})
}

func TestADeafNodeThatFinishesAReplyIsSoonFoundLateAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := acquainted(t)
		time.AfterFunc(100*time.Millisecond, func() {
			nodes[1].Deafen()
			_ = nodes[0].Call(rpc.Hurried(t.Context(), true), 1, "/node/work", 0, nil) // it leaves a ping unanswered
		})
		if err := nodes[0].Call(t.Context(), 1, "/node/work", 0, nil); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := nodes[0].Call(rpc.Hurried(t.Context(), true), 1, "/node/work", 0, nil); err == nil || time.Since(began) > 300*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestASilentWitnessIsPassedOver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 4)
		for _, n := range nodes[1:] {
			n.Mux.HandleFunc("/node/any", func(http.ResponseWriter, *http.Request) {})
		}
		reply, err := nodes[0].Do(t.Context(), 3, "GET", "/node/any") // so only the silent ones have their lines open
		if err = errors.Join(err, nodes[0].Greet(t.Context(), 1), nodes[0].Greet(t.Context(), 2)); err != nil {
			t.Fatal(err)
		}
		reply.Close()
		nodes[1].Deafen()
		nodes[2].Deafen()
		began := time.Now()
		if err := nodes[0].Call(rpc.Hurried(t.Context(), true), 1, "/node/any", 0, nil); err == nil || time.Since(began) > 500*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
