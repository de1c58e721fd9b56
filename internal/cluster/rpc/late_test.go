package rpc_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// gated is a listener whose connections write nothing while its gate is locked.
type gated struct {
	net.Listener
	gate memnet.Lock
}

func (l *gated) relayTo(t *testing.T, addr string) {
	for near, err := l.Accept(); err == nil; near, err = l.Accept() {
		if far, err := memnet.Of(t).Dial(t.Context(), addr); err == nil {
			go l.carry(near, far)
			go l.carry(far, near)
		}
	}
}

func (l *gated) carry(from, to net.Conn) {
	defer to.Close()
	buf := make([]byte, 1<<12)
	for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
		l.gate.Lock()
		_, _ = to.Write(buf[:n]) // the other direction notices a failure
		l.gate.Unlock()
	}
}

// behindGate returns the peers of a node that reaches node 1 through a gate.
func behindGate(t *testing.T, table func() timeouts.Table) (*rpc.Peers, *gated) {
	nodes := rpctest.New(t, 2)
	nodes[1].Mux.Handle("POST /node/any", rpc.JSON(func(context.Context, int) (int, error) { return 0, nil }))
	port, err := memnet.Of(t).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	link := &gated{Listener: port, gate: memnet.NewLock()}
	t.Cleanup(func() { link.Close() })
	go link.relayTo(t, nodes[1].Addr)
	peers := rpc.NewPeers(0, nodes[0].Identity, func(int) string { return port.Addr().String() }).Over(memnet.Of(t).Dial)
	t.Cleanup(peers.Close)
	peers.Among(table)
	return peers, link
}

func TestAStarvedCallerGivesItsPeerLongerButNotForEver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const tick = 10 * time.Millisecond
		peers, link := behindGate(t, func() timeouts.Table {
			time.Sleep(tick) // so that each tick is overslept
			return timeouts.Table{Tick: tick}
		})
		link.gate.Lock()
		defer link.gate.Unlock()
		err := peers.Call(t.Context(), 1, "/node/any", 0, nil)
		if want := 3 * timeouts.SilentTicks * tick; !errors.Is(err, rpc.ErrUnreachable) || !strings.Contains(err.Error(), want.String()) {
			t.Errorf("got %v, want a silence of %v", err, want)
		}
	})
}

func TestAPeerThatHasBeenLateIsGivenLongerButNotForEver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const tick = 50 * time.Millisecond
		peers, link := behindGate(t, func() timeouts.Table { return timeouts.Table{Tick: tick} })
		stalled := func(open func()) error {
			link.gate.Lock()
			defer open()
			return peers.Call(t.Context(), 1, "/node/any", 0, nil)
		}

		if err := stalled(link.gate.Unlock); !errors.Is(err, rpc.ErrUnreachable) {
			t.Fatalf("the first silence gave %v", err)
		}
		for peers.Suspect(1) {
			time.Sleep(tick)
		}
		time.AfterFunc((timeouts.SilentTicks+3)*tick, link.gate.Unlock)
		if err := stalled(func() {}); err != nil {
			t.Errorf("a second, a little longer, gave %v", err)
		}
		if err := stalled(link.gate.Unlock); !errors.Is(err, rpc.ErrUnreachable) {
			t.Errorf("one without end gave %v", err)
		}
	})
}
