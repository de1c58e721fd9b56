// Package clock gives a node the cluster's time of day, which no one wrong clock can move.
//
// That time is the median of three clocks: this node's and two others'. Use it for every time that
// is stored or sent to another node. Use package monotonic only to measure intervals within one process.
package clock

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	path = rpc.Prefix + "clock"
	// Clocks are compared every syncEvery, or every retryEvery while fewer than three answer.
	syncEvery, retryEvery = 10 * time.Second, time.Second
	// asked is how many other nodes are asked at once. The first two answers count.
	asked = 4
	// askLimit is how long to wait for the first answer, and secondLimit for the next.
	askLimit, secondLimit = 5 * time.Second, 250 * time.Millisecond
	// warnAbove is the error of this node's own clock that is logged.
	warnAbove = time.Second
)

// Routes answers other nodes with this machine's time, as wall gives it.
func Routes(mux *http.ServeMux, wall func() time.Time) {
	mux.Handle("POST "+path, rpc.JSON(func(context.Context, struct{}) (time.Time, error) { return wall(), nil }))
}

// Clock is one node's view of the cluster's time. It is safe for concurrent use.
type Clock struct {
	wall   func() time.Time
	others func() []int // the nodes to ask, best first
	ask    func(ctx context.Context, node int) (time.Time, error)

	mu struct {
		sync.Mutex
		// agreed was the cluster's time at the monotonic reading at. Both are zero until another node has answered.
		agreed, at time.Time
		outvoted   bool // whether this machine's clock was then wrong
	}
}

// New returns a clock that follows wall, this machine's time, until it has heard from another node.
func New(wall func() time.Time, peers *rpc.Peers, members *member.View) *Clock {
	return &Clock{
		wall:   wall,
		others: func() []int { return neighbours(peers, members) },
		ask: func(ctx context.Context, node int) (t time.Time, err error) {
			err = peers.Call(ctx, node, path, struct{}{}, &t)
			return t, err
		},
	}
}

// neighbours lists the nodes after this one, those likely to answer first. Asking the same few saves connections.
func neighbours(peers *rpc.Peers, members *member.View) []int {
	var likely, rest []int
	for i, n := 1, len(members.Nodes()); i < n; i++ {
		if node := (peers.Self() + i) % n; members.Live(node) && !peers.Suspect(node) {
			likely = append(likely, node)
		} else if members.Addr(node) != "" {
			rest = append(rest, node)
		}
	}
	return append(likely, rest...)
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

// Bounds compares clocks afresh, for decisions that delete something. If at most one clock is wrong, a right
// one has reached earliest, and a right one has not passed latest. So a lifetime runs from latest, and is over
// when earliest is past its end. The two differ only if just one other node answers. If none does, the error is errs.Unavailable.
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
	earliest, latest = clocks[len(clocks)-2], clocks[1]

	// Between two clocks, the last agreement decides. Without one, the later is safer: what it stamps is kept longer.
	agreed := latest
	if carried := c.mu.agreed.Add(at.Sub(c.mu.at)); !c.mu.at.IsZero() && carried.Before(latest) {
		agreed = slices.MaxFunc([]time.Time{carried, earliest}, time.Time.Compare)
	}
	outvoted := own.Sub(agreed).Abs() > warnAbove
	if outvoted && !c.mu.outvoted {
		slog.Warn("this machine's clock differs from the cluster's time, which is used instead", "seconds_ahead", own.Sub(agreed).Seconds())
	}
	c.mu.agreed, c.mu.at, c.mu.outvoted = agreed, at, outvoted
	return earliest, latest, nil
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

// askOthers returns up to two other nodes' clocks.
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
	for range nodes {
		if a := <-replies; a != nil {
			if answers = append(answers, *a); len(answers) == 2 {
				break
			}
			defer time.AfterFunc(secondLimit, cancel).Stop()
		}
	}
	return answers
}

// Run keeps Now in step with the other nodes until ctx ends.
func (c *Clock) Run(ctx context.Context) error {
	for pause := retryEvery; sleep.For(ctx, pause); {
		pause = syncEvery
		if earliest, latest, err := c.Bounds(ctx); err != nil || !earliest.Equal(latest) {
			pause = retryEvery
		}
	}
	return nil
}
