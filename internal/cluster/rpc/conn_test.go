package rpc_test

import (
	"context"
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
