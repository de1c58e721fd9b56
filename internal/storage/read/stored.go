package read

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// StoredFrom calls each with the pieces from a byte of the stored samples on, until it returns false.
// A move only cuts pieces between their rows, so a byte at which one starts is always such a byte.
func (snap *Snapshot) StoredFrom(ctx context.Context, from int64, each func(replica.Piece) bool) error {
	if snap.IsAmendment() {
		return snap.members[0].stored.StoredFrom(ctx, from, each)
	}
	now, skipped := snap.current.Load(), int64(0)
	later := func(t manifest.Totals) bool {
		if skipped+t.Bytes > from {
			return true
		}
		skipped += t.Bytes
		return false
	}
	for p, err := range now.page.Search(snap.store.Opener(ctx, snap.class, now.groups), later) {
		if err != nil {
			return err
		} else if skipped != from {
			break
		} else if !each(p) {
			return nil
		}
	}
	if skipped != from {
		return errs.Invalid.Errorf("no piece of %s starts at byte %d", snap.Ref(), from)
	}
	return nil
}

// ReadStored fills dst[i] with the bytes of piece i of some that StoredFrom gave.
func (snap *Snapshot) ReadStored(ctx context.Context, pieces []replica.Piece, dst [][]byte) error {
	if snap.IsAmendment() {
		return snap.members[0].stored.ReadStored(ctx, pieces, dst)
	}
	const width = 16
	at, files := snap.current.Load(), snap.store.Files
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(width)
	for i, p := range pieces {
		reads.Go(func() error {
			_, err := files.FetchVerified(ctx, snap.class, snap.locate(at, p), dst[i])
			if errors.Is(err, replica.ErrNoCopy) && (at.groups.AnyMoved() || len(p.Further) > 0) {
				_, err = files.FetchVerified(ctx, snap.class, at.groups.Anywhere(p), dst[i])
			}
			if errors.Is(err, replica.ErrNoCopy) {
				return replica.UnavailableRows(snap.Ref(), p, err)
			}
			return err
		})
	}
	return snap.advise(reads.Wait())
}
