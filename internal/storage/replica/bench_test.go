package replica

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const benchPiece, benchStep = 16 << 20, 256 << 10

// newDiskCluster keeps its segments in real files under TMPDIR.
func newDiskCluster(b *testing.B) *cluster {
	return newCluster(b, 4, func(c *Config) {
		c.Disk = func(string) segment.Disk { return segment.Dir(b.TempDir()) }
	})
}

// eachCore runs a piece's worth of work on all cores, and reports the whole process's processor time.
func (c *cluster) eachCore(b *testing.B, work func(*Store) error) {
	var turn atomic.Int32
	var before, after syscall.Rusage
	b.SetBytes(benchPiece)
	b.ReportAllocs()
	b.ResetTimer()
	c.must(syscall.Getrusage(0, &before))
	b.RunParallel(func(pb *testing.PB) {
		for s := c.stores[int(turn.Add(1))%len(c.stores)]; pb.Next(); {
			if err := work(s); err != nil {
				b.Error(err)
			}
		}
	})
	c.must(syscall.Getrusage(0, &after))
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/float64(b.N*benchPiece/8), "user-ns/8B")
	b.ReportMetric(float64(after.Stime.Nano()-before.Stime.Nano())/float64(b.N*benchPiece/8), "sys-ns/8B")
}

// BenchmarkStore makes pieces by copying from cache, stores them, and removes them.
func BenchmarkStore(b *testing.B) {
	c, step, box := newDiskCluster(b), noise(benchStep), Blob(benchPiece).Box
	ways := map[bool]func(*Store, Hints) (Piece, error){
		false: func(s *Store, hints Hints) (Piece, error) {
			buffer := memory.Get(benchPiece)
			defer buffer.Release()
			for at := 0; at < benchPiece; at += benchStep {
				copy(buffer.Bytes[at:], step)
			}
			return s.WritePiece(c.ctx, "job", box, buffer.Bytes, hints)
		},
		true: func(s *Store, hints Hints) (Piece, error) {
			w, err := s.StreamPiece(c.ctx, "job", box, benchPiece, hints)
			c.must(err)
			for range benchPiece / benchStep {
				room, _ := w.Next(benchStep) // Close has the error too
				copy(room, step)
			}
			return w.Close()
		},
	}
	for i, name := range []string{"whole/two", "whole/one", "stream/two", "stream/one"} {
		b.Run(name, func(b *testing.B) {
			c.eachCore(b, func(s *Store) error {
				p, err := ways[i >= 2](s, Hints{Alone: i%2 == 1})
				for _, held := range p.Copies {
					c.must(c.stores[held.Node].segments[held.Segment].Remove(c.ctx, held.File))
				}
				return err
			})
		})
	}
}

// BenchmarkRead reads rows 2 MiB at a time.
func BenchmarkRead(b *testing.B) {
	const part = 2 << 20
	c, pieces := newDiskCluster(b), make([][]Piece, 4)
	for node, s := range c.stores {
		for range 8 {
			p, err := s.WritePiece(c.ctx, "job", signal.Box{Streams: 1, To: benchPiece / 2}, noise(benchPiece), Hints{Alone: true})
			c.must(err)
			pieces[node] = append(pieces[node], p)
		}
	}
	for away, name := range []string{"local", "remote"} {
		var turn atomic.Int32
		b.Run(name, func(b *testing.B) {
			c.eachCore(b, func(s *Store) (err error) {
				dst, at := memory.Get(part), int(turn.Add(1))%8
				defer dst.Release()
				for from := int64(0); from < benchPiece/2 && err == nil; from += part / 2 {
					box := signal.Box{Streams: 1, From: from, To: from + part/2}
					_, err = s.ReadBox(c.ctx, segment.Job, signal.Ref{}, signal.ComplexInt8, pieces[(s.self+away)%4][at:at+1], box, dst.Bytes)
				}
				return err
			})
		})
	}
}
