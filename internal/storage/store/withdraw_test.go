package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// holdsJust returns an error unless the disks still hold some files, and nothing of any later write.
// A write that stalled may have finished a third copy since, under the same name.
func (c *cluster) holdsJust(saved map[replica.Copy]bool) error {
	held, names := c.onDisk(), map[segment.Name]bool{}
	for file := range saved {
		if !held[file] {
			return fmt.Errorf("%+v has gone", file)
		}
		names[file.File] = true
	}
	for file := range held {
		if !names[file.File] {
			return fmt.Errorf("%+v is left", file)
		}
	}
	return nil
}

func TestRetriesOfARefusedBatchTakeNoRoom(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 2), newSource(1, signal.ComplexInt8, 4, 1<<17)
	request := src.request("x", api.Distribution{Key: api.ByStream})
	in, err := c.stores[0].BeginIngest(c.ctx, ann, request)
	c.must(err)
	c.must(src.put(c.ctx, c.stores[0], in, 0))
	saved := c.onDisk()

	var created atomic.Int32 // node 1 has room for one more of a batch's four pieces
	for _, disk := range c.disks[perNode:] {
		disk.Intercept(func(op string) error {
			if op == "create" && created.Add(1) > 1 {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	for range 3 {
		c.refused(errs.Overloaded, src.put(c.ctx, c.stores[0], in, 1))
		c.must(c.holdsJust(saved))
	}

	for _, disk := range c.disks[perNode:] {
		disk.Intercept(failing(nil))
	}
	c.run().eventually(func() error { return src.put(c.ctx, c.stores[0], in, 1) })
	c.send(src, request)
	c.must(c.reads("x", src))
}

// refuseClose closes an ingest with three holes, while node 1 has room for only so many files. It fails if the refused close leaves any.
func refuseClose(t *testing.T, room int32) (left error) {
	c, src := newCluster(t, 2), newSource(1, signal.ComplexInt8, 1, 1<<20)
	request := src.request("x", api.Distribution{})
	in, err := c.stores[0].BeginIngest(c.ctx, ann, request)
	c.must(err)
	c.must(src.put(c.ctx, c.stores[0], in, 0))
	c.must(src.put(c.ctx, c.stores[0], in, 4))
	saved := c.onDisk()

	var created atomic.Int32
	for _, disk := range c.disks[perNode:] {
		disk.Intercept(func(op string) error {
			if op == "create" && created.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	c.refused(errs.Overloaded, second(c.stores[0].CloseIngest(c.ctx, ann, api.CloseIngest{Ref: in.Ref, Saved: true})))
	left = c.holdsJust(saved)

	for _, disk := range c.disks[perNode:] {
		disk.Intercept(failing(nil))
	}
	c.run().eventually(func() error { return src.put(c.ctx, c.stores[0], in, 1) })
	c.send(src, request)
	c.must(c.reads("x", src))
	return left
}

func TestARefusedCloseLeavesNoneOfItsZeros(t *testing.T) {
	t.Parallel()
	if err := refuseClose(t, 1); err != nil {
		t.Error(err)
	}
}

func TestACloseThatIsRefusedAtItsManifestLeavesNoneOfItsZeros(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "An ingest can hold more room than its batches need", refuseClose(t, 3))
}
