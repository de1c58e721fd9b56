package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// trickleTo returns an address that passes on to another about 50 kB a second, and brings its replies at once.
func trickleTo(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err, nil)
	ctx := t.Context()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far) //nolint:errcheck // the client's calls would fail
		for err == nil && sleep.For(ctx, 20*time.Millisecond) {
			_, err = io.Copy(far, io.LimitReader(near, 1000))
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestAnIngestPassesOverANodeOnAVerySlowLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	credential, err := config.OpenCredential(cluster.Dir)
	expect(t, err, nil)
	credential.Nodes[2] = trickleTo(t, credential.Nodes[2])
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	n := newNoise(severalBatches, 1)
	info, err := openChanged(t, credential).Ingest(ctx, "scan", n.source(), client.IngestOptions{})
	expect(t, err, nil)
	n.matches(t, cluster.Client(), info.Signal, info.Range(0, info.Samples))

	t.Run("and so does a load", func(t *testing.T) {
		var dumped bytes.Buffer
		_, err := cluster.Client().Dump(t.Context(), "scan", &dumped, nil)
		expect(t, err, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		info, err := openChanged(t, credential).Load(ctx, &dumped, client.LoadOptions{Name: "loaded"}, nil)
		expect(t, err, nil)
		n.matches(t, cluster.Client(), info.Signal, info.Range(0, info.Samples))
	})
}
