package rpc

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// A peer is late if a ping to it is overdue, and a witness that was pinged afterwards has answered much sooner. Without
// the witness, a caller that is far away, starved or behind a full link would find every peer late.
const (
	// leastPingLooks is the least that a ping is waited for.
	leastPingLooks = 2
	// witnessFactor times as long as the witness took, the peer is waited for again. That covers a handshake.
	witnessFactor = 3
)

// look is how long a call that may be hedged hears nothing from its peer before that is pinged.
func (p *Peers) look() time.Duration { return p.timeouts().Tick / 5 }

// hearing notes that bytes have arrived from a peer.
type hearing struct {
	atomic.Bool               // since the last tick
	times       atomic.Uint64 // ever
}

func (h *hearing) note() {
	h.Store(true)
	h.times.Add(1)
}

// Late reports whether a node has been found late, and has sent nothing since. That takes a tenth of the time that makes it a suspect,
// and is wrong more often. So it may steer new work, and end what is cheap to repeat, but no more.
// Only a call that may be hedged finds it out. A late node is pinged until it answers.
func (p *Peers) Late(node int) bool {
	to, ok := p.peers.Load(node)
	return ok && to.(*peer).isLate()
}

func (to *peer) isLate() bool { return to.lateUntil.Load() > to.heard.times.Load() }

func (to *peer) isQuiet() bool { return to.isLate() || to.suspect.Load() }

// sound finds out in the background whether the peer is late, unless that is being done.
func (to *peer) sound() {
	if to.sounding.Swap(true) {
		return
	}
	ping, answered := context.WithCancel(to.from.closing)
	go func() {
		defer to.sounding.Store(false)
		defer answered()
		if took, ok := to.timePing(ping); ok {
			to.from.pings.Note(0, took)
		}
	}()
	go func() {
		// A peer that can't hear may still finish a reply, and then be found late again.
		for failed := map[*peer]bool{}; ping.Err() == nil; {
			if heard := to.heard.times.Load(); to.staysQuiet(ping, heard, failed) {
				to.markLate(heard)
			}
		}
	}()
}

// staysQuiet waits for as long as a ping may take, and reports whether the peer has newly shown itself late. It had been heard so many times.
// A witness that is slow to answer, as on a connection that an earlier cut has left dead, is added to failed. The next gets twice as long.
func (to *peer) staysQuiet(ping context.Context, heard uint64, failed map[*peer]bool) bool {
	p := to.from
	quietFor := func(d time.Duration) bool { return sleep.For(ping, d) && to.heard.times.Load() == heard }
	least := leastPingLooks * p.look()
	usual := p.pings.Late(0, least, least)
	if !quietFor(usual) || to.isLate() {
		return false
	}
	witness := p.witness(to, failed)
	if witness == nil {
		return false
	}
	asking, cancel := context.WithTimeout(ping, usual<<min(len(failed), 8))
	defer cancel()
	took, ok := witness.timePing(asking)
	if !ok {
		failed[witness] = true
	}
	return ok && quietFor(witnessFactor*took)
}

func (to *peer) markLate(heard uint64) {
	to.mu.Lock()
	defer to.mu.Unlock()
	to.lateUntil.Store(heard + 1)
	to.startWatching()
}

// timePing pings the peer on its line, and reports whether it answered.
func (to *peer) timePing(ctx context.Context) (took time.Duration, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, to.from.silence())
	defer cancel()
	began := monotonic.Now()
	response, err := to.send(ctx, to.line, "", http.MethodGet, pingPath, Body{})
	if err != nil {
		return 0, false
	}
	response.Body.Close()
	return time.Since(began), true
}

// witness returns another peer, or nil. It prefers those that have not failed as one, and then those that need no handshake.
func (p *Peers) witness(against *peer, failed map[*peer]bool) (best *peer) {
	if p.self < 0 { // a client may have called no other sound node
		for node := max(0, against.node-2); node <= against.node+2; node++ {
			if p.addr(node) != "" {
				p.peer(node)
			}
		}
	}
	most := 0.0
	for _, other := range p.peers.Range {
		to, draw := other.(*peer), rand.Float64()
		if to == against || to.node == p.self || to.isQuiet() {
			continue
		}
		for _, merit := range []bool{to.line.isOpen(), to.heard.times.Load() > 0} {
			if merit {
				draw++
			}
		}
		if !failed[to] {
			draw += 3
		}
		if draw >= most {
			best, most = to, draw
		}
	}
	return best
}
