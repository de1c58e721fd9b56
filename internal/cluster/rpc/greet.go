package rpc

import (
	"context"
	"net/http"
)

// Greet opens both kinds of connection to a node, or renews them, so that the next
// calls need no handshake. A node that doesn't answer is not suspected for it.
func (p *Peers) Greet(ctx context.Context, node int) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	to := p.peer(node)
	for _, via := range []http.RoundTripper{to.line, to.transport} {
		response, err := to.send(ctx, via, "", http.MethodGet, pingPath, Body{})
		if err != nil {
			return err
		}
		response.Body.Close()
	}
	return nil
}
