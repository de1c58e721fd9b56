package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAReadOfManyRunsWaitsForRoomAtBothEnds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 3), noise(1<<16)
		p, err := c.stores[0].WritePiece(c.ctx, "job", Blob(1<<16).Box, data, Hints{})
		c.must(err)
		reader := c.stores[slices.IndexFunc(c.stores, func(s *Store) bool { return !OnNode(p.Copies, s.self) })]
		reads := func(stride int64, limit time.Duration) bool {
			ctx, cancel := context.WithTimeout(c.ctx, limit)
			defer cancel()
			box := signal.Box{Streams: 1, To: p.Box.To, Stride: stride, Run: 1}
			got := make([]byte, box.Len())
			_, err := reader.ReadBox(ctx, segment.Interactive, signal.Ref{}, signal.Coding{Bits: 8}, []Piece{p}, box, got)
			return err == nil && got[1] == data[stride]
		}
		for _, rooms := range [][]*priority.Room{{reader.askedRuns}, {c.stores[p.Copies[0].Node].servedRuns, c.stores[p.Copies[1].Node].servedRuns}} {
			for _, room := range rooms {
				c.must(room.Acquire(c.ctx, "another", listedRuns))
			}
			if !reads(1000, time.Minute) || reads(2, 200*time.Millisecond) {
				t.Error("with no room, a read of a few runs waited, or one of many did not")
			}
			for _, room := range rooms {
				room.Release(listedRuns)
			}
			if !reads(2, time.Minute) {
				t.Error("it failed once there was room")
			}
		}
	})
}
