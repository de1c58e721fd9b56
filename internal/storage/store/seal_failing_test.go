package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestNoStripeIsWrittenForARecordingThatLacksAPiece(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 8)
		src := c.ingestSmall("x", 12, api.Distribution{})
		c.remove(c.pieces("x")[11].Copies...)
		var stripes atomic.Int64
		for node := range c.routes {
			c.refuse(node, "/node/replica/seal", func() bool { stripes.Add(1); return false })
		}
		c.run()
		time.Sleep(upkeep.RetryPaces * testPace)
		if n := stripes.Load(); n > 0 {
			t.Fatalf("%d stripes were written in vain", n)
		}
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		c.must(cmp.Or(err, src.put(c.ctx, c.stores[0], in, 11)))
		c.soon(func() error { return c.isSealed("x", narrow, true) })
		c.must(c.reads("x", src))
	})
}

// lineCounter is a log that counts the lines with some text.
type lineCounter struct {
	text  string
	lines atomic.Int64
}

func (l *lineCounter) Write(line []byte) (int, error) {
	l.lines.Add(int64(strings.Count(string(line), l.text)))
	return len(line), nil
}

func TestSealsThatLackNodesFloodNeitherTheLogNorTheCatalog(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const recordings = 16
		log := &lineCounter{text: "can't be sealed yet"}
		defer slog.SetDefault(slog.Default())
		slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
		c := newCluster(t, 8)
		for i := range recordings {
			c.ingest(fmt.Sprint("x", i), tiny(uint64(i)), api.Distribution{})
		}
		for node := range 3 {
			c.maintain(node, 40*testPace)
		}
		revision := func() int64 {
			rev, err := c.stores[0].Catalog.Commit(c.ctx, nil, catalog.Put("now", nil))
			c.must(err)
			return rev
		}
		c.run()
		time.Sleep(upkeep.RetryPaces * testPace)
		before := revision()
		time.Sleep((upkeep.RetryPaces + 5) * testPace)
		if commits, lines := revision()-before, log.lines.Load(); commits >= recordings || lines == 0 || lines > recordings/2 {
			t.Errorf("seals that could not begin made %d commits and %d warnings", commits, lines)
		}
		c.soon(func() error {
			return errors.Join(errIf(len(c.under(c.ctx, version.UnsealedPrefix)) > 0), c.isSealed("x0", narrow, true))
		})
	})
}

func TestASealThatHasFailedIsTriedAgainOnlyAfterAPause(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 8)
		var mended atomic.Bool
		var calls atomic.Int64
		for node := range c.routes {
			c.refuse(node, "/node/replica/seal", func() bool { calls.Add(1); return !mended.Load() })
		}
		c.run().awaitAudits() // a try that fails in another epoch than it began in has no pause
		c.ingestSmall("x", 1, api.Distribution{})
		c.soon(func() error { return errIf(calls.Load() == 0) })
		time.Sleep(upkeep.RetryPaces / 2 * testPace) // one try deals its stripe five times, a tick apart
		mended.Store(true)
		tried := calls.Load()
		time.Sleep(upkeep.RetryPaces / 2 * testPace)
		if calls.Load() != tried {
			t.Error("the seal was tried again at once")
		}
		c.soon(func() error { return c.isSealed("x", narrow, true) })
	})
}
