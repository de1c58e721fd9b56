package rpc_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// TLS would wait 5 s to say goodbye to a peer that has stopped reading.
func TestAStuckUploadEndsWhenItIsCancelled(t *testing.T) {
	t.Parallel()
	nodes := rpctest.New(t, 2)
	entered, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	nodes[1].Mux.HandleFunc("PUT /node/stuck", func(http.ResponseWriter, *http.Request) {
		close(entered)
		<-release
	})
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		_, err := nodes[0].Do(ctx, 1, http.MethodPut, "/node/stuck", make([]byte, 64<<20))
		ended <- err
	}()
	<-entered
	time.Sleep(200 * time.Millisecond) // for the socket to fill
	cancel()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("it succeeded")
		}
	case <-time.After(4 * time.Second):
		t.Errorf("it ended only later: %v", <-ended)
	}
}

// A reader that has asked for much is woken only for much, or after a moment.
func TestThePartOfAReplyThatHasComeIsReadWithoutTheRest(t *testing.T) {
	t.Parallel()
	const part, parts = 1000, 3
	nodes, next := rpctest.New(t, 2), make(chan bool)
	defer close(next)
	nodes[1].Mux.HandleFunc("GET /node/trickle", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "9000000")
		for w.(http.Flusher).Flush(); <-next; w.(http.Flusher).Flush() {
			time.Sleep(5 * time.Millisecond) // so that the reader is likely to be asleep
			_, _ = w.Write(make([]byte, part))
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reply, err := nodes[0].Do(ctx, 1, http.MethodGet, "/node/trickle")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Close()
	room := make([]byte, 1<<20)
	for range parts {
		next <- true
		if _, err := io.ReadAtLeast(reply, room, part); err != nil {
			t.Fatal(err)
		}
	}
}
