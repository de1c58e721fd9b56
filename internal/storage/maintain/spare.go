package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// ErrCatchingUp is wrapped by a refusal that will pass by itself, once some nodes that have just started are up to date.
var ErrCatchingUp = errors.New("which are still catching up after a start: try again shortly")

// BringThemBack is the remedy when a node can't stop because others are away.
const BringThemBack = "Start those nodes, or end their maintenance with `chirpdb cluster maintain N --cancel`"

// Spare returns nil if every row that is within reach would stay so without a node, and without some others that are under maintenance.
func (k *Keeper) Spare(ctx context.Context, node int, maintained []int) error {
	roster := k.files.Roster()
	away := slices.Clone(maintained)
	for other, n := range roster.Nodes {
		if other != node && n.State != member.Removed && !k.files.Reachable(roster, other) && !slices.Contains(away, other) {
			away = append(away, other)
		}
	}
	slices.Sort(away)
	if !k.files.Reachable(roster, node) {
		return k.spareWhileDown(ctx, node, away)
	}
	if done, err := k.versions.Upgraded(ctx); err != nil {
		return err
	} else if !done && len(away) > 0 {
		return errs.Conflict.Errorf("node %d may not be safe to stop: nodes %v are away, and versions of an earlier release have yet to be converted. %s", node, away, BringThemBack)
	}
	for _, other := range away {
		if ref, err := k.shared(ctx, node, exposure{Nodes: []int{other}}); err != nil || ref != nil {
			return unsafeToStop(err, node, ref, "node %d, which is down or under maintenance. %s", other, BringThemBack)
		}
	}
	if failed := slices.DeleteFunc(slices.Sorted(maps.Keys(roster.Failed)), func(id int) bool { return k.versions.Members.NodeOf(id) == node }); len(failed) > 0 {
		if ref, err := k.shared(ctx, node, exposure{Segments: failed}); err != nil || ref != nil {
			return unsafeToStop(err, node, ref, "segments %v, which have failed: wait until `chirpdb cluster status` shows two copies of every row", failed)
		}
	}
	starting, err := k.auditing(ctx)
	if err != nil {
		return err
	}
	if starting = slices.DeleteFunc(starting, func(other int) bool { return other == node || slices.Contains(away, other) }); len(starting) > 0 {
		if ref, err := k.shared(ctx, node, exposure{Nodes: starting}); err != nil || ref != nil {
			return unsafeToStop(err, node, ref, "nodes %v, %w", starting, ErrCatchingUp)
		}
	}
	return k.spareOfHurt(ctx, node, away)
}

// unsafeToStop returns err, or else says where the other copies of a version's rows are.
func unsafeToStop(err error, node int, ref *signal.Ref, where string, args ...any) error {
	if err != nil {
		return err
	}
	return errs.Conflict.Errorf("node %d is not safe to stop: rows of %s have their other copy on "+where, append([]any{node, ref}, args...)...)
}

// spareWhileDown is Spare for a node that can't say what it holds, so the others that are away must.
func (k *Keeper) spareWhileDown(ctx context.Context, node int, away []int) error {
	roster := k.files.Roster()
	for _, other := range away {
		if k.files.Lost(roster, other) {
			continue
		}
		if !k.files.Reachable(roster, other) {
			return errs.Conflict.Errorf("nodes %d and %d are both down, and some rows may have no other copy: start one of them", node, other)
		}
		if ref, err := k.shared(ctx, other, exposure{Nodes: []int{node}}); err != nil || ref != nil {
			return unsafeToStop(err, node, ref, "node %d, which is under maintenance. %s", other, BringThemBack)
		}
	}
	return nil
}

// shared returns a version that has files on a node, and their other copies where q says, or nil if there is none.
func (k *Keeper) shared(ctx context.Context, node int, q exposure) (*signal.Ref, error) {
	var reply exposed
	if err := k.peers.Call(ctx, node, exposedPath, q, &reply); err != nil || len(reply.Holdings) == 0 {
		return nil, err
	}
	holdings, err := k.versions.Holdings(ctx, reply.Holdings)
	for _, h := range holdings {
		if h.Refs > 0 {
			return &h.Ref, nil
		}
	}
	if err == nil && reply.Partial {
		err = errs.Unavailable.Errorf("node %d is deleting many files: try again shortly", node)
	}
	return nil, err
}

// spareOfHurt looks at the versions that are known to lack copies, which no node's groups would show.
func (k *Keeper) spareOfHurt(ctx context.Context, node int, away []int) error {
	for e, err := range k.versions.Walk(ctx, version.HurtPrefix, maxAssessed, maxAssessed) {
		if err != nil {
			return err
		}
		v, err := k.versions.Load(ctx, version.RefIn(e.Key))
		if errors.Is(err, errs.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		err = k.survey(ctx, v.Groups, k.filesOf(ctx, v), replica.ByName, func(chunk surveyed) error {
			for i, p := range chunk.pieces {
				for role, c := range p.Copies {
					other := 1 - role
					if c.Node == node && chunk.found[i][role].Readable() && (!chunk.found[i][other].Readable() || slices.Contains(away, p.Copies[other].Node)) {
						return errEnough
					}
				}
			}
			return nil
		})
		if errors.Is(err, errEnough) {
			return errs.Conflict.Errorf("node %d is not safe to stop: it has the only good copy of rows of %s. See `chirpdb cluster status`", node, v.Ref())
		} else if err != nil && !errors.Is(err, replica.ErrNoCopy) { // the rows under a lost page are out of reach already
			return err
		}
	}
	return nil
}
