package rpc

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// A call of Do needs a pipe to itself. If each that found none free made its own, a peer that is behind
// would be sent handshakes for being so, and fall further behind. So calls take turns to make them, and meanwhile
// take any that comes free. A turn waits only for handshakes, never for a call, so calls that need each other can't deadlock.
// A client has net/http's pool, and takes no turns. It bounds its own calls,
// and may be so far away that handshakes in turn would hold up an ingest for seconds.
const (
	// mostHandshakes is how many turns with one peer run at once, for writes and again for other calls.
	mostHandshakes = 2
	// turnTicks ends the turn of a handshake that is stuck. Begun in a cut, it may be backing off.
	turnTicks = 4
	// mostIdle bounds the unused connections to one peer.
	mostIdle = 64
)

// pipes is a node's pool of pipes to one peer.
type pipes struct {
	open opener
	tick func() time.Duration
	// These have a token for each turn that is running. Writes have their own, so that an ingest does not queue behind a job's reads.
	writes, others chan struct{}

	mu struct {
		sync.Mutex
		idle    []*pipe   // oldest first
		waiting []*waiter // oldest first; empty unless idle is
		dials   map[*waiter]context.CancelFunc
		expiry  *time.Timer // nil if none is idle
	}
}

// opener makes a connection, and says by its path what that is to be.
type opener = func(ctx context.Context, addr, path string) (*conn, error)

// waiter is a call that lacks a pipe. Whoever takes it off the list sets the rest, and closes served.
type waiter struct {
	served chan struct{}
	pipe   *pipe
	err    error
}

func newPipes(open opener, tick func() time.Duration) *pipes {
	ps := &pipes{open: open, tick: tick, writes: make(chan struct{}, mostHandshakes), others: make(chan struct{}, mostHandshakes)}
	ps.mu.dials = map[*waiter]context.CancelFunc{}
	return ps
}

// turn is what a pool knows of a call that takes its turn.
type turn struct {
	*call
	tokens chan struct{}
}

type turnKey struct{}

// queueing returns a context in which a call takes its turn for a new connection.
func queueing(ctx context.Context, via http.RoundTripper, c *call, method string) context.Context {
	ps, ok := via.(*pipes)
	if !ok {
		return ctx
	}
	if method == http.MethodPut {
		return context.WithValue(ctx, turnKey{}, turn{c, ps.writes})
	}
	return context.WithValue(ctx, turnKey{}, turn{c, ps.others})
}

// get returns a pipe to the peer's present address.
func (ps *pipes) get(ctx context.Context, addr string) (*pipe, error) {
	for ctx.Err() == nil {
		p, err := ps.await(ctx, addr)
		if err != nil || p.addr == addr {
			return p, err
		}
		p.Close()
	}
	return nil, ctx.Err()
}

func (ps *pipes) await(ctx context.Context, addr string) (*pipe, error) {
	ps.mu.Lock()
	if last := len(ps.mu.idle) - 1; last >= 0 {
		defer ps.mu.Unlock()
		p := ps.mu.idle[last]
		ps.mu.idle = slices.Delete(ps.mu.idle, last, last+1)
		return p, nil
	}
	w := &waiter{served: make(chan struct{})}
	ps.mu.waiting = append(ps.mu.waiting, w)
	ps.mu.Unlock()

	t, takesTurn := ctx.Value(turnKey{}).(turn)
	if takesTurn {
		t.queued.Store(true)
		defer t.queued.Store(false)
	} else {
		t.tokens = make(chan struct{}, 1)
	}
	for tokens := t.tokens; ; tokens = nil {
		select {
		case tokens <- struct{}{}:
			go ps.dial(ctx, w, addr, sync.OnceFunc(func() { <-t.tokens }))
		case <-w.served:
			return w.pipe, w.err
		case <-ctx.Done():
			ps.serve(w, nil, ctx.Err())
			if <-w.served; w.pipe != nil {
				ps.put(w.pipe)
			}
			return nil, ctx.Err()
		}
	}
}

// dial makes a pipe if a call still lacks one, and passes its turn on. It may outlive the call.
func (ps *pipes) dial(asking context.Context, w *waiter, addr string, pass func()) {
	defer pass()
	ctx, cancel := context.WithCancel(context.WithoutCancel(asking))
	defer cancel()
	ps.mu.Lock()
	if asking.Err() != nil || !slices.Contains(ps.mu.waiting, w) {
		ps.mu.Unlock()
		return
	}
	ps.mu.dials[w] = cancel
	ps.mu.Unlock()

	defer time.AfterFunc(turnTicks*ps.tick(), pass).Stop()
	c, err := ps.open(ctx, addr, pipePath)
	ps.mu.Lock()
	delete(ps.mu.dials, w)
	ps.mu.Unlock()
	if err != nil {
		ps.serve(w, nil, err)
	} else if p := (&pipe{conn: c, addr: addr}); ctx.Err() != nil {
		p.Close()
	} else if !ps.serve(w, p, nil) {
		ps.put(p)
	}
}

// serve ends a call's wait, and reports whether it was still waiting.
func (ps *pipes) serve(w *waiter, p *pipe, err error) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	i := slices.Index(ps.mu.waiting, w)
	if i >= 0 {
		ps.serveAt(i, p, err)
	}
	return i >= 0
}

func (ps *pipes) serveAt(i int, p *pipe, err error) {
	w := ps.mu.waiting[i]
	ps.mu.waiting, w.pipe, w.err = slices.Delete(ps.mu.waiting, i, i+1), p, err
	close(w.served)
}

// put takes back a pipe that is between calls.
func (ps *pipes) put(p *pipe) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	switch p.idleSince = monotonic.Now(); {
	case len(ps.mu.waiting) > 0:
		ps.serveAt(0, p, nil)
	case len(ps.mu.idle) == mostIdle:
		p.Close()
	default:
		if ps.mu.idle = append(ps.mu.idle, p); ps.mu.expiry == nil {
			ps.mu.expiry = time.AfterFunc(IdleTimeout, func() { ps.closeIdle(IdleTimeout) })
		}
	}
}

// closeIdle closes the pipes that have been unused for some time.
func (ps *pipes) closeIdle(unused time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for len(ps.mu.idle) > 0 && time.Since(ps.mu.idle[0].idleSince) >= unused {
		ps.mu.idle[0].Close()
		ps.mu.idle = slices.Delete(ps.mu.idle, 0, 1)
	}
	if len(ps.mu.idle) > 0 {
		ps.mu.expiry.Reset(IdleTimeout - time.Since(ps.mu.idle[0].idleSince))
	} else if ps.mu.expiry != nil {
		ps.mu.expiry.Stop()
		ps.mu.expiry = nil
	}
}

// CloseIdleConnections also ends the dials whose calls no longer wait for them, as net/http's does.
func (ps *pipes) CloseIdleConnections() {
	ps.closeIdle(0)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for w, cancel := range ps.mu.dials {
		if !slices.Contains(ps.mu.waiting, w) {
			cancel()
		}
	}
}
