package host

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
)

func TestARelayLetsOneNodeJoinAtATime(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 1)
		c.Stop(1)
		c.Stop(2)
		h := &Host{catalog: c.Catalogs[0], turn: make(chan struct{}, 1), hasView: make(chan struct{})}
		h.view.Store(c.Views[0])
		close(h.hasView)
		ask := func(node int, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := h.serveTurn(ctx, node)
			return err
		}
		if err := ask(1, time.Minute); err != nil {
			t.Fatal(err)
		}
		if ask(2, 50*time.Millisecond) == nil {
			t.Error("two nodes had turns at once")
		}
		c.Start(1)
		if err := ask(2, time.Minute); err != nil {
			t.Errorf("no turn followed a join: %v", err)
		}
	})
}
