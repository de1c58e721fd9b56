package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// Silence is counted in ticks, not read off a clock, so that a node which was
// itself paused or starved does not blame its peers. Any byte from the peer
// breaks it, and a peer that has nothing to say is pinged.
const (
	silentTicks = timeouts.SilentTicks
	// A peer that is busy, or behind a full link, answers late before it answers too late. So it may be silent for
	// lateFactor times the longest silence that it has broken in the last lateTicks, up to lateFactor times the usual.
	lateFactor = 3
	lateTicks  = 15 * silentTicks
	// graceTicks is the chance that a new call gets with a peer already silent.
	graceTicks = 3
)

var errSilent = errors.New("nothing heard from it")

func (p *Peers) silence() time.Duration { return silentTicks * p.timeouts().Tick }

// peer is one other node, as this one sees it.
type peer struct {
	from      *Peers
	node      int
	transport pool  // for Do
	line      *line // for Call
	spare     *line // see spare.go
	// session spares later handshakes their signatures. Each still exchanges new keys, and checks for a withdrawal.
	session   tls.ClientSessionCache
	heard     hearing
	lateUntil atomic.Uint64 // it has been heard so many times: see sound.go
	sounding  atomic.Bool
	suspect   atomic.Bool
	process   atomic.Int64           // 0 unless this node can read its memory
	borrows   atomic.Bool            // its last reply said that it can read this node's
	shaking   atomic.Pointer[socket] // the newest connection, until its handshake ends
	late      lateness               // only watch uses it

	mu struct {
		sync.Mutex
		calls    map[*call]struct{}
		watching bool
	}
}

// lateness is the longest silence that a peer has lately broken.
type lateness struct {
	ticks int
	until time.Time
}

func (l *lateness) note(silent int, tick time.Duration) {
	// A much longer one was an outage, which says nothing of the next.
	if now := monotonic.Now(); silent <= lateFactor*silentTicks && (silent >= l.ticks || now.After(l.until)) {
		*l = lateness{silent, now.Add(lateTicks * tick)}
	}
}

// limit returns the ticks of silence that put the peer out of reach.
func (l *lateness) limit() int {
	if monotonic.Now().After(l.until) {
		return silentTicks
	}
	return max(silentTicks, lateFactor*min(l.ticks, silentTicks))
}

type call struct {
	id     string
	cancel context.CancelCauseFunc
	ticks  int
	// settled is set by whichever comes first: the reply, or the finding that it never will.
	settled  atomic.Bool
	disowned atomic.Int32
	// queued says that it is waiting for a connection of its own.
	queued atomic.Bool
}

func newPeer(from *Peers, node int) *peer {
	to := &peer{from: from, node: node, session: tls.NewLRUClientSessionCache(1)}
	to.mu.calls = map[*call]struct{}{}
	connect := func(ctx context.Context, addr string) (*conn, error) {
		c, err := from.connect(ctx, addr, to)
		if errors.Is(err, syscall.ECONNREFUSED) && from.refused != nil {
			go from.refused(node)
		}
		return c, err
	}
	if from.self < 0 {
		dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
			c, err := connect(ctx, addr)
			if err != nil {
				return nil, err
			}
			return c, nil
		}
		to.line, to.spare = newLine(dial), newLine(dial)
		to.transport = &http.Transport{DialTLSContext: dial, MaxIdleConnsPerHost: mostIdle, IdleConnTimeout: IdleTimeout, DisableCompression: true}
		return to
	}
	open := func(ctx context.Context, addr, path string) (*conn, error) {
		c, err := connect(ctx, addr)
		if err == nil {
			_, _ = c.Write(opening(path)) // the first call meets any failure again
		}
		return c, err
	}
	to.line, to.spare = newTrunkLine(open), newTrunkLine(open)
	to.transport = newPipes(open, func() time.Duration { return from.timeouts().Tick })
	return to
}

// pool has a connection for each call that is open.
type pool interface {
	http.RoundTripper
	CloseIdleConnections()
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
	stop := func() {}
	if isHurried(ctx) && to.node != to.from.self {
		stop = to.from.WhenLate(to.node, Patience{}, func() { cancel(errHurried) })
	}
	return ctx, c, func() {
		stop()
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
	limit := to.late.limit()
	for silent, ticks := 0, 1; to.from.closing.Err() == nil; ticks++ {
		began, tick := monotonic.Now(), to.from.timeouts().Tick
		time.Sleep(tick)
		if to.heard.Swap(false) {
			if silent >= silentTicks && !to.behind() {
				to.line.redial()
			}
			if !to.suspect.Load() || silent >= limit { // one that refused calls was not late, but down
				to.late.note(silent, tick)
			}
			limit = to.late.limit()
			silent = 0
			to.suspect.Store(false)
		} else {
			silent++
			// A node that oversleeps may be as slow to send its pings and to read the answers.
			if silent <= limit && time.Since(began) > tick+tick/4 {
				limit = min(limit+1, lateFactor*silentTicks)
			}
		}
		if !to.judge(silent, limit) {
			return
		}
		if ticks%askTicks == 0 && silent < askTicks && !to.behind() {
			if calls := to.overdue(); len(calls) > 0 {
				go to.findAstray(calls)
			}
		}
		// A peer long gone is tried at every fourth tick.
		if silent > 0 && (silent < 8*silentTicks || silent%4 == 0) {
			if to.suspect.Load() || !to.ping(to.line) {
				to.ping(to.spare)
			}
		}
	}
}

// judge ends the calls to a silent peer, and reports whether to go on watching.
func (to *peer) judge(silent, limit int) bool {
	to.mu.Lock()
	defer to.mu.Unlock()
	for c := range to.mu.calls {
		if c.ticks++; silent >= limit && c.ticks >= graceTicks {
			c.cancel(fmt.Errorf("%w for %v", errSilent, time.Duration(silent)*to.from.timeouts().Tick))
		}
	}
	if silent == limit {
		to.suspect.Store(true)
		if !to.behind() {
			to.hangUp()
		}
	}
	to.mu.watching = len(to.mu.calls) > 0 || to.isQuiet()
	return to.mu.watching
}
