package read

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// EndAt makes a snapshot, which must not be shared yet, that of a version's first samples. They must end with a batch.
// Its description is then the same on every node, however the ingest has grown or whether it has closed, and so is that of its Handle.
func (snap *Snapshot) EndAt(ctx context.Context, samples int64) error {
	unfit := errs.Invalid.Errorf("%s has %d samples, and no batch of its ingest ends at sample %d", snap.Ref(), snap.Samples, samples)
	if snap.handle.Samples = samples; samples == snap.Samples {
		return nil
	}
	for {
		var before manifest.Page // only for its totals
		straddles := func(t manifest.Totals) bool {
			if t.To <= samples {
				before.Children = append(before.Children, manifest.Child{Totals: t})
			}
			return t.From < samples && samples < t.To
		}
		at := snap.current.Load()
		var failure error
		for _, err := range at.page.Search(snap.store.Opener(ctx, snap.class, at.groups), straddles) {
			if failure = err; err == nil {
				return unfit
			}
		}
		if failure != nil {
			if err := snap.follow(ctx, at, failure); err != nil {
				return fmt.Errorf("%s: %w", snap.Ref(), err)
			}
			continue
		}
		if snap.totals = before.Totals(); snap.totals.To != samples {
			return unfit
		}
		snap.Samples, snap.Count = samples, snap.totals.Pieces
		version.Count(&snap.Signal, snap.totals)
		return nil
	}
}
