package replica

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// stream writes data from node 0 as three rows, in steps of random sizes.
func (c *cluster) stream(data []byte, hints Hints) (Piece, error) {
	w, err := c.stores[0].StreamPiece(c.ctx, "job", signal.Box{Streams: 3, To: int64(len(data) / 3)}, int64(len(data)), hints)
	c.must(err)
	defer w.Abort()
	for random := rand.New(rand.NewPCG(1, uint64(len(data)))); len(data) > 0; {
		room, err := w.Next(min(len(data), random.IntN(400_000)))
		if err != nil {
			return Piece{}, err
		}
		data = data[copy(room, data):]
	}
	return w.Close()
}

func TestStreamsOfAnySizeAreStored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		for _, size := range []int{3, 3 << 17, 3 << 20, 3_000_003} {
			for copies, alone := range map[int]bool{1: true, 2: false} {
				c.stores[0].writes = unhurried()
				var metered atomic.Int64
				p, err := c.stream(noise(size), Hints{Alone: alone, Local: func() func(int64) { return func(n int64) { metered.Add(n) } }})
				c.must(err)
				if c.holds(p, copies, noise(size)); p.Copies[0].Node != 0 || metered.Load() != segment.ImageSize(p.Size) {
					t.Errorf("%d bytes went to %+v, and %d were metered", size, p.Copies, metered.Load())
				}
			}
		}
	})
}

func TestStreamOutlastsDisksThatFailOrStallPartWay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, stall := range []bool{false, true} {
			c, data := newCluster(t, 3), noise(6<<20)
			var writes [2]atomic.Int32 // on this node and on the others, whose third ones go wrong
			for id, disk := range c.disks {
				disk.Intercept(func(op string) error {
					if op != "write" || writes[min(id/perNode, 1)].Add(1) != 3 {
						return nil
					}
					if stall {
						<-c.ctx.Done()
					}
					return syscall.EIO
				})
			}
			p, err := c.stream(data, Hints{})
			c.must(err)
			c.holds(p, Copies, data)
		}
	})
}

func TestStreamIsWrittenBeforeItEndsAndLeavesNothingIfItDoesNot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		written, removed := make(chan bool, 99), make(chan bool, 99)
		for _, disk := range c.disks {
			disk.Intercept(func(op string) error {
				if seen := map[string]chan bool{"write": written, "remove": removed}[op]; seen != nil {
					seen <- true
				}
				return nil
			})
		}
		w, err := c.stores[0].StreamPiece(c.ctx, "job", Blob(4<<20).Box, 4<<20, Hints{})
		c.must(err)
		for _, n := range []int{feedStep + 1<<19, 1} {
			_, err = w.Next(n)
			c.must(err)
		}
		_, _ = <-written, <-written
		time.Sleep(2 * c.stores[0].writes.timeout(4<<20, leastWriteTimeout)) // a slow caller must not make the disks look stalled
		_, tooMuch := w.Next(4 << 20)
		if _, tooLittle := w.Close(); !errors.Is(tooMuch, errs.Invalid) || !errors.Is(tooLittle, errs.Invalid) {
			t.Errorf("too much gave %v, and too little %v", tooMuch, tooLittle)
		}
		_, _ = <-removed, <-removed
		for id := range c.disks {
			if files := c.stores[id/perNode].segments[id].Status().Files; files > 0 || c.stores[0].Shunned(id) {
				t.Errorf("segment %d has %d files, or is shunned", id, files)
			}
		}
	})
}

// The bound is the process's, so this test runs alone.
func TestAThousandOpenStreamsHaveABoundedNumberOfFiles(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(300)
		var open, most atomic.Int64 // files of node 0
		early := make(chan bool, maxAttempts*2*mostEarly)
		for _, disk := range c.disks[:perNode] {
			disk.Intercept(func(op string) error {
				if op == "create" {
					most.Store(max(most.Load(), open.Add(1)))
					early <- true
				}
				return nil
			})
		}
		writers := make([]*Writer, 2*mostEarly)
		for i := range writers {
			w, err := c.stores[0].StreamPiece(c.ctx, "job", Blob(300).Box, 300, Hints{Alone: true})
			c.must(err)
			defer w.Abort()
			writers[i] = w
		}
		for range mostEarly {
			<-early
		}
		var last Piece
		for _, w := range writers[:len(writers)-1] { // the last is given up before it has begun
			room, err := w.Next(len(data))
			c.must(err)
			copy(room, data)
			p, err := w.Close()
			c.must(err)
			open.Add(-1)
			if p.Sum != p.SumOf(data) {
				t.Fatalf("the piece is %+v", p)
			}
			last = p
		}
		if c.holds(last, 1, data); most.Load() > mostEarly {
			t.Errorf("%d files were open at once", most.Load())
		}
	})
}
