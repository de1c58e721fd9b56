package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// rebalanceKey holds an api.Rebalancing. It has no plan: whoever is the janitor makes one from what the disks hold.
const rebalanceKey = "table/rebalance"

const movablePath = "/node/maintain/movable"

const (
	// A segment is given no further move while it has this many bytes in moves, so that a repair never queues behind much.
	segmentBacklog = 1 << 30
	// movesTogether is the most moves that one transaction begins.
	movesTogether = 500
	// mostFailures is about an hour of tries, for which a move that keeps failing keeps the copies that it has made.
	mostFailures = 120
)

// Rebalancing says how far the latest rebalance has come.
func (rep *Repairer) Rebalancing(ctx context.Context) (state api.Rebalancing, _ error) {
	e, err := rep.versions.Catalog.Get(ctx, rebalanceKey)
	err = cmp.Or(err, e.Decode(&state))
	return state, err
}

// SetRebalancing asks the janitor to begin evening out the disks, or to stop. It does nothing if that is already so.
func (rep *Repairer) SetRebalancing(ctx context.Context, run bool) (state api.Rebalancing, _ error) {
	ctx, err := rep.versions.Catalog.TakeTurn(ctx, "rebalance")
	if err != nil {
		return state, err
	}
	err = version.UntilSettled(ctx, func() error {
		e, err := rep.versions.Catalog.Get(ctx, rebalanceKey)
		state = api.Rebalancing{}
		if err := cmp.Or(err, e.Decode(&state)); err != nil || state.Running == run {
			return err
		}
		action := "rebalance"
		if run {
			state = api.Rebalancing{Started: rep.versions.Clock.Now(), Running: true}
		} else {
			action, state.Running, state.Cancelled, state.Waiting = "cancel rebalance", false, true, ""
		}
		//guard:rebalance-state e.Same()
		return rep.versions.Commit(ctx, []catalog.Cond{e.Same()}, catalog.PutJSON(rebalanceKey, state), event.Of(ctx, action, event.Node, "all", ""))
	})
	return state, err
}

// rebalance works on a rebalance that has been asked for, until that ends, is cancelled or is held up. It records the progress at each tick.
func (rep *Repairer) rebalance(ctx context.Context) error {
	began, err := rep.Rebalancing(ctx)
	if err != nil || !began.Running {
		return err
	}
	r := &rebalancer{Repairer: rep}
	r.moved.Store(began.MovedBytes)
	r.total.Store(began.MovedBytes + began.LeftBytes)
	working, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- r.run(working) }()
	for {
		select {
		case <-time.After(rep.versions.Pace):
			if err := r.record(ctx, began, func(state *api.Rebalancing) { state.Waiting, _ = r.heldUp.Load().(string) }); errors.Is(err, errs.Cancelled) {
				stop()
				<-ended //nolint:errcheck // it was cancelled
				return nil
			}
		case obstacle := <-ended:
			if obstacle != nil {
				defer sleep.For(ctx, upkeep.WaitPaces*rep.versions.Pace)
				return r.record(ctx, began, func(state *api.Rebalancing) { state.Waiting = obstacle.Error() })
			}
			slog.Info("the disks have been evened out", "moved_bytes", r.moved.Load(), "spread", r.spread)
			return r.record(ctx, began, func(state *api.Rebalancing) {
				state.Running, state.Waiting, state.LeftBytes, state.Spread = false, "", 0, r.spread
			})
		}
	}
}

// rebalancer is one try at evening out the disks.
type rebalancer struct {
	*Repairer
	moved, total atomic.Int64 // bytes
	spread       float64      // at the end
	// heldUp is why a move keeps failing, or "".
	heldUp atomic.Value
}

// record saves the progress, and what edit adds. It returns errs.Cancelled if this rebalance is no longer wanted.
func (r *rebalancer) record(ctx context.Context, began api.Rebalancing, edit func(*api.Rebalancing)) error {
	return catalog.Update(ctx, r.versions.Catalog, rebalanceKey, func(state *api.Rebalancing, _ bool) error {
		if !state.Running || !state.Started.Equal(began.Started) {
			return errs.Cancelled.Errorf("the rebalance has been cancelled")
		}
		state.MovedBytes = r.moved.Load()
		state.LeftBytes = max(0, r.total.Load()-state.MovedBytes)
		edit(state)
		return nil
	})
}

// run goes on until the disks are even, or a round finds nothing to move. Users' writes could keep it going for ever, so the rounds are few.
func (r *rebalancer) run(ctx context.Context) error {
	const mostRounds = 4
	w, err := r.measure(ctx)
	for round := 0; err == nil && round < mostRounds && (len(w.moving) > 0 || !w.Even()); round++ {
		before := r.moved.Load()
		if w, err = r.round(ctx, w); r.moved.Load() == before {
			break
		}
	}
	if err == nil {
		r.spread, _ = w.held.Spread()
	}
	return err
}

// round first moves whole groups. Where they are too few or too large for that to be enough, it splits some and moves their parts.
func (r *rebalancer) round(ctx context.Context, w measurement) (_ measurement, err error) {
	total, planned := r.moved.Load(), []placement.Move(nil)
	for _, m := range w.moving {
		total += m.Copied()
	}
	if !w.Even() {
		anchored, err := r.anchoredGroups(ctx, w)
		if err != nil {
			return w, err
		}
		total += int64(w.Excess())
		planned = w.Regroup(r.files.Roster(), w.staying, anchored)
	}
	r.total.Store(total)
	if err := r.moveGroups(ctx, planned, w.moving); err != nil {
		return w, err
	}
	if w, err = r.measureAtRest(ctx); err != nil || w.Even() {
		return w, err
	}
	if planned, err = r.carve(ctx, w); err != nil {
		return w, err
	}
	if err := r.moveGroups(ctx, planned, w.moving); err != nil {
		return w, err
	}
	return r.measureAtRest(ctx)
}

// measureAtRest gives the segments that groups have left some time to delete them.
func (r *rebalancer) measureAtRest(ctx context.Context) (measurement, error) {
	for tries := 0; ; tries++ {
		if w, err := r.measure(ctx); err != nil || !w.leaving || tries == upkeep.RetryPaces || !sleep.For(ctx, r.versions.Pace) {
			return w, cmp.Or(err, ctx.Err())
		}
	}
}

// moveGroups begins the planned moves a few at a time. The groups' homes carry them out, as they do a repair.
func (r *rebalancer) moveGroups(ctx context.Context, planned, moving []placement.Move) error {
	s, troubles := r.versions, fmt.Sprint(r.troubled())
	defer r.heldUp.Store("")
	for ticks := 1; len(planned)+len(moving) > 0; ticks++ {
		groups, err := s.Groups(ctx)
		if err != nil {
			return err
		}
		moving = slices.DeleteFunc(moving, func(m placement.Move) bool {
			place, _ := groups.Of(m.Group) // the parts of one that has split are left to the next round
			homes, further := m.To.Cut(m.Group.First.Len())
			if _, former := m.From.Cut(homes.Len()); place.Homes == homes && place.Further == further && r.isHandingOver(ctx, m, former) {
				return false
			} else if place.Homes == homes {
				r.moved.Add(m.Copied())
			}
			return place.Next == nil || place.Homes == homes
		})
		if err := r.env.CheckSteady(r.files.Roster()); err != nil {
			return err
		} else if now := fmt.Sprint(r.troubled()); now != troubles {
			return errs.Unavailable.Errorf("a disk or a node has failed, returned or begun to drain")
		}
		queued, places := map[replica.Site]int64{}, map[placement.Group]placement.Place{}
		if ticks%upkeep.CheckPaces == 0 {
			moving = r.callOffStuck(ctx, groups, moving, places)
		}
		load := func(m placement.Move) {
			for _, site := range slices.Concat(m.From.Sites(), m.To.Sites()) {
				queued[site] += m.Bytes
			}
		}
		for _, m := range moving {
			load(m)
		}
		planned = slices.DeleteFunc(planned, func(m placement.Move) bool {
			place, ok := groups.Of(m.Group)
			if from, _ := m.From.Cut(place.Homes.Len()); !ok || place.Next != nil || place.Homes != from {
				return true // a repair has moved or split it
			}
			busy := func(site replica.Site) bool { return queued[site] >= segmentBacklog }
			if len(places) >= movesTogether || m.From.Any(busy) || m.To.Any(busy) {
				return false
			}
			load(m)
			places[m.Group], moving = place.SentTo(m.To), append(moving, m)
			return true
		})
		if len(places) > 0 {
			if err := s.SetPlaces(ctx, places); err != nil {
				return err
			}
		}
		if len(moving) > 0 && !sleep.For(ctx, s.Pace) {
			return ctx.Err()
		}
	}
	return nil
}

// isHandingOver reports whether a further home that a move leaves still has files, and is getting on with passing them on.
func (r *rebalancer) isHandingOver(ctx context.Context, m placement.Move, former placement.Slots) bool {
	return former.Any(func(site replica.Site) bool {
		var reply []prospect
		return !m.To.HasNode(site.Node) && r.peers.Call(ctx, site.Node, movablePath, []placement.Group{m.Group}, &reply) == nil && slices.Equal(reply, []prospect{{HasFiles: true}})
	})
}

// callOffStuck returns moving without the moves that no home will finish: the group's files have all been deleted,
// or there is no room for them, or copying them has long failed. It adds those groups' old places to places.
func (r *rebalancer) callOffStuck(ctx context.Context, groups *placement.Groups, moving []placement.Move, places map[placement.Group]placement.Place) []placement.Move {
	asked := make([]placement.Group, len(moving))
	for i, m := range moving {
		asked[i] = m.Group
	}
	replies, _ := upkeep.AskAll[[]prospect](ctx, r.env, movablePath, asked)
	var going []placement.Move
	heldUp := ""
	for i, m := range moving {
		hasFiles, givenUp := false, false
		for _, home := range m.From.All() {
			p := prospect{HasFiles: true}
			if reply := replies[home.Node]; len(reply) == len(asked) {
				p = reply[i]
			}
			hasFiles, givenUp, heldUp = hasFiles || p.HasFiles, givenUp || p.GivenUp, cmp.Or(heldUp, p.Failure)
		}
		if place, ok := groups.Of(m.Group); hasFiles && !givenUp {
			going = append(going, m)
		} else if ok {
			place.Next = nil
			places[m.Group] = place
		}
	}
	r.heldUp.Store(heldUp)
	return going
}

// prospect is a node's report on its part in a group's move.
type prospect struct {
	HasFiles bool `json:"has_files,omitempty"`
	// Failure says why it keeps failing, and GivenUp that the move should be called off for that.
	Failure string `json:"failure,omitempty"`
	GivenUp bool   `json:"given_up,omitempty"`
}

func (r *scheduler) movable(_ context.Context, groups []placement.Group) ([]prospect, error) {
	prospects := make([]prospect, len(groups))
	for i, g := range groups {
		for id := range r.files.Local() {
			if r.env.DigestOf(upkeep.Shard{Segment: id, Group: g}).Files > 0 {
				prospects[i] = cmp.Or(prospects[i], r.prospectOf(upkeep.Shard{Segment: id, Group: g}))
			}
		}
	}
	return prospects, nil
}

func (r *scheduler) prospectOf(sh upkeep.Shard) prospect {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.states[sh] // a part that has just split off has none
	if state == nil || !state.KeepsFailing() && state.Waits < upkeep.RetryPaces {
		return prospect{HasFiles: true}
	}
	hopeless := max(state.Failures, state.Waits) >= mostFailures || state.Last.Stuck != ""
	return prospect{true, fmt.Sprintf("some rows on segment %d can't be moved yet: %v", sh.Segment, state.Last), hopeless}
}

// carve splits the groups of which only parts should move, and returns the moves.
func (r *rebalancer) carve(ctx context.Context, w measurement) (planned []placement.Move, _ error) {
	anchored, err := r.anchoredGroups(ctx, w)
	if err != nil {
		return nil, err
	}
	sliced, err := r.slice(ctx, w, anchored)
	if err != nil {
		return nil, err
	}
	groups, err := r.versions.Groups(ctx)
	if err != nil {
		return nil, err
	}
	r.total.Store(r.moved.Load())
	split, places := w.Carve(r.files.Roster(), sliced, anchored), map[placement.Group]placement.Place{}
	for i, parts := range split {
		g := parts[0].Group
		g.Range.To = parts[len(parts)-1].Group.Range.To
		if place, ok := groups.Of(g); ok && len(parts) > 1 {
			maps.Copy(places, place.Split(parts))
		}
		for _, part := range parts {
			if part.To != part.From {
				planned = append(planned, part.Move)
				r.total.Add(part.Copied())
			}
		}
		if len(places) >= movesTogether || len(places) > 0 && i == len(split)-1 {
			if err := r.versions.SetPlaces(ctx, places); err != nil {
				return nil, err
			}
			clear(places)
		}
	}
	return planned, nil
}

// slice asks the first home of each large group where it can be split. It leaves out groups that are too small to matter,
// but for paired ones, which tie a segment to its mirror.
func (r *rebalancer) slice(ctx context.Context, w measurement, anchored anchors) (sliced []placement.Sliced, _ error) {
	const width = 32
	grain := w.Grain()
	for _, m := range w.staying {
		if m.Bytes >= grain/2 || anchored[m.Group].Paired {
			sliced = append(sliced, placement.Sliced{Move: m, Slices: []placement.Slice{{Bytes: m.Bytes}}})
		}
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(width)
	for i, g := range sliced {
		if g.Bytes >= 2*grain && g.Group.K == 0 { // a table has groups enough
			asking.Go(func() error {
				size, err := r.askSize(ctx, g.From.At(0), g.Group, grain)
				if len(size.Slices) > 0 {
					sliced[i].Slices = size.Slices
				}
				return err
			})
		}
	}
	return sliced, asking.Wait()
}
