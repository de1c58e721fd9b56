package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// A busy machine can only make a write turn to a third disk later, so this needs no allowance for stalls.
func TestAWriteTriesNoThirdDiskBeforeItHasStalled(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, streamed := range []bool{false, true} {
			c, data := newCluster(t, 3), noise(3000)
			var created atomic.Int32
			began := time.Now()
			for _, disk := range c.disks {
				disk.Intercept(func(op string) error {
					if op == "create" {
						if took := time.Since(began); created.Add(1) > Copies && took < 500*time.Millisecond {
							t.Errorf("a third copy was begun after %v", took)
						}
						time.Sleep(100 * time.Millisecond)
					}
					return nil
				})
			}
			var err error
			if streamed {
				_, err = c.stream(data, Hints{})
			} else {
				_, err = c.stores[0].WritePiece(c.ctx, "job", Blob(3000).Box, data, Hints{})
			}
			c.must(err)
		}
	})
}
