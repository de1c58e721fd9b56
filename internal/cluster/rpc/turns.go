package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// A call of Do needs a connection to itself. If each that found none free made its own, a peer that is behind
// would be sent handshakes for being so, and fall further behind. So calls take turns to make them, and meanwhile
// take any that comes free. A turn waits only for handshakes, never for a call, so calls that need each other can't deadlock.
// A client takes no turns, since it bounds its own calls
// and may be so far away that handshakes in turn would hold up an ingest for seconds.
const (
	// mostHandshakes is how many turns with one peer run at once, for writes and again for other calls.
	mostHandshakes = 2
	// turnTicks ends the turn of a handshake that is stuck. Begun in a cut, it may be backing off.
	turnTicks = 4
)

// turns has a token for each that is running. Writes have their own, so that an ingest does not queue behind a job's reads.
type turns struct{ writes, others chan struct{} }

func newTurns() turns {
	return turns{make(chan struct{}, mostHandshakes), make(chan struct{}, mostHandshakes)}
}

// waiter is what a dial knows of the call that began it, which net/http lets it outlive.
type waiter struct {
	*call
	ended <-chan struct{}
	turns chan struct{}
}

type waiterKey struct{}

var errUnwanted = errors.New("the call needs no new connection")

// queueing returns a context in which a call takes its turn for a new connection.
func (to *peer) queueing(ctx context.Context, via http.RoundTripper, c *call, method string) context.Context {
	if via != to.transport || to.from.self < 0 {
		return ctx
	}
	w := waiter{c, ctx.Done(), to.turns.others}
	if method == http.MethodPut {
		w.turns = to.turns.writes
	}
	return httptrace.WithClientTrace(context.WithValue(ctx, waiterKey{}, w), &httptrace.ClientTrace{
		GetConn: func(string) { c.queued.Store(true) },
		GotConn: func(httptrace.GotConnInfo) { c.queued.Store(false) },
	})
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// inTurn has a dial wait for its turn, and go ahead only if its call still lacks a connection.
func (to *peer) inTurn(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if w, ok := ctx.Value(waiterKey{}).(waiter); ok {
			select {
			case w.turns <- struct{}{}:
			case <-w.ended:
				return nil, errUnwanted
			}
			pass := sync.OnceFunc(func() { <-w.turns })
			defer pass()
			if !w.queued.Load() {
				return nil, errUnwanted
			}
			defer time.AfterFunc(turnTicks*to.from.timeouts().Tick, pass).Stop()
		}
		return dial(ctx, network, addr)
	}
}
