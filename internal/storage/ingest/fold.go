package ingest

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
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
	if batches = batches[:min(len(batches), catalog.MaxOps/2)]; len(batches) == 0 {
		return nil
	}
	b, err := in.build(ctx, v, batches)
	if err != nil {
		return err
	}
	if v.Held.Tree, err = b.Flush(); err != nil {
		return err
	}
	v.Held.Folded += int64(len(batches))
	same, ops, err := in.versions.Grow(ctx, &v.Record, b.Totals().Bytes)
	if err != nil {
		return err
	}
	for _, batch := range batches {
		ops = append(ops, catalog.Delete(version.BatchKey(v.Ingest.Writer, batch.Index)))
	}
	//guard:fold-writing writing(v)
	//guard:fold-extent same
	return in.versions.Commit(ctx, append(writing(v), same...), append(ops, v.Held.Put())...)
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
