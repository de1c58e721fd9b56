package tile

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/exchange"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
)

const (
	// lanes bounds one fetch's requests in flight, and with the node's few
	// running tasks, its connections and the burst that reaches its link.
	lanes = 16
	// A holder is slow once its request has taken leastSlow, and slowFactor times
	// as long for each tile as the median of the fetch's finished requests.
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
	Run  string
	Need flow.Need
	// Holders has the node of each task of the Need.
	Holders []int
	// Slow is told, once, of each holder that is far slower than the rest.
	Slow func(holder int)
}

type answer struct {
	holder int
	tiles  *Tiles
	err    error
}

// Fetch makes one request to each holder, in an order of its own, so that
// fetches that start together don't all turn to the same node.
func (s *Store) Fetch(ctx context.Context, peers *exchange.Peers, f Fetch) (*Tiles, error) {
	tasks := map[int][]int{}
	for i, holder := range f.Holders {
		tasks[holder] = append(tasks[holder], f.Need.From+i)
	}
	waiting := slices.Collect(maps.Keys(tasks))
	rand.Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	ask := func(holder int) {
		a, q := answer{holder: holder}, query{f.Run, f.Need.Stage, f.Need.Tile, tasks[holder]}
		if holder == peers.Self() {
			a.tiles, a.err = s.get(q)
		} else {
			a.tiles, a.err = s.request(ctx, peers, holder, q)
		}
		answers <- a
	}
	ticker := time.NewTicker(leastSlow / 4)
	defer ticker.Stop()

	all := &Tiles{Data: make([][]byte, len(f.Holders))}
	asked, named := map[int]time.Time{}, map[int]bool{}
	var paces []time.Duration
	var failure error
	for len(asked) > 0 || len(waiting) > 0 {
		for ; len(asked) < lanes && len(waiting) > 0; waiting = waiting[1:] {
			asked[waiting[0]] = time.Now()
			go ask(waiting[0])
		}
		select {
		case a := <-answers:
			took := time.Since(asked[a.holder])
			delete(asked, a.holder)
			if a.err == nil {
				paces = append(paces, took/time.Duration(len(tasks[a.holder])))
				all.release = append(all.release, a.tiles.Release)
				for i, task := range tasks[a.holder] {
					all.Data[task-f.Need.From] = a.tiles.Data[i]
				}
			} else if failure == nil {
				failure, waiting = &HolderError{a.holder, a.err}, nil
				cancel()
			}
		case <-ticker.C:
			slices.Sort(paces)
			for holder, at := range asked {
				if len(paces) >= 3 && !named[holder] &&
					time.Since(at) > max(leastSlow, slowFactor*paces[len(paces)/2]*time.Duration(len(tasks[holder]))) {
					named[holder] = true
					f.Slow(holder)
				}
			}
		}
	}
	if failure != nil {
		all.Release()
		return nil, failure
	}
	return all, nil
}
