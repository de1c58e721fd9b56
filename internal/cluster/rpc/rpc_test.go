package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func TestBodiesOfAnySizeArriveWholeAndAreCounted(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[1].Mux.HandleFunc("POST /node/echo", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = w.Write(body)
	})
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, 1, 16 << 10, 16<<10 + 1, 256 << 10, 1<<20 - 1, len(data)} {
		var meter atomic.Int64
		reply, err := nodes[0].Do(rpc.Metered(t.Context(), &meter), 1, "POST", "/node/echo", data[:size/3], data[size/3:size])
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(reply)
		reply.Close()
		if err != nil || !bytes.Equal(got, data[:size]) || meter.Load() != int64(2*size) {
			t.Errorf("%d bytes: got %d, metered %d, error %v", size, len(got), meter.Load(), err)
		}
	}
}

type lines chan string

func (l lines) Write(p []byte) (int, error) { l <- string(p); return len(p), nil }

func TestAHandlersPanicIsLogged(t *testing.T) {
	logged, usual := make(lines, 100), slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError})))
	defer func() { slog.SetDefault(usual); log.SetOutput(os.Stderr) }()
	nodes := rpctest.New(t, 2)
	nodes[1].Mux.HandleFunc("POST /node/bug", func(http.ResponseWriter, *http.Request) { panic("a bug") })
	if err := nodes[0].Call(t.Context(), 1, "/node/bug", 0, nil); err == nil {
		t.Error("the call succeeded")
	}
	select { // the server resets the stream before it logs
	case line := <-logged:
		if !strings.Contains(line, "a bug") {
			t.Errorf("logged %q", line)
		}
	case <-time.After(10 * time.Second):
		t.Error("the panic was not logged")
	}
}

func TestABusyPeerIsWaitedFor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		nodes[1].Mux.Handle("POST /node/slow", rpc.JSON(func(_ context.Context, name string) (int, error) {
			time.Sleep(3 * time.Second)
			return 0, errs.NotFound.Errorf("no %s", name)
		}))
		err := nodes[0].Call(t.Context(), 1, "/node/slow", "pulsar", nil)
		if !errors.Is(err, errs.NotFound) || err.Error() != "no pulsar" || nodes[0].Suspect(1) {
			t.Errorf("got %v; suspect %v", err, nodes[0].Suspect(1))
		}
	})
}

func TestASilentPeerIsSuspectUntilItAnswers(t *testing.T) {
	t.Parallel()
	nodes := rpctest.New(t, 2)
	nodes[1].Stop()
	mute, err := net.Listen("tcp", nodes[1].Addr) // connects, as a paused process does
	if err != nil {
		t.Fatal(err)
	}
	err = nodes[0].Call(t.Context(), 1, "/node/any", 0, nil)
	if !errors.Is(err, errs.Unavailable) || !errors.Is(err, rpc.ErrUnreachable) || !nodes[0].Suspect(1) {
		t.Fatalf("got %v; suspect %v", err, nodes[0].Suspect(1))
	}
	mute.Close()
	nodes[1].Start()
	for nodes[0].Suspect(1) {
		time.Sleep(10 * time.Millisecond)
	}
}

// slowToClose holds up a server that is stopping, before it closes its connections.
type slowToClose struct{ net.Listener }

func (l slowToClose) Close() error {
	time.Sleep(100 * time.Millisecond)
	return l.Listener.Close()
}

// A caller takes errs.Cancelled as final, and would not turn to another node.
func TestACallThatAStoppingNodeBreaksOffIsUnavailable(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[1].Stop()
	l, err := net.Listen("tcp", nodes[1].Addr)
	if err != nil {
		t.Fatal(err)
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	served := make(chan error)
	go func() {
		served <- rpc.Serve(running, slowToClose{l}, nodes[1].Identity, rpc.JSON(func(ctx context.Context, _ int) (int, error) {
			stop()
			<-ctx.Done()
			return 0, ctx.Err()
		}))
	}()
	if err := nodes[0].Call(t.Context(), 1, "/node/long", 0, nil); !errors.Is(err, rpc.ErrUnreachable) {
		t.Errorf("got %v, of kind %s", err, errs.From(err).Kind)
	}
	if err := <-served; err != nil {
		t.Error(err)
	}
}

func TestANodeCannotAnswerForAnother(t *testing.T) {
	nodes := rpctest.New(t, 3)
	misled := rpc.NewPeers(0, nodes[0].Identity, func(int) string { return nodes[2].Addr })
	defer misled.Close()
	if err := misled.Call(t.Context(), 1, "/node/ping", 0, nil); !errors.Is(err, rpc.ErrUnreachable) {
		t.Errorf("node 2 passed for node 1: %v", err)
	}
}
