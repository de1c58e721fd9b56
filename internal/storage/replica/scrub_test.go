package replica

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestTheScrubberRestsLongerWhenItsReadsAreSlow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const files, delay = 3, 20 * time.Millisecond
		c := newCluster(t, 2, func(config *Config) { config.Pace = time.Millisecond })
		var home int
		for range perNode * files {
			p, err := c.stores[0].WritePiece(c.ctx, "job", Blob(300).Box, noise(300), Hints{})
			c.must(err)
			if id := p.Copies[0].Segment; c.stores[0].segments[id].Status().Files >= files {
				home = id
			}
		}
		c.disks[home].Intercept(func(op string) error {
			if op == "read" {
				time.Sleep(delay)
			}
			return nil
		})
		began := time.Now()
		c.stores[0].scrubRound(c.ctx, c.stores[0].segments[home], func(segment.Entry) Piece { return Piece{} }, func(uint64) {})
		if took := time.Since(began); took < (files-1)*restsPerRead*delay {
			t.Errorf("a round took only %v", took)
		}
	})
}
