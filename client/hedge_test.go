package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// muted is a connection whose replies are lost while mute is set. Its node still does what it is asked.
type muted struct {
	net.Conn
	mute *atomic.Bool
}

func (c muted) Read(p []byte) (n int, err error) {
	for n, err = c.Conn.Read(p); err == nil && c.mute.Load(); {
		n, err = c.Conn.Read(p)
	}
	return n, err
}

func TestCallsLeaveASilentNodeAndTakeEffectOnce(t *testing.T) {
	t.Parallel()
	cluster, n := clustertest.Start(t, 3, 1), newNoise(1<<16, 1)
	info, err := cluster.Client().Ingest(t.Context(), "scan", n.source(), client.IngestOptions{})
	expect(t, err, nil)
	credential, err := config.OpenCredential(cluster.Dir)
	expect(t, err, nil)
	for name, call := range map[string]func(t *testing.T, c *client.Client){
		"a read": func(t *testing.T, c *client.Client) {
			n.matches(t, c, info.Signal, info.Range(0, 1000))
		},
		"an ingest": func(t *testing.T, c *client.Client) {
			got, err := c.Ingest(t.Context(), "again", n.source(), client.IngestOptions{})
			if expect(t, err, nil); got.Version != 1 || got.Checksum != info.Checksum {
				t.Errorf("it made %+v", got)
			}
		},
		"a submission": func(t *testing.T, c *client.Client) {
			r := client.JobRequest{Input: "scan"}
			r.Op, r.DMs = "dedisperse", []float64{0.01}
			_, err := c.Run(t.Context(), r, nil)
			expect(t, err, nil)
			if jobs, err := c.Jobs(t.Context(), client.JobFilter{}); len(jobs) != 1 {
				t.Errorf("it made %d jobs: %v", len(jobs), err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var mute atomic.Bool
			c, err := client.OpenOver(func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if addr == credential.Nodes[1] {
					conn = muted{conn, &mute}
				}
				return conn, err
			}, cluster.Dir)
			expect(t, err, nil)
			defer c.Close()
			for range 2 { // the first call chooses a home of its own
				c.SetHome(1)
				_, err = c.Info(t.Context(), "scan")
				expect(t, err, nil)
			}
			mute.Store(true)
			call(t, c)
			if c.Hedged() == 0 {
				t.Error("no call was hedged")
			}
		})
	}
}
