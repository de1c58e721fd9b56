package rpctest

import (
	"context"
	"net"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Deafen holds back all that is sent to the node, until hear is called or the test ends. It works only within memnet.Test.
func (n *Node) Deafen() (hear func()) {
	ended := make(chan struct{})
	n.deafness.Store(&ended)
	hear = sync.OnceFunc(func() { close(ended) })
	context.AfterFunc(n.t.Context(), hear)
	return hear
}

// ear is a connection of a node that may be deafened.
type ear struct {
	net.Conn
	of *Node
}

func (e ear) Read(p []byte) (int, error) {
	n, err := e.Conn.Read(p)
	if ended := e.of.deafness.Load(); ended != nil && err == nil {
		<-*ended
	}
	return n, err
}

func (e ear) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return e.Conn.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}).SetKeepAliveConfig(config)
}

type ears struct {
	net.Listener
	of *Node
}

func (l ears) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return ear{c, l.of}, err
}

func (n *Node) withEars(l net.Listener) net.Listener {
	if memnet.Of(n.t) == nil {
		return l
	}
	return ears{l, n}
}

func (n *Node) dialer() rpc.Dial {
	sockets := memnet.Of(n.t)
	if sockets == nil {
		return nil
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		c, err := sockets.Dial(ctx, addr)
		return ear{c, n}, err
	}
}
