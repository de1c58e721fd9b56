package table

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func (c *cluster) trashHolds(want ...string) error {
	list, err := c.stores[0].List(c.ctx, api.ListRequest{Trash: true})
	var names []string
	for _, s := range list.Signals {
		names = append(names, s.Name)
	}
	if !slices.Equal(names, want) {
		err = errors.Join(err, fmt.Errorf("the trash holds %v, want %v", names, want))
	}
	return err
}

func TestAnIngestTakesTheOldestTrashAndNoMore(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(1)
	for _, name := range []string{"old", "recent"} {
		c.ingest(name, src, api.Distribution{})
		c.must(second(c.stores[0].Drop(c.ctx, ann, name, 0)))
	}
	short := newSource(2, src.meta.Coding, 2, 1000)
	in, err := c.stores[0].BeginIngest(c.ctx, ann, short.request("new", api.Distribution{}))
	c.must(err)
	for _, disk := range c.disks {
		disk.Intercept(failing(syscall.ENOSPC, "write"))
	}
	for _, s := range c.stores {
		c.refused(errs.Unavailable, short.put(c.ctx, s, in, 0))
	}
	c.must(c.trashHolds("recent"))
	for _, disk := range c.disks {
		disk.Intercept(nil)
	}
	c.run().eventually(func() error { return short.put(c.ctx, c.stores[0], in, 0) })
	c.must(second(c.stores[0].Undrop(c.ctx, ann, "recent", "")))
	c.must(c.reads("recent", src))
}
