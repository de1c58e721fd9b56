package tile

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A holder is slow once its errand has taken leastSlow, and slowFactor times
// as long for each tile as the median of the fetch's finished errands.
const (
	leastSlow  = 400 * time.Millisecond
	slowFactor = 4
)

// HolderError says which node failed to give its tiles.
type HolderError struct {
	Holder int
	Err    error
}

func (e *HolderError) Error() string {
	return fmt.Sprintf("fetching tiles from node %d: %v", e.Holder, e.Err)
}

func (e *HolderError) Unwrap() error { return e.Err }

// Fetch is one task's request for the tiles of a Need.
type Fetch struct {
	Need flow.Need
	// Holders has the node of each task of the Need.
	Holders []int
	// Bytes is roughly the size of all the tiles.
	Bytes int64
	// Slow is told, once, of each holder that is far slower than the rest.
	Slow func(holder int)
}

// Fetch gathers a task's tiles from their holders.
func (c *Courier) Fetch(ctx context.Context, f Fetch) (_ *Tiles, err error) {
	tasks := map[int][]int{}
	for i, holder := range f.Holders {
		tasks[holder] = append(tasks[holder], f.Need.From+i)
	}
	self, all := c.peers.Self(), &Tiles{Data: make([][]byte, len(f.Holders))}
	take := func(holder int, tiles *Tiles) {
		all.release, all.Wire = append(all.release, tiles.Release), all.Wire+tiles.Wire
		for i, task := range tasks[holder] {
			all.Data[task-f.Need.From] = tiles.Data[i]
		}
	}
	r := &request{tile: f.Need.Tile, answers: make(chan answer, len(tasks))}
	awaited := c.send(r, f, tasks)
	defer func() {
		if err != nil {
			c.abandon(r, awaited)
			all.Release()
		}
	}()
	if own := tasks[self]; own != nil {
		tiles, err := c.store.get(query{c.run, f.Need.Stage, []int{f.Need.Tile}, own})
		if err != nil {
			return nil, &HolderError{self, err}
		}
		take(self, tiles)
	}

	ticker := time.NewTicker(leastSlow / 4)
	defer ticker.Stop()
	var paces []time.Duration
	for len(awaited) > 0 {
		select {
		case a := <-r.answers:
			delete(awaited, a.errand)
			if a.err != nil {
				return nil, &HolderError{a.holder, a.err}
			}
			paces = append(paces, a.pace())
			take(a.holder, a.tiles)
		case <-ticker.C:
			for _, holder := range c.laggards(awaited, paces) {
				f.Slow(holder)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return all, nil
}

// send queues an errand to each other holder, in an order of its own, so that
// nodes that start together don't all turn to the same one.
func (c *Courier) send(r *request, f Fetch, tasks map[int][]int) map[*errand]bool {
	holders := slices.Collect(maps.Keys(tasks))
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	errands := map[*errand]bool{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, holder := range holders {
		if holder != c.peers.Self() {
			bytes := f.Bytes * int64(len(tasks[holder])) / int64(len(f.Holders))
			errands[c.enqueue(r, holder, f.Need.Stage, tasks[holder], bytes)] = false
		}
	}
	c.dispatch()
	return errands
}

// laggards returns the holders that are now slow, and marks their errands as named.
func (c *Courier) laggards(named map[*errand]bool, paces []time.Duration) (holders []int) {
	if len(paces) < 3 {
		return nil
	}
	slices.Sort(paces)
	c.mu.Lock()
	defer c.mu.Unlock()
	for e := range named {
		if !named[e] && !e.began.IsZero() && time.Since(e.began) > leastSlow && e.pace() > slowFactor*paces[len(paces)/2] {
			named[e], holders = true, append(holders, e.holder)
		}
	}
	return holders
}
