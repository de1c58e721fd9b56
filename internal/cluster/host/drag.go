package host

import (
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// followDrag passes the node's recovery.Node.Drag on to its client and its member.
// The seats tell only each other of it, so any other node asks them now and then, while there is one or its calls are slow.
func (h *Host) followDrag(ctx context.Context) {
	var asked time.Time
	for sleep.For(ctx, h.catalog.Timeouts().Election) {
		t, drag := h.catalog.Timeouts(), h.node.Drag()
		if drag > 1 != (t.Drag > 1) {
			slog.Warn("the catalog's timeouts change with the speed of its members' disks", "factor", drag)
		}
		h.catalog.SetDrag(drag)
		if m := h.disks.process.Load(); m != nil {
			m.SetDrag(drag)
		}
		if r := h.Roster(); time.Since(asked) > 10*t.Lonely && !r.Holds(h.cfg.Node) && (h.catalog.WasSlow() || drag > 1) {
			asked = monotonic.Now()
			h.tasks.Go(func() { h.greetAll(ctx, r.Nodes()) })
		}
	}
}
