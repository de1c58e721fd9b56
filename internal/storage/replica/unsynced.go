package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const syncPath = "/node/replica/sync"

// syncTimeout is how long a commit waits for a disk's sync, before it copies the rows elsewhere.
const syncTimeout = 10 * time.Second

// unsynced is the copies on one segment that have the same receipt.
type unsynced struct {
	Site
	Receipt segment.Receipt `json:"receipt"`
}

// Unsynced reports whether some copy of the piece may not be durable. Nothing may list it then.
func (p Piece) Unsynced() bool {
	return slices.ContainsFunc(p.Copies, func(c Copy) bool { return c.Receipt != 0 })
}

// syncCopies has each disk sync the copies that have receipts, on the nodes that ask picks. It returns the pieces without the
// receipts of the copies that are then durable, and a function that gives the best condition that any of their copies can be in.
func (s *Store) syncCopies(ctx context.Context, pieces []Piece, ask func(node int) bool) (synced []Piece, outcome func(Copy) Condition) {
	outcomes, questions := map[unsynced]Condition{}, map[int][]unsynced{}
	for _, p := range pieces {
		for _, c := range p.Copies {
			u := unsynced{c.Site, c.Receipt}
			if _, listed := outcomes[u]; listed || c.Receipt == 0 {
				continue
			}
			if outcomes[u] = Away; ask(c.Node) {
				questions[c.Node] = append(questions[c.Node], u)
			}
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for node, asked := range questions {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, syncTimeout*3/2)
			defer cancel()
			var seen []Condition
			if err := s.peers.Call(ctx, node, syncPath, asked, &seen); err != nil || len(seen) != len(asked) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for i, u := range asked {
				outcomes[u] = seen[i]
			}
		})
	}
	calls.Wait()

	outcome = func(c Copy) Condition { return outcomes[unsynced{c.Site, c.Receipt}] }
	synced = slices.Clone(pieces)
	for i := range synced {
		if p := &synced[i]; p.Unsynced() {
			p.Copies = slices.Clone(p.Copies)
			for j, c := range p.Copies {
				//guard:commit-synced outcome(c) == Sound => true
				if outcome(c) == Sound {
					p.Copies[j].Receipt = 0
				}
			}
		}
	}
	return synced, outcome
}

// syncHere syncs some of this node's disks at once, and returns the condition of the copies that each receipt stands for.
func (s *Store) syncHere(ctx context.Context, asked []unsynced) ([]Condition, error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	seen := make([]Condition, len(asked))
	var syncs sync.WaitGroup
	for i, u := range asked {
		syncs.Go(func() {
			if seg := s.segments[u.Segment]; seg == nil {
				seen[i] = Gone
			} else if err := unlessEnded(ctx, func() error { return seg.Sync(u.Receipt) }); err != nil && ctx.Err() != nil {
				seen[i] = Away
			} else {
				seen[i] = conditionAfter(seg, err)
			}
		})
	}
	syncs.Wait()
	return seen, nil
}
