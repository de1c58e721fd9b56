package rpc_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

func TestAPeerThatIsBehindWithItsHandshakesIsSentNoMore(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		peers, link := behindGate(t, func() timeouts.Table { return timeouts.For(0) })
		var dials atomic.Int32
		peers.Over(func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return memnet.Of(t).Dial(ctx, addr)
		})
		link.gate.Lock()
		time.AfterFunc(15*time.Second, link.gate.Unlock)
		for peers.Call(t.Context(), 1, "/node/any", 0, nil) != nil {
			time.Sleep(time.Millisecond)
		}
		if dials.Load() > 2 {
			t.Errorf("it was sent %d connections", dials.Load())
		}
	})
}

func TestAskingAfterALongCallNeedsNoSecondConnection(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, tenth, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Minute) })
		if err := d.Call(t.Context(), 1, "/node/work", 0, nil); err != nil || d.dials.Load() != 1 {
			t.Errorf("%d connections, error %v", d.dials.Load(), err)
		}
	})
}

func TestASuspectIsClearedSoonAfterEachCut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, tenth, func(http.ResponseWriter, *http.Request) {})
		d.Over(memnet.Of(t).Process(1).Dial)
		for _, length := range []time.Duration{30 * time.Second, 14 * time.Second, 27 * time.Second} {
			time.AfterFunc(length, memnet.Of(t).Cut(memnet.Cut{Machine: 1}))
			healed := time.Now().Add(length)
			if d.Call(t.Context(), 1, "/node/work", 0, nil) == nil {
				t.Fatal("a call passed the cut")
			}
			for d.Suspect(1) {
				time.Sleep(100 * time.Millisecond)
			}
			if late := time.Since(healed); late < 0 || late > 3*time.Second {
				t.Errorf("it was cleared %v after a cut of %v", late, length)
			}
		}
	})
}
