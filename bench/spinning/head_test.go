//go:build linux

package main

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHeadChargesForSeeksAndSharesSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := newHead(), time.Now()
		defer h.stop()
		h.read(extent{1, 0, 1e6})
		h.read(extent{1, 1e6, 1e6})
		h.read(extent{2, 0, 1e6})
		h.write(extent{3, 0, 2e6})
		synctest.Wait()
		var syncs sync.WaitGroup
		for range 5 {
			syncs.Go(h.sync)
		}
		syncs.Wait()
		want := tally{read: 3e6, written: 2e6, seeks: 3, flushes: 1, moving: 25 * time.Millisecond, seeking: 3 * seekTime, syncing: syncTime}
		if got := h.take(); got != want || time.Since(began) != want.busy() {
			t.Errorf("in %v it did %+v", time.Since(began), got)
		}
	})
}
