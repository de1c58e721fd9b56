package replica

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// One after another, the 32 pieces of a request would take 3.2 s.
func TestAColdHomeFetchesSeveralPiecesOfARequestAtOnce(t *testing.T) {
	for name, home := range map[string]int{"another node": 2, "the reader": 3} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newChannelled(t, 1)
				c.stores[home].cache.dirs = []string{t.TempDir()}
				c.delay(0, 100*time.Millisecond)
				c.delay(1, 100*time.Millisecond)
				c.expect(Through(c.ctx, onRing(home)), 400*time.Millisecond, channels)
			})
		})
	}
}

func TestSlowDisksAreAskedForSeveralSliversAtOnce(t *testing.T) {
	for name, failing := range map[string]int32{"sound": 0, "with one error": 20} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newChannelled(t, 2)
				var calls atomic.Int32
				for _, disk := range []int{0, 1, perNode, perNode + 1} {
					c.disks[disk].Intercept(func(string) error {
						if time.Sleep(50 * time.Millisecond); calls.Add(1) == failing {
							return errors.New("a bad disk")
						}
						return nil
					})
				}
				c.expect(c.ctx, 2*time.Second, 0)
			})
		})
	}
}
