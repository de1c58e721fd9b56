package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestALostPieceKeepsNoOtherFromBeingSplit(t *testing.T) {
	t.Parallel()
	c := newTooLarge(t, 0.7, ingestX)
	c.remove(c.pieces("x")[0].Copies[0])
	c.retire(1)
	c.run(0, 2, 3, 4, 5)
	others := func() error {
		for _, p := range c.pieces("x")[1:] {
			if replica.OnNode(p.Copies, 1) {
				return fmt.Errorf("box %+v has copies %v, and node 1 has gone", p.Box, p.Copies)
			}
		}
		return nil
	}
	short := others()
	for end := time.Now().Add(150 * testPace); short != nil && time.Now().Before(end); time.Sleep(testPace) {
		short = others()
	}
	knownbug.Expect(t, "a group that fits on no disk can keep one copy", short)
}

// A round of the splitter begins by asking which versions are exposed, and it asks for room before each version that it moves.
func TestOneRoundSplitsSeveralVersionsOfAName(t *testing.T) {
	t.Parallel()
	var sources []*source
	c := newTooLarge(t, 0.5, func(c *cluster, _ *source) {
		for i := range 16 {
			sources = append(sources, newSource(uint64(i), signal.Int8, 1, smallBatch))
			job := fmt.Sprint("job", i)
			c.commit(version.Register(job))
			c.must(second(c.publish(job, c.result(job, "x", sources[i], 0))))
		}
	})
	var unpins []func()
	for i := range sources { // so that the group keeps its size, and no round ends to see if the rest now fits
		unpin, err := c.stores[0].Pin(c.ctx, signal.Ref{Name: "x", Version: int64(i + 1)})
		c.must(err)
		unpins = append(unpins, unpin)
	}
	var inRound, several atomic.Bool
	c.refuse(2, "/node/maintain/exposed", func() bool {
		inRound.Store(false)
		return false
	})
	c.refuse(2, "/node/maintain/room", func() bool {
		if inRound.Swap(true) {
			several.Store(true)
		}
		return false
	})
	c.drain(1)
	c.run().eventually(func() error {
		if !several.Load() {
			return errors.New("each version waits for a round of its own")
		}
		return nil
	})
	for _, unpin := range unpins {
		unpin()
	}
	c.eventually(func() error { return second(c.safe(1)) })
	for i, src := range sources {
		c.must(c.reads(fmt.Sprint("x@", i+1), src))
	}
}
