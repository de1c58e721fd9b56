// Package clock gives a node the cluster's time of day, which neither one wrong clock nor one wrong rack among three can move.
//
// That time is the median of five clocks: this node's, and four that are spread over the cluster. Use it for every time that
// is stored or sent to another node. Use package monotonic only to measure intervals within one process.
package clock

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	path = rpc.Prefix + "clock"
	// Clocks are compared every syncEvery, or every retryEvery while they have no majority.
	syncEvery, retryEvery = 10 * time.Second, time.Second
	// asked is how many other nodes are asked at once.
	asked = 4
	// askLimit is how long to wait for the first answer, and secondLimit for the rest.
	askLimit, secondLimit = 5 * time.Second, 250 * time.Millisecond
	// tolerance is the most by which two clocks differ if they agree.
	tolerance = time.Second
)

// Routes answers other nodes with this machine's time, as wall gives it.
func Routes(mux *http.ServeMux, wall func() time.Time) {
	mux.Handle("POST "+path, rpc.JSON(func(context.Context, struct{}) (time.Time, error) { return wall(), nil }))
}

// Clock is one node's view of the cluster's time. It is safe for concurrent use.
type Clock struct {
	reachable atomic.Pointer[func(node int) bool]
	wall      func() time.Time
	others    func() []int // the nodes to ask, best first
	ask       func(ctx context.Context, node int) (time.Time, error)

	mu struct {
		sync.Mutex
		// agreed was the cluster's time at the monotonic reading at. Both are zero until another node has answered.
		agreed, at time.Time
		earliest   time.Time // the lower of that comparison's Bounds
		outvoted   bool      // whether this machine's clock was then wrong
	}
}

// New returns a clock that follows wall, this machine's time, until it has heard from another node.
func New(wall func() time.Time, peers *rpc.Peers, members *member.View) *Clock {
	c := &Clock{
		wall: wall,
		ask: func(ctx context.Context, node int) (t time.Time, err error) {
			err = peers.Call(ctx, node, path, struct{}{}, &t)
			return t, err
		},
	}
	c.Heed(members.Live)
	c.others = func() []int { return panel(members, *c.reachable.Load()) }
	return c
}

// Heed has the clock ask first the nodes that are reachable. Until then it goes by their leases.
func (c *Clock) Heed(reachable func(node int) bool) { c.reachable.Store(&reachable) }

// panel lists the nodes to ask, those likely to answer first.
func panel(members *member.View, reachable func(node int) bool) []int {
	nodes := members.Nodes()
	var ring []int
	for node := range nodes {
		if node == members.Self() || members.Addr(node) != "" {
			ring = append(ring, node)
		}
	}
	slices.SortStableFunc(ring, func(a, b int) int { return cmp.Compare(nodes[a].Rack, nodes[b].Rack) })
	return panelIn(ring, members.Self(), func(node int) bool { return node != members.Self() && !reachable(node) })
}

// panelIn spreads a panel over all of a ring, unless that would include a node which is out. It is then spread over the rest.
// So a join or a loss changes few nodes' panels, and the others keep their connections.
func panelIn(ring []int, self int, isOut func(node int) bool) []int {
	if usual := spread(ring, self); !slices.ContainsFunc(usual, isOut) {
		return usual
	}
	var in, out []int
	for _, node := range ring {
		if isOut(node) {
			out = append(out, node)
		} else {
			in = append(in, node)
		}
	}
	return append(spread(in, self), out...)
}

// spread returns the nodes that, with self, divide a ring into five equal parts.
// Neighbours may share a time server, and any run of up to two fifths of the ring then has at most two of the five.
func spread(ring []int, self int) (others []int) {
	at := slices.Index(ring, self)
	for i := 1; i <= asked && at >= 0; i++ {
		if node := ring[(at+i*len(ring)/(asked+1))%len(ring)]; node != self {
			others = append(others, node)
		}
	}
	return slices.Compact(others)
}

// Now returns the cluster's time, in UTC, without a call. It runs on the monotonic
// clock from the last comparison, so setting this machine's clock does not move it.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.at.IsZero() {
		return c.wall().UTC()
	}
	return c.mu.agreed.Add(time.Since(c.mu.at))
}

// Since returns the time that has passed since a cluster's time.
func (c *Clock) Since(t time.Time) time.Duration { return c.Now().Sub(t) }

// Local turns a cluster's time into one for time.Since, time.Until and timers in this process.
func (c *Clock) Local(t time.Time) time.Time { return monotonic.Now().Add(-c.Since(t)) }

// Bounds compares clocks afresh, for decisions that delete something. If at most half the clocks that answer are wrong, a right
// one has reached earliest, and a right one has not passed latest. So a lifetime runs from latest, and is over
// when earliest is past its end. The two differ only if their number is even. If no other answers, the error is errs.Unavailable.
func (c *Clock) Bounds(ctx context.Context) (earliest, latest time.Time, err error) {
	answers := c.askOthers(ctx)
	if len(answers) == 0 {
		return earliest, latest, errs.Unavailable.Errorf("this node can reach no other to check its clock: start or reconnect them")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	own, at := c.wall().UTC(), monotonic.Now()
	clocks := []time.Time{own}
	for _, a := range answers {
		clocks = append(clocks, a.nearest(own, at))
	}
	slices.SortFunc(clocks, time.Time.Compare)
	earliest, latest = clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]

	// Between two clocks, the last agreement decides. Without one, the later is safer: what it stamps is kept longer.
	agreed := latest
	if carried := c.mu.agreed.Add(at.Sub(c.mu.at)); !c.mu.at.IsZero() && carried.Before(latest) {
		agreed = slices.MaxFunc([]time.Time{carried, earliest}, time.Time.Compare)
	}
	outvoted := own.Sub(agreed).Abs() > tolerance
	if outvoted && !c.mu.outvoted {
		slog.Warn("this machine's clock differs from the cluster's time, which is used instead", "seconds_ahead", own.Sub(agreed).Seconds())
	}
	c.mu.agreed, c.mu.at, c.mu.earliest, c.mu.outvoted = agreed, at, earliest, outvoted
	return earliest, latest, nil
}

// Reached reports whether most clocks agree that a time has come. It makes no call if the last comparison says so,
// and is recent. No earlier one counts, so a wrong answer does not outlast the wrong clocks.
func (c *Clock) Reached(ctx context.Context, t time.Time) (bool, error) {
	if t.After(c.Now()) {
		return false, nil
	}
	c.mu.Lock()
	known := time.Since(c.mu.at) < syncEvery && !t.After(c.mu.earliest)
	c.mu.Unlock()
	if known {
		return true, nil
	}
	earliest, _, err := c.Bounds(ctx)
	return err == nil && !t.After(earliest), err
}

// answer is another node's clock, which it read at some point between two monotonic times.
type answer struct{ read, began, ended time.Time }

// nearest returns what that clock may show at a later monotonic time. Of the times that the
// call allows it takes the nearest to own, so that clocks which agree give exactly own.
// It takes no difference of two clocks, which a Duration may be too small for.
func (a answer) nearest(own, at time.Time) time.Time {
	if least := a.read.Add(at.Sub(a.ended)); own.Before(least) {
		return least
	} else if most := a.read.Add(at.Sub(a.began)); own.After(most) {
		return most
	}
	return own
}

// askOthers returns other nodes' clocks. Once two agree with this node's, the rest can't move the median.
func (c *Clock) askOthers(ctx context.Context) (answers []answer) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	nodes := c.others()
	nodes = nodes[:min(len(nodes), asked)]
	replies := make(chan *answer, len(nodes)) // nil for a failure
	for _, node := range nodes {
		go func() {
			began := monotonic.Now()
			if theirs, err := c.ask(ctx, node); err != nil {
				replies <- nil
			} else {
				replies <- &answer{theirs.UTC(), began, monotonic.Now()}
			}
		}()
	}
	agreeing := 0
	for i := 0; i < len(nodes) && agreeing < asked/2; i++ {
		a := <-replies
		if a == nil {
			continue
		}
		answers = append(answers, *a)
		if own := c.wall().UTC(); a.nearest(own, monotonic.Now()).Sub(own).Abs() <= tolerance {
			agreeing++
		}
		defer time.AfterFunc(secondLimit, cancel).Stop()
	}
	return answers
}

// Run keeps Now in step with the other nodes until ctx ends.
func (c *Clock) Run(ctx context.Context) error {
	for pause := retryEvery; sleep.For(ctx, pause); {
		pause = syncEvery
		if earliest, latest, err := c.Bounds(ctx); err != nil || latest.Sub(earliest) > tolerance {
			pause = retryEvery
		}
	}
	return nil
}
