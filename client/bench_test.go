package client_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// The cluster is under TMPDIR: set that to compare disks.
func BenchmarkClient(b *testing.B) {
	cluster := clustertest.Start(b, 4, 4)
	ctx, c, n := b.Context(), cluster.Client(), newNoise(64<<20, 1)
	s, source := n.ingest(b, c, "s"), n.source()

	b.Run("call", func(b *testing.B) {
		for b.Loop() {
			_, err := c.Nodes(ctx)
			expect(b, err, nil)
		}
	})
	b.Run("ingest", func(b *testing.B) {
		b.SetBytes(int64(len(n.data)))
		for b.Loop() {
			_, err := c.Ingest(ctx, "new", source, client.IngestOptions{})
			expect(b, err, nil)
			_, err = c.Purge(ctx, "new")
			expect(b, err, nil)
		}
	})
	for _, samples := range []int64{1 << 10, 1 << 22, s.Samples} {
		b.Run(fmt.Sprint("read-", samples), func(b *testing.B) {
			box := s.Range(0, samples)
			dst := make([]byte, s.BoxBytes(box))
			b.SetBytes(int64(len(dst)))
			for b.Loop() {
				expect(b, c.Read(ctx, s, box, dst), nil)
			}
		})
	}
	b.Run("read-past-a-paused-node", func(b *testing.B) {
		cluster.Signal(3, syscall.SIGSTOP)
		defer cluster.Signal(3, syscall.SIGCONT)
		for b.Loop() {
			n.matches(b, cluster.Client(), s, s.Range(0, 1<<22))
		}
	})
}

func BenchmarkStripedRead(b *testing.B) {
	ctx, c := b.Context(), clustertest.Start(b, 4, 4).Client()
	newNoise(128<<20, 1).ingest(b, c, "in")
	request := dedisperse("in", 5, "out")
	request.Method = "transpose"
	_, err := c.Run(ctx, request, nil)
	expect(b, err, nil)
	info, err := c.Info(ctx, "out")
	expect(b, err, nil)
	for _, samples := range []int64{1 << 20, 1 << 24} {
		for _, cut := range []int64{0, info.Stride} {
			b.Run(fmt.Sprintf("samples=%d/stride=%d", samples, cut), func(b *testing.B) {
				s, box := info.Signal, info.Range(0, samples)
				s.Stride = cut
				dst := make([]byte, s.BoxBytes(box))
				b.SetBytes(int64(len(dst)))
				for b.Loop() {
					expect(b, c.Read(ctx, s, box, dst), nil)
				}
			})
		}
	}
}
