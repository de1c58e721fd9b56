package host

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// followDrag passes the node's recovery.Node.Drag on to its client and its member.
// The seats tell only each other of it, so any other node asks now and then, while there is one or its calls are slow.
func (h *Host) followDrag(ctx context.Context) {
	var asked time.Time
	var relayed atomic.Int64
	for sleep.For(ctx, h.catalog.Timeouts().Election) {
		r := h.Roster()
		if r.Holds(h.cfg.Node) {
			relayed.Store(0)
		}
		t, drag := h.catalog.Timeouts(), max(h.node.Drag(), int(relayed.Load()))
		if drag > 1 != (t.Drag > 1) {
			slog.Warn("the catalog's timeouts change with the speed of its members' disks", "factor", drag)
		}
		h.catalog.SetDrag(drag)
		if m := h.disks.process.Load(); m != nil {
			m.SetDrag(drag)
		}
		if time.Since(asked) > 10*t.Lonely && !r.Holds(h.cfg.Node) && (h.catalog.WasSlow() || drag > 1) {
			asked = monotonic.Now()
			h.tasks.Go(func() { relayed.Store(h.askDrag(ctx, r.Nodes())) })
		}
	}
}

// askDrag returns the drag that this node's relay has. Failing that, it greets the seats, whose answers give the node its own.
func (h *Host) askDrag(ctx context.Context, seats []int) (relayed int64) {
	if h.askRelay(ctx, dragPath, struct{}{}, &relayed) != nil {
		h.greetAll(ctx, seats)
	}
	return relayed
}
