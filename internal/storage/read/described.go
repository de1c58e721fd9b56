package read

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// OpenAsDescribed is OpenFor for a version that was described a while ago. An ingest that
// was open then ends where it did, however it has grown since.
func (r *Reader) OpenAsDescribed(ctx context.Context, caller api.Caller, sig api.Signal) (*Snapshot, error) {
	snap, err := r.OpenFor(ctx, caller, sig.Ref().String())
	if err == nil && sig.Open {
		snap.Signal, snap.totals.To = sig, sig.Samples
	}
	return snap, err
}
