package client

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// leastHedge is the least that a transfer is waited for at a node that answers pings. That node hedges
// its own calls, and should have had the time to, since a slow holder would hold the transfer up at any node.
const leastHedge = 400 * time.Millisecond

// exchange is a request as it is sent, and what to do with its reply.
type exchange struct {
	method, path string
	body         [][]byte
	// take reads the reply. It is called again, but never at the same time, if that breaks off or is overtaken.
	take func(*rpc.Reply) error
}

func discard(reply *rpc.Reply) error {
	_, err := io.Copy(io.Discard, reply)
	return err
}

// at makes an exchange with one node.
func (c *Client) at(ctx context.Context, node int, x exchange) error {
	reply, err := c.peers.Do(ctx, node, x.method, x.path, x.body...)
	if err != nil {
		return err
	}
	defer reply.Close()
	return x.take(reply)
}

// hedged is at, but asks a second node too if the first is late: by falling silent, or by taking longer
// than usual, unless that is zero. The first to answer counts, and the other is hung up on before it returns.
func (c *Client) hedged(ctx context.Context, node int, usual time.Duration, x exchange) error {
	if len(c.only) == 1 {
		return c.at(ctx, node, x)
	}
	first, overtake := context.WithCancel(ctx)
	defer overtake()
	second, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var reply *rpc.Reply
	var failure error
	var asked chan struct{} // closed once those are set
	stop := c.peers.WhenLate(node, rpc.Patience{Usual: usual}, func() {
		other := c.choose(anyNode, map[int]bool{node: true})
		if other == node || c.isQuiet(other) {
			return
		}
		asked = make(chan struct{})
		go func() {
			defer close(asked)
			if reply, failure = c.peers.Do(second, other, x.method, x.path, x.body...); isAnswer(failure) {
				overtake()
			}
		}()
	})
	err := c.at(first, node, x)
	if stop(); asked == nil {
		return err
	}
	won := err == nil || first.Err() == nil && isAnswer(err)
	if won {
		hangUp()
	}
	if <-asked; failure == nil {
		defer reply.Close()
	}
	switch {
	case won || !isAnswer(failure):
		return err
	case failure != nil:
		return failure
	}
	return x.take(reply)
}

// isAnswer reports whether an outcome is one that any node would have given.
func isAnswer(err error) bool {
	return !errors.Is(err, errs.Unavailable) && !errors.Is(err, errs.Overloaded)
}

// isQuiet reports whether a node has stopped answering.
func (c *Client) isQuiet(node int) bool { return c.peers.Late(node) || c.peers.Suspect(node) }
