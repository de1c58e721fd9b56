package read

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// withAwaited has an error about unavailable rows name the nodes that are out, and may have them. Those that were tried may never have.
func (snap *Snapshot) withAwaited(ctx context.Context, at *layout, failure error) error {
	rows, ok := errors.AsType[*replica.RowsError](failure)
	if !ok {
		return failure
	}
	for p, err := range at.page.During(snap.store.Opener(ctx, snap.class, at.groups), rows.Box().From, rows.Box().To) {
		if err != nil {
			break
		} else if p.Box != rows.Box() {
			continue
		}
		if nodes := snap.store.AwaitedFor(at.groups, p); len(nodes) > 0 {
			return fmt.Errorf("%w; nodes %v may have them, but are down or have a failed disk", failure, nodes)
		}
	}
	return failure
}
