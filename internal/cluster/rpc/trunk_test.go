package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync/atomic"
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
	nodes[1].Mux.Handle("POST /node/echo", rpc.JSON(func(_ context.Context, text string) (string, error) { return text + text + text + text, nil }))
	var calls errgroup.Group
	for i := range 8 * 18 {
		calls.Go(func() error {
			want, got := strings.Repeat(string(rune('a'+i/18)), 1<<(i%18)), ""
			err := nodes[0].Call(t.Context(), 1, "/node/echo", want, &got)
			if got != strings.Repeat(want, 4) {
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
	for range 600 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		if err := nodes[0].Call(ctx, 1, "/node/any", make([]byte, 20<<10), nil); !errors.Is(err, context.DeadlineExceeded) {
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

// A message on a trunk is unknown to its reader until all of it has come.
func TestALongMessageOnASlowLinkIsNotTakenToHaveGoneAstray(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, long := rpctest.New(t, 2), strings.Repeat("a", 1<<20)
		var calls atomic.Int32
		nodes[1].Mux.Handle("POST /node/swap", rpc.JSON(func(_ context.Context, text string) (string, error) {
			calls.Add(1)
			return long[len(text):], nil
		}))
		nodes[0].Over(slowLink(t))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for i, text := range []string{long, ""} {
			var got string
			if err := nodes[0].Call(ctx, 1, "/node/swap", text, &got); err != nil || got+text != long || int(calls.Load()) != i+1 {
				t.Errorf("a request of %d bytes got %d, after %d calls in all: %v", len(text), len(got), calls.Load(), err)
			}
		}
	})
}

// slowLink dials connections that trickle.
func slowLink(t *testing.T) rpc.Dial {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		c, err := memnet.Of(t).Dial(ctx, addr)
		if err == nil {
			go trickle(c, far)
			go trickle(far, c)
		}
		return near, err
	}
}

// trickle carries 100 KB a second.
func trickle(to, from net.Conn) {
	defer to.Close()
	defer from.Close()
	for buffer := make([]byte, 4000); ; {
		n, err := from.Read(buffer)
		if err == nil {
			time.Sleep(time.Duration(n) * 10 * time.Microsecond)
			_, err = to.Write(buffer[:n])
		}
		if err != nil {
			return
		}
	}
}
