package client

import (
	"context"
	"time"
)

// refreshPerNode, times the nodes that a client knows, is how long it goes by its list of them.
// No cluster replaces its nodes faster, so a client in use never outlives all that it knows.
const refreshPerNode = 2 * time.Second

// refreshIfOld asks for the nodes again in the background, since a node has just answered.
func (c *Client) refreshIfOld() {
	last, now := c.refreshed.Load(), time.Now()
	if c.only != nil || now.Sub(*last) < refreshPerNode*time.Duration(len(c.nodes())) || !c.refreshed.CompareAndSwap(last, &now) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.life, brief.answering)
		defer cancel()
		_, _ = c.Nodes(ctx) // the old list serves until the next try
	}()
}
