package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// A call to one node holds a version by a key in that node's session with the catalog. The key outlasts a node that dies,
// pauses or is cut off by about 20 s. So a hold that lasts has calls to two nodes, and renews one after the other well within
// that time, or at once if the last has ended. A renewal on the same node shares its key, and so costs the catalog no write.
const (
	holdRenewal = 5 * time.Second
	// holdRetry is the least time between two tries at a renewal.
	holdRetry = 250 * time.Millisecond
)

// heldKey marks a context in which a version is held.
type heldKey Ref

// hold is one call of a hold.
type hold struct {
	ref  Ref
	node int
	// ended is closed once the call has ended, as hangUp makes it.
	ended  <-chan struct{}
	hangUp func()
}

// Hold keeps a version readable until release is called, even if it is dropped or a node fails: the latest, if ref has no number.
// That applies to reads made with the context that it returns. One Read needs no Hold.
func (c *Client) Hold(ctx context.Context, ref Ref) (held context.Context, release func(), err error) {
	if ctx.Value(heldKey(ref)) != nil {
		return ctx, func() {}, nil
	}
	life, release := context.WithCancel(ctx)
	h, err := c.takeHold(life, anyNode, ref, "")
	if err != nil {
		release()
		return ctx, release, err
	}
	go c.keepRenewing(life, h)
	return context.WithValue(ctx, heldKey(h.ref), true), release, nil
}

// takeHold begins a call, which ends with ctx at the latest. more is added to its query.
func (c *Client) takeHold(ctx context.Context, preferred int, ref Ref, more string) (hold, error) {
	call, hangUp := context.WithCancel(ctx)
	h := hold{ref: ref, ended: call.Done(), hangUp: hangUp}
	err := c.retry(call, reading, preferred, func(node int) error {
		reply, err := c.peers.Do(call, node, http.MethodGet, named("/v1/hold", ref.String())+more)
		if err != nil {
			return err
		}
		h.node = node
		h.ref.Version, _ = strconv.ParseInt(reply.Header.Get("Chirpdb-Version"), 10, 64) // the node wrote it
		go func() {
			_, _ = io.Copy(io.Discard, reply) // no byte ever comes, so this waits for the call's end
			reply.Close()
			hangUp()
		}()
		return nil
	})
	if err != nil {
		hangUp()
	}
	return h, err
}

// keepRenewing replaces the older of a hold's calls, again and again, until ctx ends or the client is closed.
// It outlasts any failure, since a reader that has lost its version hears of that from its next read.
func (c *Client) keepRenewing(ctx context.Context, newer hold) {
	older := hold{node: newer.node, hangUp: func() {}}
	defer func() {
		older.hangUp()
		newer.hangUp()
	}()
	for {
		select {
		case <-c.life.Done():
			return
		case <-newer.ended:
		case <-time.After(holdRenewal):
		}
		if ctx.Err() != nil {
			return
		}
		node := older.node
		if nodes := c.nodes(); node == newer.node {
			node = nodes[(slices.Index(nodes, node)+1)%len(nodes)]
		}
		if next, err := c.takeHold(ctx, node, newer.ref, "&held=true"); err == nil {
			older.hangUp()
			older, newer = newer, next
		}
		sleep.For(ctx, holdRetry)
	}
}
