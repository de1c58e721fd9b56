package rpc_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// lossy drops what is written while lost is set.
type lossy struct {
	io.Writer
	lost *atomic.Bool
}

func (l lossy) Write(p []byte) (int, error) {
	if l.lost.Load() {
		return len(p), nil
	}
	return l.Writer.Write(p)
}

// relay forwards to addr. Its first connection can lose its requests or its replies.
func relay(t *testing.T, addr string) (front string, lose *[2]atomic.Bool) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	lose = new([2]atomic.Bool)
	go func() {
		for lost := lose; ; lost = new([2]atomic.Bool) {
			in, err := l.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", addr)
			if err != nil {
				return
			}
			for way, ends := range [][2]net.Conn{{out, in}, {in, out}} {
				go func() {
					defer ends[0].Close()
					_, _ = io.Copy(lossy{ends[0], &lost[way]}, ends[1])
				}()
			}
		}
	}()
	return l.Addr().String(), lose
}

func TestACallOnADeadConnectionToALivePeerIsSentAgain(t *testing.T) {
	t.Parallel()
	for way, name := range []string{"request lost", "reply lost"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := rpctest.New(t, 2)
			nodes[1].Mux.Handle("POST /node/double", rpc.JSON(func(_ context.Context, n int) (int, error) { return 2 * n, nil }))
			front, lose := relay(t, nodes[1].Addr)
			caller := rpc.NewPeers(0, nodes[0].Identity, func(int) string { return front })
			defer caller.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			for n := 1; n <= 2; n++ {
				var got int
				if err := caller.Call(ctx, 1, "/node/double", n, &got); err != nil || got != 2*n {
					t.Fatalf("call %d gave %d, %v", n, got, err)
				}
				lose[way].Store(true)
			}
		})
	}
}

func TestASlowCallIsNotSentAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		var calls atomic.Int32
		nodes[1].Mux.Handle("POST /node/slow", rpc.JSON(func(context.Context, int) (int32, error) {
			calls.Add(1)
			time.Sleep(3500 * time.Millisecond)
			return calls.Load(), nil
		}))
		var got int
		if err := nodes[0].Call(t.Context(), 1, "/node/slow", 0, &got); err != nil || got != 1 {
			t.Errorf("it arrived %d times; error %v", got, err)
		}
	})
}

func TestCallsAtOnceShareAConnectionAndEndApart(t *testing.T) {
	t.Parallel()
	const calls = 300
	nodes := rpctest.New(t, 2)
	nodes[0].Among(func() timeouts.Table { return timeouts.Table{Tick: time.Minute} }) // or on a busy machine, calls that are slow to arrive are sent again
	from, ended, release := make(chan string, calls), make(chan struct{}), make(chan struct{})
	nodes[1].Mux.HandleFunc("POST /node/wait", func(_ http.ResponseWriter, r *http.Request) {
		from <- r.RemoteAddr
		select {
		case <-release:
		case <-r.Context().Done():
			close(ended)
		}
	})
	first, hangUp := context.WithCancel(t.Context())
	var group errgroup.Group
	go func() { _ = nodes[0].Call(first, 1, "/node/wait", 0, nil) }()
	for range calls - 1 {
		group.Go(func() error { return nodes[0].Call(t.Context(), 1, "/node/wait", 0, nil) })
	}
	connections := map[string]bool{}
	for range calls {
		connections[<-from] = true
	}
	hangUp()
	<-ended
	close(release)
	if err := group.Wait(); err != nil || len(connections) != 1 {
		t.Errorf("%d connections, error %v", len(connections), err)
	}
}
