package rpc

import (
	"context"
	"net/http"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// A ping, or a question of astray.go, goes first on the line, where a busy peer answers soonest. The line may be dead,
// so the next goes on a second connection, the spare. A peer that answers in time is never sent that one.
//
// Invariant: however slow a peer is, asking after it keeps at most one handshake waiting there for each of those two
// connections. A slow peer must not be sent more work for being slow. Dials that it never hears cost it nothing.

// behind reports whether the peer's kernel has taken a connection on which its process has yet to shake hands, and none since.
// The peer is then slow, and not cut off, so a new connection would only lengthen its queue.
func (to *peer) behind() bool { return to.shaking.Load() != nil }

// probe gets a path on one of the peer's lines, and has read take the answer. It reports whether one came in time.
func (to *peer) probe(via *line, limit time.Duration, path string, read func(*http.Response)) bool {
	ctx, cancel := context.WithTimeout(to.from.closing, limit)
	defer cancel()
	began := monotonic.Now()
	response, err := to.send(ctx, via, "", http.MethodGet, path, Body{})
	if err == nil {
		defer response.Body.Close()
		read(response)
	} else if via == to.spare && !to.behind() { // nothing else would find that it is dead
		via.abandon(func(d *dialled) bool { return d.dialling() || !d.ended.After(began) })
	}
	return err == nil
}

// ping asks for a sign of life, unless a ping is in flight on that line. It reports whether it did.
func (to *peer) ping(via *line) bool {
	if via.pinging.Swap(true) {
		return false
	}
	go func() {
		defer via.pinging.Store(false)
		to.probe(via, to.from.silence(), pingPath, func(*http.Response) {})
	}()
	return true
}
