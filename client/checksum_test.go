package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// flipping flips a bit of a byte, if it has been given one, as a batch begins to be sent.
type flipping struct {
	net.Conn
	target *atomic.Pointer[byte]
}

func (f flipping) Write(p []byte) (int, error) {
	if len(p) > 8000 {
		if b := f.target.Swap(nil); b != nil {
			*b ^= 1
		}
	}
	return f.Conn.Write(p)
}

func TestABitThatFlipsInTheClientIsNotStored(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	var target atomic.Pointer[byte]
	c, err := client.OpenOver(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return flipping{conn, &target}, err
	}, cluster.Dir)
	expect(t, err, nil)
	defer c.Close()
	n := newNoise(1<<16, 1) // one batch, which is longer than any buffer
	for _, name := range []string{"file", "pipe"} {
		source, reads := n.source(), 0
		source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
			samples, gaps, err := n.source().Read(dst, from, to)
			if reads++; reads == 1 {
				target.Store(&dst[len(n.data)-1])
			}
			return samples, gaps, err
		}
		if name == "pipe" {
			source.Meta.Samples = 0
			expect(t, second(c.Ingest(t.Context(), name, source, client.IngestOptions{})), client.ErrCorrupt)
			continue
		}
		info, err := c.Ingest(t.Context(), name, source, client.IngestOptions{})
		if expect(t, err, nil); reads != 2 {
			t.Errorf("the batch was read %d times", reads)
		}
		n.matches(t, c, info.Signal, info.Range(0, info.Samples))
	}
}
