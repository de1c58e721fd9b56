package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

func patient() timeouts.Table { return timeouts.Table{Tick: time.Minute} }

func TestCallsOfAllSizesAtOnceEachGetTheirOwnReply(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[0].Among(patient)
	nodes[1].Mux.Handle("POST /node/echo", rpc.JSON(func(_ context.Context, text string) (string, error) { return text, nil }))
	var calls errgroup.Group
	for i := range 8 * 22 {
		calls.Go(func() error {
			want, got := strings.Repeat(string(rune('a'+i/22)), 1<<(i%22)), ""
			err := nodes[0].Call(t.Context(), 1, "/node/echo", want, &got)
			if got != want {
				t.Errorf("sent %d bytes, and got %d others", len(want), len(got))
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		t.Error(err)
	}
}

// Callers write to the socket themselves, so a full one must not hold them.
func TestCallsToAPeerThatReadsNothingEndWhenTheyAreCancelled(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[0].Among(patient)
	nodes[1].Stop()
	deaf, err := net.Listen("tcp", nodes[1].Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	go func() {
		if c, err := deaf.Accept(); err == nil {
			defer c.Close()
			_ = tls.Server(c, nodes[1].Identity.Server()).Handshake()
			<-t.Context().Done()
		}
	}()
	for range 200 {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Millisecond)
		if err := nodes[0].Call(ctx, 1, "/node/any", make([]byte, 64<<10), nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		cancel()
	}
}

func TestUnusedConnectionsAreClosed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, atOnce, rpc.JSON(func(context.Context, int) (int, error) { return 0, nil }))
		for _, c := range []struct {
			pause time.Duration
			dials int32
		}{{0, 2}, {time.Minute, 2}, {rpc.IdleTimeout + 3*time.Minute, 4}} {
			time.Sleep(c.pause)
			if err := d.Greet(t.Context(), 1); err != nil || d.dials.Load() != c.dials {
				t.Errorf("after %v: %d dials, %v", c.pause, d.dials.Load(), err)
			}
		}
	})
}
