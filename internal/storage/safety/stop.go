package safety

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// ErrCatchingUp is wrapped by a refusal that will pass by itself, once some nodes that have just started are up to date.
var ErrCatchingUp = errors.New("which are still catching up after a start: try again shortly")

// BringThemBack is the remedy when a node can't stop because others are away.
const BringThemBack = "Start those nodes, or end their maintenance with `chirpdb cluster maintain N --cancel`"

// CheckSafeToStop returns nil if every row that is within reach would stay so without a node, and without some others that are under maintenance.
// That must hold both now and once the moves that are under way have ended.
func (chk *Checker) CheckSafeToStop(ctx context.Context, node int, maintained []int) error {
	d, err := chk.doubts(ctx)
	if err != nil {
		return err
	}
	return chk.checkDespite(ctx, d, node, maintained)
}

// stillPresent refuses to let a node stop if another has stopped, restarted or lost a disk since the roll call in d. Nodes under maintenance are exempt.
func (chk *Checker) stillPresent(ctx context.Context, d *doubts, node int, maintained []int) error {
	counted := upkeep.Without(upkeep.Without(slices.Sorted(maps.Keys(d.present)), node), maintained...)
	now, _ := upkeep.AskSome[presence](ctx, chk.env, counted, rollCallPath, struct{}{})
	for _, other := range counted {
		if is, answered := now[other]; !answered || is.Boot != d.present[other].Boot || len(upkeep.Without(is.Failed, d.failed...)) > 0 {
			return errs.Conflict.Errorf("node %d may not be safe to stop: during the check there was a failure of nodes %v, %w", node, []int{other}, ErrCatchingUp)
		}
	}
	return nil
}

// checkDespite does the work of CheckSafeToStop, given what is in doubt.
func (chk *Checker) checkDespite(ctx context.Context, d *doubts, node int, maintained []int) error {
	away := upkeep.Without(upkeep.Union(maintained, d.down), node)
	if d.unconverted != nil && len(away) > 0 {
		return errs.Conflict.Errorf("node %d may not be safe to stop: node %d is away, and versions of an earlier release have yet to be converted. %s", node, away[0], BringThemBack)
	}
	starting := upkeep.Without(d.unproven(), away...)
	var out exposure // each question adds to those before it, since a group's homes may be out for different reasons
	refuse := func(q exposure, why string, args ...any) error {
		if len(q.Nodes)+len(q.Segments) == 0 {
			return nil
		}
		if q.Beside != nil {
			out = exposure{Nodes: upkeep.Union(out.Nodes, q.Nodes), Segments: upkeep.Union(out.Segments, q.Segments), Beside: q.Beside}
			q = out
		}
		ref, err := chk.anyExposed(ctx, d, q)
		if err != nil || ref == nil {
			return err
		}
		return errs.Conflict.Errorf("node %d is not safe to stop: rows of %s "+why, append([]any{node, version.Title(*ref)}, args...)...)
	}
	err := refuse(exposure{Nodes: upkeep.Union(away, d.removed), Beside: &node},
		"have their other copy on, or are moving to, one of nodes %v, which are down or under maintenance. %s", upkeep.Union(away, d.removed), BringThemBack)
	if err != nil {
		return err
	}
	if !d.roster.IsLive(node) {
		if err := chk.checkWhileDown(d, node); err != nil {
			return err
		}
		return chk.checkUngrouped(ctx, d, node, away)
	}
	err = refuse(exposure{Segments: d.failed, Beside: &node},
		"have their other copy on segments %v, which have failed: wait until `chirpdb cluster status` shows two copies of every row", d.failed)
	if err != nil {
		return err
	}
	q := exposure{Nodes: starting, Beside: &node}
	if slices.Contains(starting, node) { // any of its partners may lack what it has
		q = exposure{Nodes: []int{node}}
	}
	if err := refuse(q, "have a copy on nodes %v, %w", starting, ErrCatchingUp); err != nil {
		return err
	}
	if slices.Contains(d.down, node) {
		return errs.Unavailable.Errorf("node %d does not say what it holds, though it counts as up: try again shortly", node)
	}
	if late := upkeep.Without(d.down, away...); len(late) > 0 { // no question has allowed for them
		return errs.Conflict.Errorf("node %d may not be safe to stop: there was no answer from nodes %v, %w", node, late, ErrCatchingUp)
	}
	return chk.checkUngrouped(ctx, d, node, away)
}

// checkWhileDown is for a node that is down, and so can't say what it holds. It refuses unless every other node can say which groups the two have in common.
func (chk *Checker) checkWhileDown(d *doubts, node int) error {
	for _, other := range upkeep.Without(d.down, node) {
		if !chk.files.Lost(d.roster, other) {
			return errs.Conflict.Errorf("nodes %d and %d are both down, and some rows may have no other copy: start one of them", node, other)
		}
	}
	if starting := d.unproven(); len(starting) > 0 {
		return errs.Conflict.Errorf("node %d is down, and may have the only copies of rows that belong on nodes %v, %w", node, starting, ErrCatchingUp)
	}
	return nil
}

// anyExposed returns some version that has files to which a question applies, or nil if there is none.
func (chk *Checker) anyExposed(ctx context.Context, d *doubts, q exposure) (*signal.Ref, error) {
	found := chk.exposedAnywhere(ctx, d, q)
	holdings, err := chk.versions.Holdings(ctx, found.Holdings)
	for _, h := range holdings {
		if h.Refs > 0 {
			return &h.Ref, nil
		}
	}
	if err == nil && found.Partial {
		err = errs.Unavailable.Errorf("the nodes are deleting many files: try again shortly")
	}
	return nil, err
}

// checkUngrouped refuses if a node has the last copy of a file of a degraded version. The nodes' groups would not show that.
func (chk *Checker) checkUngrouped(ctx context.Context, d *doubts, node int, away []int) error {
	onlyOnNode := func(p replica.Piece, found map[replica.Copy]replica.Condition) bool {
		mayHave := func(c replica.Copy) bool { return c.Node == node && found[c] != replica.Gone }
		stays := func(c replica.Copy) bool {
			return c.Node != node && !slices.Contains(away, c.Node) && found[c].Readable()
		}
		left := slices.DeleteFunc(upkeep.SiblingsOf(p), func(file replica.Piece) bool { return !slices.ContainsFunc(file.Copies, stays) })
		return slices.ContainsFunc(p.Copies, mayHave) && !slices.ContainsFunc(p.Copies, stays) && (p.Stripe == nil || len(left) < p.Stripe.K)
	}
	for ref, err := range chk.degraded(ctx, d) {
		if err != nil {
			return err
		}
		if err := chk.checkDegraded(ctx, ref, onlyOnNode); errors.Is(err, upkeep.ErrEnough) {
			return errs.Conflict.Errorf("node %d is not safe to stop: it has the only good copy of rows of %s. See `chirpdb cluster status`", node, version.Title(ref))
		} else if errors.Is(err, upkeep.ErrPageAway) {
			return errs.Conflict.Errorf("node %d may not be safe to stop: %s lacks copies, and the list of its rows is out of reach. Bring back or give up any node that is down", node, version.Title(ref))
		} else if err != nil && !errors.Is(err, errs.NotFound) {
			return err
		}
	}
	return nil
}

// checkDegraded returns upkeep.ErrEnough if atStake picks any file of a version.
func (chk *Checker) checkDegraded(ctx context.Context, ref signal.Ref, atStake func(replica.Piece, map[replica.Copy]replica.Condition) bool) error {
	v, err := chk.versions.LoadKept(ctx, ref)
	if err != nil {
		return err
	}
	for files, err := range manifest.Chunks(chk.env.FilesInReach(ctx, v), version.Chunk) {
		if err != nil {
			return err
		}
		for i, p := range files {
			files[i] = v.Groups.Anywhere(p)
		}
		found, err := chk.env.ConditionsOf(ctx, files)
		if err != nil {
			return err
		}
		for _, p := range files {
			if atStake(p, found) {
				return upkeep.ErrEnough
			}
		}
	}
	return nil
}
