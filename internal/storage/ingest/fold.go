package ingest

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// foldOrWarn folds an ingest. A failure only leaves more for the next fold.
func (in *Ingester) foldOrWarn(ctx context.Context, ref signal.Ref) {
	if err := in.fold(ctx, ref); err != nil && !errors.Is(err, version.ErrRaced) && ctx.Err() == nil {
		slog.Warn("an ingest's batches could not be put in its manifest yet", "signal", ref, "error", err)
	}
	in.states.Remove(ref)
}

// fold moves an open ingest's unbroken batches from the catalog into leaves,
// so that the catalog holds only the recent ones however long the recording is.
func (in *Ingester) fold(ctx context.Context, ref signal.Ref) error {
	v, err := in.versions.Load(ctx, ref)
	if err != nil || !v.Open {
		return err
	}
	batches, _ := v.Unbroken()
	if len(batches) == 0 {
		return nil
	}
	ops, err := in.versions.Fold(ctx, v, batches)
	if err != nil {
		return err
	}
	same, grown, err := in.versions.Grow(ctx, &v.Record, (&manifest.Page{Children: v.Held.Tree}).Totals().Bytes)
	if err != nil {
		return err
	}
	//guard:fold-writing v.Writing()
	//guard:fold-extent same
	if err := in.versions.Commit(ctx, append(v.Writing(), same...), append(ops, grown...)...); err != nil || !v.AnyNoted(batches) {
		return err
	}
	return in.versions.RenewNote(ctx, ref) // so that their notes leave the catalog too
}

// build returns a builder that has an open ingest's tree, and then some of its batches.
func (in *Ingester) build(ctx context.Context, v *version.Version, batches []version.Batch) (*manifest.Builder, error) {
	b := in.versions.NewBuilder(ctx, v.Ingest.Writer, v.Groups)
	err := b.Continue(v.Held.Tree)
	for i := 0; err == nil && i < len(batches); i++ {
		err = b.Add(batches[i].Pieces...)
	}
	return b, err
}
