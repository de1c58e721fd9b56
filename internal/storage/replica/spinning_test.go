package replica

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAJobWaitsForABusySpinningDiskAndAUserDoesNot(t *testing.T) {
	for class, turns := range map[segment.Class]bool{segment.Job: false, segment.Interactive: true} {
		memnet.Test(t, func(t *testing.T) {
			c := newCluster(t, 3)
			p, reader := c.written(noise(1<<10)), c.stores[2]
			for _, disk := range c.disks[2*perNode:] {
				disk.Intercept(func(op string) error {
					if op == "write" {
						time.Sleep(30 * time.Millisecond)
					}
					return nil
				})
			}
			for _, seg := range reader.Local() {
				for range 16 {
					seg.Exercise(c.ctx)
				}
			}
			c.must(reader.WatchDisks(c.ctx, nil))
			var asked atomic.Int32
			for node := range 2 {
				c.onGet(node, func(*http.Request) {
					if asked.Add(1) == 1 {
						time.Sleep(time.Second)
					}
				})
			}
			if c.must(reader.FetchRows(c.ctx, class, p, p, make([]byte, p.Size))); asked.Load() > 1 != turns {
				t.Errorf("a read of class %d asked %d times", class, asked.Load())
			}
		})
	}
}

func TestARebuildReadsOnlyKMembers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const size = 8 * codeWindow
		c := newCluster(t, 7)
		o, data := c.sealing(3, size, size, size)
		made, failures := c.stores[0].SealAll(c.ctx, []Sealing{o})
		c.must(failures[0])
		var asked sync.Map
		for node := range 6 {
			c.onGet(node, func(*http.Request) { asked.Store(node, nil) })
		}
		got, members := make([]byte, size), 0
		c.must(c.stores[6].decode(c.ctx, segment.Background, made[0].Pieces[0].Stripe, 0, got, func([]byte) error { return nil }))
		for range asked.Range {
			members++
		}
		if members != 3 || !bytes.Equal(got, data[0]) {
			t.Errorf("it read %d members, or is wrong", members)
		}
	})
}

func TestASealLinksAllItsPiecesWithOneSyncOfEachDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, orders := newCluster(t, 3), make([]Sealing, 5)
		for i := range orders {
			orders[i], _ = c.sealing(2, 1000)
		}
		var syncs atomic.Int32
		c.disks[0].Intercept(func(op string) error {
			if op == "syncdir" {
				syncs.Add(1)
			}
			return nil
		})
		made, failures := c.stores[0].SealAll(c.ctx, orders)
		for i := range made {
			c.must(failures[i])
			if _, err := c.disks[0].Crashed().Size(made[i].Pieces[0].Copies[0].File.String()); err != nil || syncs.Load() != 1 {
				t.Errorf("after %d syncs and a power cut: %v", syncs.Load(), err)
			}
		}
	})
}
