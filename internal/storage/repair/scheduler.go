package repair

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	pendingPath = "/node/maintain/pending"
	// repairWidth is how many shards a node works on at once. Each goes to a different segment, so all nodes share a rebuild.
	repairWidth = 8
)

// scheduler decides when each of this node's shards is worked on. At every tick it compares them with their groups' places, and starts workers.
//
// A shard is dirty from any event that could have left its homes with different files, such as a restart, until it has been compared with them.
// Every shard is dirty when the node starts, so nothing here needs to be stored.
type scheduler struct {
	*Repairer
	troubles string // the unfit nodes and segments at the last tick
	// late holds the nodes that started while some files here could not be labelled. Those files have yet to be compared.
	late  map[int]bool
	ticks int
	tasks sync.WaitGroup

	mu    sync.Mutex
	seen  int64 // the revision up to which nodes' starts have been noticed
	begun bool  // it has been through the shards once
	// Stripes that could lose another home have a line of their own. Their shards take hours, and must not hold every worker.
	urgent, calm line
	states       map[upkeep.Shard]*shardState
	walked       *repeats // the last from before the states' digests
}

// line is a pool of workers and their queue: the shards that were due at the last tick, those with the least margin first.
type line struct {
	running int
	queue   []upkeep.Shard
}

type shardState struct {
	// changes counts the events that have made the shard dirty, and compared is that count as of the last comparison. It is dirty while they differ.
	changes, compared int
	// comparedInReach is the same for comparisons that left out some homes of stripes.
	comparedInReach  int
	lacking          []replica.Site // the homes that were last found to have fewer files, and have yet to be given them
	upkeep.ShardInfo                // at the last tick
	busy             bool
	untraced         bool // it was here at the start, and may be where a forgotten move left it
	placement.Tries
	due time.Time
}

// margin returns how many more nodes the shard's group may lose, as far as this node knows.
func (s *shardState) margin(g placement.Group, view placement.View) int {
	return g.Margin(s.Place.Homes, func(home replica.Site) bool { return view.Out(home) || slices.Contains(s.lacking, home) })
}

func (r *scheduler) step(ctx context.Context) (err error) {
	s := r.versions
	epochs, err := s.Catalog.FollowShared(ctx, version.EpochKey)
	if err != nil {
		return err
	}
	started, seen := map[int]bool{}, r.seen
	for _, e := range epochs.Entries() {
		if e.Rev > r.seen && strings.HasPrefix(e.Key, version.StartPrefix) {
			started[version.NumberIn(e.Key)], seen = true, max(seen, e.Rev)
		}
	}
	// Every start begins an epoch, but moves no group, so it need not send every node to the catalog.
	groups, err := s.GroupsSince(ctx, epochs.Get(version.PlacesKey).Rev)
	if err != nil {
		return err
	}
	late, troubles := r.late, fmt.Sprint(r.troubled())
	news := troubles != r.troubles
	if len(started) > 0 || news || len(late) > 0 && r.ticks%upkeep.RetryPaces == 0 {
		r.troubles, r.late = troubles, nil
		var all bool
		if all, err = r.collector.LabelOrMark(ctx); !all {
			r.late = maps.Clone(started)
			maps.Copy(r.late, late)
		}
	}
	r.ticks++
	walked := r.repeats.last.Load()
	shards := maps.Collect(r.env.Shards(groups)) // before the lock, since a disk may be slow to list them
	r.mu.Lock()
	defer r.mu.Unlock()
	states := map[upkeep.Shard]*shardState{}
	for sh, now := range shards {
		place, state := now.Place, r.states[sh]
		if state == nil {
			if state = (&shardState{}); !r.begun {
				state.changes, state.untraced = 1, true
			}
		}
		// A file that is labelled after its group has begun to move, or has been compared, may have missed the copying.
		missed := place.Rev != 0 || place.Homes.Any(func(home replica.Site) bool { return late[home.Node] })
		changed := place.Rev != state.Place.Rev || missed && now.Digest != state.Digest && !place.Further.Has(r.env.Site(sh.Segment))
		if changed || slices.ContainsFunc(r.nodesOf(place), func(node int) bool { return started[node] }) || r.ticks%upkeep.ReviewPaces == 0 {
			state.changes, state.due = state.changes+1, time.Time{}
		}
		if news || place.Further.Any(func(site replica.Site) bool { return started[site.Node] }) { // a wait for a rack may be over
			state.due = time.Time{}
		}
		if place.Rev != state.Place.Rev {
			state.Waits = 0
		}
		state.ShardInfo, states[sh] = now, state
	}
	for sh, state := range r.states {
		if state.busy {
			states[sh] = state
		}
	}
	for sh := range r.pushes.Range {
		if place, ok := groups.Of(sh.(upkeep.Shard).Group); !ok || place.Next == nil && place.Rev != 0 {
			r.pushes.Delete(sh)
		}
	}
	r.states, r.seen, r.begun, r.walked = states, seen, true, walked
	r.startDue(ctx)
	return err
}

// hasUnreadable reports whether a shard's last try left files that can't be read.
func (r *scheduler) hasUnreadable(sh upkeep.Shard) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.states[sh] != nil && r.states[sh].Last.Unreadable > 0
}

// nodesOf returns the nodes whose restart makes a shard here dirty: this one, and those of its group's present and future homes.
func (rep *Repairer) nodesOf(place placement.Place) []int {
	return slices.Concat([]int{rep.versions.Node}, place.Homes.Nodes(), place.Goal().Nodes())
}

// troubled returns the segments that are unfit, each with its node's absence.
func (rep *Repairer) troubled() map[int]replica.Absence {
	roster, unfit := rep.files.Roster(), map[int]replica.Absence{}
	for node, n := range roster.Nodes {
		for _, id := range n.Segments {
			if rep.versions.Unfit(roster, replica.Site{Segment: id, Node: node}) {
				unfit[id] = rep.files.Absence(roster, node)
			}
		}
	}
	return unfit
}

// startDue starts workers for the shards that need one. r.mu must be held.
func (r *scheduler) startDue(ctx context.Context) {
	type ranked struct {
		upkeep.Shard
		margin int
		draw   uint64 // the same on every node, so that a group's homes come to it together
	}
	roster := r.files.Roster()
	view, racks, room := r.versions.View(roster), placement.RacksOf(roster), placement.RoomInUse(roster)
	var due []ranked
	for sh, state := range r.states {
		if !state.busy && monotonic.Now().After(state.due) && (r.needsWork(view, sh, state) || r.mayPart(view, racks, room, sh, state)) {
			due = append(due, ranked{sh, state.margin(sh.Group, view), xxh3.HashString(sh.Group.String())})
		}
	}
	slices.SortFunc(due, func(a, b ranked) int { return cmp.Or(a.margin-b.margin, cmp.Compare(a.draw, b.draw)) })
	r.urgent.queue, r.calm.queue = nil, nil
	for _, sh := range due {
		if sh.Group.K > 0 && sh.margin >= replica.LeastMargin {
			r.calm.queue = append(r.calm.queue, sh.Shard)
		} else {
			r.urgent.queue = append(r.urgent.queue, sh.Shard)
		}
	}
	for _, l := range []*line{&r.urgent, &r.calm} {
		for n := len(l.queue); n > 0 && l.running < repairWidth; n-- {
			l.running++
			r.tasks.Go(func() {
				for sh, ok := r.nextDue(l); ok; sh, ok = r.nextDue(l) {
					r.work(ctx, sh)
				}
			})
		}
	}
}

// hasQueue reports whether some urgent shards wait for a worker.
func (r *scheduler) hasQueue() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.urgent.queue) > 0
}

// nextDue takes the first urgent shard, or else the first of a worker's own line. If there is none, that worker must end.
func (r *scheduler) nextDue(own *line) (sh upkeep.Shard, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range []*line{&r.urgent, own} {
		if len(l.queue) > 0 {
			sh, l.queue = l.queue[0], l.queue[1:]
			return sh, true
		}
	}
	own.running--
	return sh, false
}

func (r *scheduler) needsWork(view placement.View, sh upkeep.Shard, state *shardState) bool {
	compared := state.compared == state.changes || state.comparedInReach == state.changes && state.Place.Homes.Any(view.Out)
	return !placement.Shard{Housed: placement.Housed{Group: sh.Group, Place: state.Place}, Site: r.env.Site(sh.Segment), Compared: compared}.IsIdle(view)
}

// mayPart reports whether a shard's group has too many homes in one rack, and another rack now has a site for it. That site is not one of
// the group's, so nothing that happens there makes the shard dirty. The search is costly, so one that fails puts off the next.
func (r *scheduler) mayPart(view placement.View, racks placement.Racks, room placement.Room, sh upkeep.Shard, state *shardState) bool {
	if !racks.Crowded(sh.Group, state.Place.Homes) || state.Place.Homes.Any(view.Out) || sh.Group.K > 0 && !room.Parts(sh.Group.Code()) {
		return false
	}
	_, ok := r.versions.PartRacks(placement.Housed{Group: sh.Group, Place: state.Place}, nil)
	if !ok {
		state.due = monotonic.Now().Add(upkeep.RetryPaces * r.versions.Pace)
	}
	return ok
}

func (r *scheduler) work(ctx context.Context, sh upkeep.Shard) {
	r.mu.Lock()
	state := r.states[sh]
	if state == nil || state.busy || ctx.Err() != nil {
		r.mu.Unlock()
		return
	}
	changes, digest := state.changes, state.Digest
	state.busy = true
	r.mu.Unlock()

	out := r.Try(ctx, sh, digest)

	r.mu.Lock()
	defer r.mu.Unlock()
	tries, pause := state.After(out)
	if tries.KeepsFailing() && !state.KeepsFailing() && ctx.Err() == nil {
		slog.Warn("some files lack copies and can't be mended yet", "segment", sh.Segment, "group", sh.Group.String(), "error", out)
	}
	state.busy, state.Tries = false, tries
	if out.Done() || out.HomesWhole {
		state.compared = changes
	}
	if pause > 0 {
		state.due = monotonic.Now().Add(time.Duration(pause) * r.versions.Pace)
	}
}

// Backlog is what a node has yet to compare. An audit of a node ends once it is in no Backlog.
type Backlog struct {
	// Seen is the revision up to which it has noticed nodes' starts.
	Seen int64 `json:"seen"`
	// Nodes is the nodes of the dirty shards that could be compared now.
	Nodes []int `json:"nodes"`
	// Deferred is the nodes of the dirty shards that must wait for a node or a disk.
	Deferred []int `json:"deferred,omitempty"`
}

// pending returns this node's Backlog. A shard that keeps failing stays in it, and so blocks the audit,
// unless status already reports the risk: its version is marked as degraded, or one of its homes is down.
func (r *scheduler) pending(context.Context, struct{}) (Backlog, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	roster, nodes, deferred := r.files.Roster(), map[int]bool{}, map[int]bool{}
	for sh, state := range r.states {
		// One failed call makes a live node a suspect for a moment, which must not end its audit.
		live := !state.Place.Homes.Any(func(home replica.Site) bool { return !roster.IsLive(home.Node) }) && !roster.Failed[sh.Segment]
		shown := state.KeepsFailing() && state.Last.Unreadable > 0 || (state.KeepsFailing() || state.Last.Wait != "") && !live
		if state.compared == state.changes {
			continue
		}
		for _, node := range r.nodesOf(state.Place) {
			if !shown && (live || r.needsWork(r.versions.View(roster), sh, state)) {
				nodes[node] = true
			} else if !live {
				deferred[node] = true
			}
		}
	}
	return Backlog{r.seen, slices.Collect(maps.Keys(nodes)), slices.Collect(maps.Keys(deferred))}, nil
}

// Backlogs asks every node what it has yet to compare. It also returns the nodes that do not answer.
func (rep *Repairer) Backlogs(ctx context.Context) (_ map[int]Backlog, silent []int) {
	return upkeep.AskAll[Backlog](ctx, rep.env, pendingPath, struct{}{})
}
