package rpc_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

// Both ends are in one process, so on one core these give the processor time of both.

func BenchmarkCall(b *testing.B) {
	nodes := rpctest.New(b, 2)
	nodes[1].Mux.Handle("POST /node/echo", rpc.JSON(func(_ context.Context, n int) (int, error) { return n, nil }))
	b.ReportAllocs()
	for b.Loop() {
		if err := nodes[0].Call(b.Context(), 1, "/node/echo", 1, new(int)); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkFetch(b *testing.B) {
	for _, size := range []int{1 << 10, 128 << 10, 4 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { benchmarkFetch(b, size, size) })
	}
	// A long reply that is left unread costs its connection.
	b.Run("handshake", func(b *testing.B) { benchmarkFetch(b, 260<<10, 0) })
}

func benchmarkFetch(b *testing.B, size, read int) {
	nodes, block, into := rpctest.New(b, 2), make([]byte, size), make([]byte, read)
	nodes[1].Mux.HandleFunc("POST /node/block", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_, _ = w.Write(block)
	})
	b.ReportAllocs()
	for b.Loop() {
		reply, err := nodes[0].Do(b.Context(), 1, "POST", "/node/block", block[:100])
		if err != nil {
			b.Fatal(err)
		}
		if _, err := io.ReadFull(reply, into); err != nil {
			b.Fatal(err)
		}
		reply.Close()
	}
}
