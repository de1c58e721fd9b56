package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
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
	// mostSplit is how many of the largest versions may have single pieces moved.
	mostSplit = 1024
	// waitPaces is the pause before a rebalance that was held up tries again.
	waitPaces = 3
	// checkPaces is the time between looks for moves that will never end.
	checkPaces = 5
)

// Rebalancing says how far the latest rebalance has come.
func (k *Keeper) Rebalancing(ctx context.Context) (state api.Rebalancing, _ error) {
	e, err := k.versions.Catalog.Get(ctx, rebalanceKey)
	err = cmp.Or(err, e.Decode(&state))
	return state, err
}

// SetRebalancing has the janitor even out the disks, unless it is at that already, or has it stop.
func (k *Keeper) SetRebalancing(ctx context.Context, run bool) (state api.Rebalancing, _ error) {
	ctx, err := k.versions.Catalog.TakeTurn(ctx, "rebalance")
	if err != nil {
		return state, err
	}
	err = version.UntilSettled(ctx, func() error {
		e, err := k.versions.Catalog.Get(ctx, rebalanceKey)
		state = api.Rebalancing{}
		if err := cmp.Or(err, e.Decode(&state)); err != nil || state.Running == run {
			return err
		}
		action := "rebalance"
		if run {
			state = api.Rebalancing{Started: k.versions.Clock.Now(), Running: true}
		} else {
			action, state.Running, state.Cancelled, state.Waiting = "cancel rebalance", false, true, ""
		}
		//guard:rebalance-state e.Same()
		return k.versions.Commit(ctx, []catalog.Cond{e.Same()}, catalog.PutJSON(rebalanceKey, state), event.Of(ctx, action, event.Node, "all", ""))
	})
	return state, err
}

// rebalance works on a rebalance that has been asked for, until that ends, is cancelled or is held up. It records the progress at each tick.
func (j *janitor) rebalance(ctx context.Context) error {
	began, err := j.Rebalancing(ctx)
	if err != nil || !began.Running {
		return err
	}
	r := &rebalancer{Keeper: j.Keeper, passedOver: map[signal.Ref]bool{}}
	r.moved.Store(began.MovedBytes)
	r.total.Store(began.MovedBytes + began.LeftBytes)
	working, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- r.run(working) }()
	for {
		select {
		case <-time.After(j.versions.Pace):
			if err := r.record(ctx, began, func(state *api.Rebalancing) { state.Waiting = r.waiting() }); errors.Is(err, errs.Cancelled) {
				stop()
				<-ended //nolint:errcheck // it was cancelled
				return nil
			}
		case obstacle := <-ended:
			if obstacle != nil {
				defer sleep.For(ctx, waitPaces*j.versions.Pace)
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
	*Keeper
	moved, total atomic.Int64 // bytes
	spread       float64      // at the end
	delay        atomic.Pointer[delay]
	passedOver   map[signal.Ref]bool // the versions that are beyond moving
}

// delay is why the move of a version was last held up, and how many bytes had moved by then.
type delay struct {
	cause string
	moved int64
}

// waiting says what holds up the move of a version, if nothing has moved since.
func (r *rebalancer) waiting() string {
	if d := r.delay.Load(); d != nil && d.moved == r.moved.Load() {
		return d.cause
	}
	return ""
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
	for round := 0; err == nil && round < mostRounds && (len(w.moving) > 0 || !w.even()); round++ {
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

// round first moves whole groups, which changes no version. Where they are too few or too large for that to be enough, single pieces follow.
// The groups whose moves would split a scan or a stream come last.
func (r *rebalancer) round(ctx context.Context, w measurement) (_ measurement, err error) {
	total, planned := r.moved.Load(), []placement.Move(nil)
	for _, m := range w.moving {
		total += m.Copied()
	}
	var anchored anchors
	if !w.even() {
		if anchored, err = r.anchoredGroups(ctx); err != nil {
			return w, err
		}
		total += int64(w.Excess())
		planned = w.Regroup(r.files.Roster(), w.staying, anchored.all)
	}
	r.total.Store(total)
	if err := r.moveGroups(ctx, planned, w.moving); err != nil {
		return w, err
	}
	if w, err = r.measureAtRest(ctx); err != nil || w.even() {
		return w, err
	}
	if err := r.movePieces(ctx, w); err != nil {
		return w, err
	}
	if w, err = r.measureAtRest(ctx); err != nil || w.nodesEven() || len(anchored.all) == len(anchored.paired) {
		return w, err
	}
	if err := r.moveGroups(ctx, w.Regroup(r.files.Roster(), w.staying, anchored.paired), w.moving); err != nil {
		return w, err
	}
	return r.measureAtRest(ctx)
}

// measureAtRest gives the segments that groups have left some time to delete them.
func (r *rebalancer) measureAtRest(ctx context.Context) (measurement, error) {
	for tries := 0; ; tries++ {
		if w, err := r.measure(ctx); err != nil || !w.leaving || tries == retryPaces || !sleep.For(ctx, r.versions.Pace) {
			return w, cmp.Or(err, ctx.Err())
		}
	}
}

// moveGroups begins the planned moves a few at a time. The groups' homes carry them out, as they do a repair.
func (r *rebalancer) moveGroups(ctx context.Context, planned, moving []placement.Move) error {
	s, troubles := r.versions, fmt.Sprint(r.troubled())
	for ticks := 1; len(planned)+len(moving) > 0; ticks++ {
		groups, err := s.Groups(ctx)
		if err != nil {
			return err
		}
		moving = slices.DeleteFunc(moving, func(m placement.Move) bool {
			ended := groups.Of(m.Group).Next == nil
			if ended {
				r.moved.Add(m.Copied())
			}
			return ended
		})
		if err := r.steady(r.files.Roster()); err != nil {
			return err
		} else if now := fmt.Sprint(r.troubled()); now != troubles {
			return errs.Unavailable.Errorf("a disk or a node has failed, returned or begun to drain")
		}
		queued, places := map[replica.Site]int64{}, map[placement.Group]placement.Place{}
		if ticks%checkPaces == 0 {
			moving = r.callOffStuck(ctx, groups, moving, places)
		}
		load := func(m placement.Move) {
			for _, site := range slices.Concat(m.From[:], m.To[:]) {
				queued[site] += m.Bytes
			}
		}
		for _, m := range moving {
			load(m)
		}
		planned = slices.DeleteFunc(planned, func(m placement.Move) bool {
			place := groups.Of(m.Group)
			if place.Next != nil || place.Homes != m.From {
				return true // a repair has moved it
			}
			busy := func(site replica.Site) bool { return queued[site] >= segmentBacklog }
			if len(places) >= movesTogether || slices.ContainsFunc(m.From[:], busy) || slices.ContainsFunc(m.To[:], busy) {
				return false
			}
			load(m)
			place.Next = &m.To
			places[m.Group], moving = place, append(moving, m)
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

// callOffStuck returns moving without the moves that no home will finish: the group's files have
// all been deleted, or copying them keeps failing. It adds those groups' old places to places.
func (r *rebalancer) callOffStuck(ctx context.Context, groups *placement.Groups, moving []placement.Move, places map[placement.Group]placement.Place) []placement.Move {
	asked := make([]placement.Group, len(moving))
	for i, m := range moving {
		asked[i] = m.Group
	}
	replies, _ := askAll[[]bool](ctx, r.Keeper, movablePath, asked)
	var going []placement.Move
	for i, m := range moving {
		able := func(home replica.Site) bool { return len(replies[home.Node]) != len(asked) || replies[home.Node][i] }
		if place := groups.Of(m.Group); slices.ContainsFunc(m.From[:], able) {
			going = append(going, m)
		} else {
			place.Next = nil
			places[m.Group] = place
		}
	}
	return going
}

// movable says of each of some groups whether this node has files of it still to copy, and has not kept failing at that.
func (r *repairer) movable(_ context.Context, groups []placement.Group) ([]bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	able := make([]bool, len(groups))
	for i, g := range groups {
		able[i] = !r.begun
		for id := range r.files.Local() {
			state := r.states[share{id, g}]
			able[i] = able[i] || state != nil && state.failures < 3 && !state.waiting
		}
	}
	return able, nil
}

// movePieces moves single pieces of the largest versions, until the disks are even or no piece is small enough to help.
// It returns an error if they are still uneven, and another try might move more.
func (r *rebalancer) movePieces(ctx context.Context, w measurement) error {
	r.total.Store(r.moved.Load() + int64(w.Excess()))
	largest, err := r.largestVersions(ctx)
	if err != nil {
		return err
	}
	var passing error
	for _, pass := range []shedding{{aim: placement.NoOvershoot}, {aim: placement.EvenDisks}, {placement.EvenDisks, true}} {
		for _, v := range largest {
			if r.passedOver[v.Ref()] {
				continue
			}
			if pass.splits && (v.Key == api.ByBlock || passing != nil || w.nodesEven()) || w.even() || !w.Uneven(float64(v.Root.Bytes)/float64(v.Root.Pieces), pass.aim) {
				continue
			}
			if err := r.steady(r.files.Roster()); err != nil {
				return err
			}
			before := w.Clone()
			switch err := r.shed(ctx, w, v.Ref(), pass); {
			case ctx.Err() != nil:
				return ctx.Err()
			case err == nil:
				continue
			case beyondMoving(err):
				r.passedOver[v.Ref()] = true
				slog.Info("a rebalance is passing over a version", "signal", v.Ref(), "cause", err)
			default:
				passing = cantMove(v.Ref(), err)
			}
			w.Usage = before
		}
	}
	if w.even() {
		return nil
	}
	return passing
}

// beyondMoving reports whether an error says that a version is gone or has lost rows, so that no wait will help.
func beyondMoving(err error) bool {
	return errors.Is(err, errLost) || errors.Is(err, errs.Corrupt) || errors.Is(err, errs.NotFound)
}

func cantMove(ref signal.Ref, cause error) error {
	return fmt.Errorf("%s can't be moved yet: %w", ref, cause)
}

// shedding is one pass over the versions.
type shedding struct {
	aim placement.Aim
	// splits lets the first copies of a scan or a stream leave their one segment. It is the last resort.
	splits bool
}

func (r *rebalancer) shed(ctx context.Context, w measurement, ref signal.Ref, pass shedding) error {
	old, err := r.versions.Load(ctx, ref)
	if err != nil {
		return err
	}
	// If an append shares the files, they would stay where they are for its sake. They move with the later version.
	if held, err := r.versions.Holding(ctx, old.Holding); err != nil || held.Refs > 1 {
		return err
	}
	pairs, sizes, err := r.pairsOf(ctx, segment.Background, old)
	if err != nil {
		return err
	}
	var moves int
	switch firstStay := len(old.OnSegments) > 0 || old.Key != api.ByBlock && !pass.splits; {
	case old.Mirrors != api.Paired && firstStay:
		moves = w.Shed(r.files.Roster(), pairs, sizes, pass.aim, 1)
	case old.Mirrors != api.Paired:
		moves = w.Shed(r.files.Roster(), pairs, sizes, pass.aim, 0, 1)
	case !firstStay && pass.aim == placement.EvenDisks: // two copies move for each that has to, so other versions go first
		moves = w.ShedPaired(r.files.Roster(), pairs, sizes)
	}
	if moves == 0 {
		return nil
	}
	defer r.delay.Store(nil)
	troubles := fmt.Sprint(r.troubled())
	heldUp := func(cause error) bool {
		r.delay.Store(&delay{cantMove(ref, cause).Error(), r.moved.Load()})
		return fmt.Sprint(r.troubled()) == troubles // or else the plan is out of date
	}
	rows := rowMover{Keeper: r.Keeper, class: segment.Background, place: toPairs(pairs, old.OnSegments), moved: &r.moved, heldUp: heldUp}
	return rows.rewrite(ctx, old, old.Distribution)
}

// largestVersions returns those whose pieces may be moved one by one, the largest first.
func (k *Keeper) largestVersions(ctx context.Context) (largest []*version.Record, _ error) {
	trim := func() {
		slices.SortStableFunc(largest, func(a, b *version.Record) int { return cmp.Compare(b.Root.Bytes, a.Root.Bytes) })
		largest = largest[:min(len(largest), mostSplit)]
	}
	for v, err := range k.versions.Records(ctx, "") {
		if err != nil {
			return nil, err
		}
		if v.Root.Pieces > 0 && !v.Open && (!v.Dropped || v.InTrash) {
			if largest = append(largest, v); len(largest) == 2*mostSplit {
				trim()
			}
		}
	}
	trim()
	return largest, nil
}
