package rpc_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// dialler is a caller whose connections each take a while to make.
type dialler struct {
	*rpc.Peers
	dials atomic.Int32
}

func newDialler(t *testing.T, wait func(dial int32) time.Duration, handler http.HandlerFunc) *dialler {
	nodes, d := rpctest.New(t, 2), new(dialler)
	nodes[1].Mux.Handle("/node/work", handler)
	d.Peers = nodes[0].Over(func(ctx context.Context, addr string) (net.Conn, error) {
		time.Sleep(wait(d.dials.Add(1)))
		return memnet.Of(t).Dial(ctx, addr)
	})
	return d
}

// start makes so many calls at once.
func (d *dialler) start(ctx context.Context, method string, calls int) (wait func() error) {
	var group errgroup.Group
	for range calls {
		group.Go(func() error {
			reply, err := d.Do(ctx, 1, method, "/node/work")
			if err != nil {
				return err
			}
			return reply.Close()
		})
	}
	return group.Wait
}

func tenth(int32) time.Duration { return 100 * time.Millisecond }

func TestABurstOfCallsSharesTheFirstConnections(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, tenth, func(http.ResponseWriter, *http.Request) {})
		if err := d.start(t.Context(), "POST", 100)(); err != nil || d.dials.Load() > 6 {
			t.Errorf("%d connections, error %v", d.dials.Load(), err)
		}
	})
}

func TestCallsThatGiveUpLeaveNoHandshakesBehind(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, tenth, func(http.ResponseWriter, *http.Request) {})
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		err := d.start(ctx, "POST", 100)()
		if time.Sleep(time.Minute); err == nil || d.dials.Load() > 2 || d.Suspect(1) {
			t.Errorf("%d connections, suspect %v, error %v", d.dials.Load(), d.Suspect(1), err)
		}
	})
}

// The calls queue for 5 s, in which they must not be taken to have gone astray.
func TestCallsThatNeedEachOtherAllConnectAndHoldUpNoOthers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const calls = 100
		var all sync.WaitGroup
		all.Add(calls)
		d := newDialler(t, tenth, func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				all.Done()
				all.Wait()
			}
		})
		wait := d.start(t.Context(), "GET", calls)
		time.Sleep(time.Millisecond)
		began := time.Now()
		if err := d.Call(t.Context(), 1, "/node/work", 0, nil); err != nil || time.Since(began) > 150*time.Millisecond {
			t.Errorf("a small call took %v: %v", time.Since(began), err)
		}
		began = time.Now()
		if err := d.start(t.Context(), "PUT", 1)(); err != nil || time.Since(began) > 150*time.Millisecond {
			t.Errorf("a write took %v: %v", time.Since(began), err)
		}
		if err := wait(); err != nil || d.dials.Load() > calls+10 {
			t.Errorf("%d connections, error %v", d.dials.Load(), err)
		}
	})
}

func TestStuckHandshakesGiveUpTheirTurns(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, func(dial int32) time.Duration {
			if dial <= 2 {
				return 15 * time.Second
			}
			return 0
		}, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
		began := time.Now()
		if err := d.start(t.Context(), "POST", 20)(); err != nil || time.Since(began) > 4*time.Second {
			t.Errorf("they took %v: %v", time.Since(began), err)
		}
	})
}

func TestAFarClientMakesItsConnectionsAllAtOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		nodes[1].Mux.HandleFunc("/node/work", func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
		d := &dialler{Peers: rpc.NewPeers(-1, nodes[0].Identity, func(int) string { return nodes[1].Addr })}
		defer d.Close()
		d.Over(func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(600 * time.Millisecond)
			return memnet.Of(t).Dial(ctx, addr)
		})
		began := time.Now()
		if err := d.start(t.Context(), "POST", 32)(); err != nil || time.Since(began) > 1700*time.Millisecond {
			t.Errorf("they took %v: %v", time.Since(began), err)
		}
	})
}
