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

// trickle returns an address that relays to another, at about 50 kB a second for either the requests or the replies.
func trickle(t *testing.T, address string, replies bool) string {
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
		from, to := near, far
		if replies {
			from, to = far, near
		}
		go io.Copy(from, to) //nolint:errcheck // the client's calls would fail
		for err == nil && sleep.For(ctx, 20*time.Millisecond) {
			_, err = io.Copy(to, io.LimitReader(from, 1000))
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
	credential.Nodes[2] = trickle(t, credential.Nodes[2], false)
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

func TestReadsPassOverANodeOnAVerySlowLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	n := newNoise(1<<23, 1)
	info, err := cluster.Client().Ingest(t.Context(), "scan", n.source(), client.IngestOptions{})
	expect(t, err, nil)
	credential, err := config.OpenCredential(cluster.Dir)
	expect(t, err, nil)
	credential.Nodes[2] = trickle(t, credential.Nodes[2], true)
	for name, fetch := range map[string]func(context.Context, *client.Client) ([]byte, error){
		"a read": func(ctx context.Context, c *client.Client) ([]byte, error) {
			box := info.Range(0, info.Samples)
			samples := make([]byte, info.BoxBytes(box))
			return samples, c.Read(ctx, info.Signal, box, samples)
		},
		"a dump": func(ctx context.Context, c *client.Client) ([]byte, error) {
			var dumped bytes.Buffer
			_, err := c.Dump(ctx, "scan", &dumped, nil)
			return dumped.Bytes(), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want, err := fetch(t.Context(), cluster.Client())
			expect(t, err, nil)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // one part takes that node over 40 s
			defer cancel()
			if got, err := fetch(ctx, openChanged(t, credential)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("it gave other bytes than over sound links, or the error %v", err)
			}
		})
	}
}
