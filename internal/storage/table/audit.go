package table

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// auditor is the janitor's part that finds versions short of copies, and has
// the other nodes mend them. What it remembers only saves work: a successor
// that starts afresh comes to the same end.
type auditor struct {
	*Store
	// audited holds the trouble that each node was in at its last audit.
	audited map[int]string
	// tried holds when each hurt version last could not be mended.
	tried sync.Map
	turn  atomic.Int64
}

// trouble describes why a node's copies may not count, or is empty.
func (s *Store) trouble(r *roster, node int) string {
	switch n := r.nodes[node]; {
	case s.lost(r, node):
		return fmt.Sprint("lost since ", s.members.DownSince(node)) // it may return, and go again
	case n.State == member.Draining:
		return fmt.Sprint("draining since ", s.members.Rev(node)) // it may be called off, and begun again
	case len(n.Failed) > 0:
		return fmt.Sprint("failed segments ", n.Failed)
	}
	return ""
}

func (a *auditor) step(ctx context.Context) error {
	if len(a.workers(a.roster())) < copies {
		return nil // there is nowhere to put a copy
	}
	return errors.Join(a.audit(ctx), a.eachKey(ctx, hurtPrefix, "", a.retry))
}

// audit mends every version with a copy on a node that asked, or is in new trouble.
func (a *auditor) audit(ctx context.Context) error {
	asked, _, err := a.catalog.List(ctx, auditPrefix, catalog.ListOptions{})
	if err != nil {
		return err
	}
	roster := a.roster()
	troubles, due := map[int]string{}, map[int]bool{}
	for node := range roster.nodes {
		if troubles[node] = a.trouble(roster, node); troubles[node] != "" && troubles[node] != a.audited[node] {
			due[node] = true
		}
	}
	asked = slices.DeleteFunc(asked, func(e catalog.Entry) bool {
		node := numberIn(e.Key)
		return !a.reachable(roster, node) && !a.lost(roster, node)
	})
	for _, e := range asked {
		due[numberIn(e.Key)] = true
	}
	if len(due) > 0 {
		if err := a.auditNodes(ctx, slices.Sorted(maps.Keys(due))); err != nil {
			return err
		}
	}
	a.audited = troubles
	for _, e := range asked {
		if err := a.commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key)); err != nil && !errors.Is(err, errRaced) {
			return err
		}
	}
	return nil
}

func (a *auditor) auditNodes(ctx context.Context, nodes []int) error {
	if err := a.newEpoch(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(len(a.roster().nodes), 32))
	// The appends to one name go in order, so that each can borrow from the last.
	var chain []signal.Ref
	mendChain := func() {
		refs := chain
		chain = nil
		group.Go(func() error {
			for _, ref := range refs {
				if a.delegate(ctx, ref, nodes) == nil {
					continue
				}
				if err := a.commit(ctx, nil, catalog.Put(refKey(hurtPrefix, ref), nil)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for v, err := range a.versions(ctx) {
		if err != nil {
			return errors.Join(group.Wait(), err)
		}
		if !slices.ContainsFunc(nodes, v.mayUse) {
			continue
		}
		if len(chain) > 0 && (v.Name != chain[0].Name || v.Ingest == nil) {
			mendChain()
		}
		chain = append(chain, v.Ref())
	}
	mendChain()
	return group.Wait()
}

// newEpoch makes every commit now in flight look again at its copies, so that
// what a walk of the versions misses has been checked by its own writer.
func (s *Store) newEpoch(ctx context.Context) error {
	return s.commit(ctx, nil, catalog.Put(epochKey, nil))
}

// delegate has the next node in turn mend a version.
func (a *auditor) delegate(ctx context.Context, ref signal.Ref, suspects []int) error {
	workers := append(a.workers(a.roster()), a.self)
	return a.peers.Call(ctx, workers[int(a.turn.Add(1))%len(workers)], mendPath, mendRequest{ref, suspects, a.roster().unfit()}, nil)
}

// retry mends a hurt version, unless that has just been tried.
func (a *auditor) retry(ctx context.Context, e catalog.Entry) error {
	last, failedBefore := a.tried.Load(e.Key)
	if failedBefore && time.Since(last.(time.Time)) < retryPaces*a.pace {
		return nil
	}
	if err := a.delegate(ctx, refIn(e.Key), nil); err != nil {
		if a.tried.Store(e.Key, time.Now()); !failedBefore {
			slog.Warn("a version lacks copies and can't be mended yet", "signal", refIn(e.Key), "error", err)
		}
		return nil
	}
	a.tried.Delete(e.Key)
	return a.commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key))
}
