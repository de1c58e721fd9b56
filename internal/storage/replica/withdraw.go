package replica

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const withdrawPath = "/node/replica/withdraw"

// withdrawTimeout bounds how long a write that has failed waits for its copies to be removed.
const withdrawTimeout = 10 * time.Second

// Withdraw removes the new copies of a write that has failed. Only their writer may call it, and only if no commit
// has listed them, or can. They would otherwise stay while their owner is live,
// and each retry would add more. Those that can't be removed now are collected with the owner's other unlisted files.
func (s *Store) Withdraw(ctx context.Context, copies []Copy) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, c := range copies {
		calls.Go(func() {
			if err := s.peers.Call(ctx, c.Node, withdrawPath, c, nil); err != nil {
				slog.Debug("a copy of a write that failed is left to be collected", "file", c.File, "segment", c.Segment, "error", err)
			}
		})
	}
	calls.Wait()
}

func (s *Store) withdrawHere(ctx context.Context, c Copy) (struct{}, error) {
	seg, err := s.local(c.Segment)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, seg.Remove(ctx, c.File)
}

// mayHaveMade returns the copies of some attempts that were broken off, but for those whose nodes would take seconds not to answer.
func (s *Store) mayHaveMade(attempts []*attempt) (copies []Copy) {
	for _, a := range attempts {
		if (a.done || a.promising()) && s.Serves(a.Copy) {
			copies = append(copies, a.Copy)
		}
	}
	return copies
}
