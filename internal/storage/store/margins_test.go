package store

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestTheMarginsAreNeverShownWithSharedFilesCountedTwice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		src := c.ingestSmall("x", 8, api.Distribution{})
		backup := c.backup()
		c.appendTo("x", src, 1)
		size := c.peek("x").Bytes
		// watch asks four times a tick, until the whole figure has been shown for 50 ticks.
		watch := func(after string) {
			for shown, asked := 0, 0; shown < 200; asked++ {
				health, err := c.stores[0].Health(c.ctx)
				c.must(errors.Join(err, errIf(asked > 4000)))
				var sum int64
				for _, bytes := range health.BytesByMargin {
					sum += bytes
				}
				if sum > size+size/16 || health.MarginsUnknown && sum > 0 {
					t.Fatalf("after %s, the margins count %d bytes of a recording of %d", after, sum, size)
				} else if shown++; sum < size {
					shown = 0
				}
				time.Sleep(testPace / 4)
			}
		}
		c.run(c.restoreWithLoss(backup)...)
		watch("a restore")
		c.halt(1)
		c.boot(1)
		c.run(1)
		watch("a restart")
		c.purge("x")
		watch("a purge")
	})
}
