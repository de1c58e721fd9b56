package replica

import (
	"io/fs"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestACopyIsGoneOnlyIfAWorkingDiskLacksIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(1000)
		p, err := c.stores[0].Write(c.ctx, segment.Interactive, NewName(1), Blob(int64(len(data))), data, Target{})
		c.must(err)
		disk := c.disks[p.Copies[0].Segment]
		c.must(c.disks[p.Copies[1].Segment].Remove(p.Copies[1].File.String()))
		expect := func(fault string, want Condition) {
			t.Helper()
			for _, depth := range []Depth{ByName, ByReread} {
				found, err := c.stores[1].Survey(c.ctx, []Piece{p}, depth, EveryNode)
				if c.must(err); found[0][0] != want || LostForGood(found[0]) != (want == Gone) {
					t.Errorf("with %s, at depth %d, the copies are %v, and the first should be %v", fault, depth, found[0], want)
				}
			}
		}
		disk.Intercept(func(string) error { return syscall.ENOMEM })
		expect("the node short of memory", Away)
		disk.Intercept(func(string) error { return fs.ErrNotExist })
		expect("the disk unmounted", Stranded)
		disk.Intercept(nil)
		expect("no fault", Sound)
		c.must(disk.Remove(p.Copies[0].File.String()))
		expect("the file deleted", Gone)
	})
}

func TestARereadEndsOnceItsDiskIsFoundHung(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(1000)
		p, err := c.stores[0].Write(c.ctx, segment.Interactive, NewName(1), Blob(int64(len(data))), data, Target{})
		c.must(err)
		hanging, reading := p.Copies[0], make(chan struct{})
		began := sync.OnceFunc(func() { close(reading) })
		c.disks[hanging.Segment].Intercept(func(op string) error {
			if op == "read" {
				began()
			}
			select {
			case <-reading:
				<-c.ctx.Done()
			default:
			}
			return nil
		})
		go func() {
			<-reading
			c.stores[hanging.Node].Local()[hanging.Segment].Probe()
		}()
		// A survey that has to give up on the node calls the copy Away.
		if found, err := c.stores[1].Survey(c.ctx, []Piece{p}, ByReread, EveryNode); err != nil || found[0][0] != Stranded || found[0][1] != Sound {
			t.Errorf("the copies are %v: %v", found, err)
		}
	})
}
