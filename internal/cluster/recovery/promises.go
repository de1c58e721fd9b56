package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// gatherPromises returns the promises of an incarnation that all stood at one moment, and why any other node gave none.
//
// Invariant: between giving its promise and the last being given, no node in the result has restarted or promised again.
// Otherwise a node could forget its promise and keep the old incarnation going, or a steady majority could have founded a later one unseen.
func (l *loop) gatherPromises(ctx context.Context, nodes []int, incarnation uint64) (_ answers, refused error) {
	asking, done := l.forPromises.limit(ctx, l.Timing().Hung())
	refusals := make([]error, len(nodes))
	promises := gather(nodes, func(Status) bool { return false }, func(node int) (Status, error) {
		s, err := l.cfg.Network.Promise(asking, node, incarnation)
		if err != nil {
			refusals[slices.Index(nodes, node)] = fmt.Errorf("node %d could not take part in the recovery: %w", node, err)
		}
		return s, err
	})
	done()
	l.askForDrag(promises, l.guess()) // the second look tells them
	again := l.survey(ctx, slices.Collect(maps.Keys(promises)))
	maps.DeleteFunc(promises, func(node int, s Status) bool { return again[node].ID != s.ID })
	promises.passOverSlow(l.Timing())
	return promises, errors.Join(refusals...)
}

// passOverSlow makes unfit the nodes whose disks are slow, and ten times as slow as another's. A founder makes about a hundred syncs.
func (a answers) passOverSlow(t Timing) {
	for node, s := range a {
		s.Unfit = s.Unfit || s.Saving > time.Duration(t) && a.any(func(other Status) bool { return !other.Unfit && 10*other.Saving < s.Saving })
		a[node] = s
	}
}
