package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks, not read off a clock, so that a node which was
// itself paused or starved does not blame its peers. Any byte from the peer
// breaks it, and a peer that has nothing to say is pinged.
const (
	leastTick   = 250 * time.Millisecond
	mostTick    = time.Second
	silentTicks = 8
	// graceTicks is the chance that a new call gets with a peer already silent.
	graceTicks = 3
)

var errSilent = errors.New("nothing heard from it")

func (p *Peers) silence() time.Duration { return silentTicks * p.tick }

// peer is one other node, as this one sees it.
type peer struct {
	from      *Peers
	node      int
	transport *http.Transport // for Do
	line      *line           // for Call
	heard     atomic.Bool
	suspect   atomic.Bool
	pings     atomic.Int32 // in flight

	mu struct {
		sync.Mutex
		calls    map[*call]struct{}
		watching bool
	}
}

type call struct {
	id     string
	cancel context.CancelCauseFunc
	ticks  int
	// settled is set by whichever comes first: the reply, or the finding that it never will.
	settled  atomic.Bool
	disowned atomic.Int32
}

func newPeer(from *Peers, node int) *peer {
	to := &peer{from: from, node: node}
	to.mu.calls = map[*call]struct{}{}
	connect := func(ctx context.Context, _, addr string) (net.Conn, error) {
		return dial(ctx, addr, from.id, node, from.tick, &to.heard)
	}
	to.line = newLine(connect)
	to.transport = &http.Transport{
		DialTLSContext:      connect,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     IdleTimeout,
		DisableCompression:  true,
	}
	return to
}

// hangUp closes the connections that later calls would use.
func (to *peer) hangUp() {
	to.transport.CloseIdleConnections()
	to.line.hangUp()
}

// watched returns a context that ends if the peer falls silent.
func (to *peer) watched(ctx context.Context) (context.Context, *call, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	c := &call{id: strconv.FormatUint(rand.Uint64(), 36), cancel: cancel}
	to.mu.Lock()
	defer to.mu.Unlock()
	to.mu.calls[c] = struct{}{}
	to.startWatching()
	return ctx, c, func() {
		cancel(nil)
		to.mu.Lock()
		defer to.mu.Unlock()
		delete(to.mu.calls, c)
	}
}

// condemn makes the peer a suspect until it is next heard from.
func (to *peer) condemn() {
	to.mu.Lock()
	defer to.mu.Unlock()
	to.heard.Store(false)
	to.suspect.Store(true)
	to.startWatching()
}

func (to *peer) startWatching() {
	if !to.mu.watching {
		to.mu.watching = true
		go to.watch()
	}
}

func (to *peer) watch() {
	for silent, ticks := 0, 1; to.from.closing.Err() == nil; ticks++ {
		time.Sleep(to.from.tick)
		if to.heard.Swap(false) {
			if silent >= silentTicks {
				to.line.redial()
			}
			silent = 0
			to.suspect.Store(false)
		} else {
			silent++
		}
		if !to.judge(silent) {
			return
		}
		if ticks%askTicks == 0 && silent < askTicks {
			if calls := to.overdue(); len(calls) > 0 {
				go to.findAstray(calls)
			}
		}
		// A second ping covers for one sent down a dead connection. A peer long
		// gone is tried at every fourth tick.
		if silent > 0 && to.pings.Load() < 2 && (silent < 8*silentTicks || silent%4 == 0) {
			to.pings.Add(1)
			go to.ping()
		}
	}
}

// judge ends the calls to a silent peer, and reports whether to go on watching.
func (to *peer) judge(silent int) bool {
	to.mu.Lock()
	defer to.mu.Unlock()
	for c := range to.mu.calls {
		if c.ticks++; silent >= silentTicks && c.ticks >= graceTicks {
			c.cancel(errSilent)
		}
	}
	if silent == silentTicks {
		to.suspect.Store(true)
		to.hangUp()
	}
	to.mu.watching = len(to.mu.calls) > 0 || to.suspect.Load()
	return to.mu.watching
}

func (to *peer) ping() {
	defer to.pings.Add(-1)
	ctx, cancel := context.WithTimeout(to.from.closing, to.from.silence())
	defer cancel()
	if response, err := to.send(ctx, to.transport, "", http.MethodGet, pingPath, Body{}); err == nil {
		response.Body.Close()
	}
}
