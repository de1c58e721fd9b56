package read

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Read fills dst with a box of samples in the plain coding. A recording's gaps read
// as zero. The box may instead be one of stored weights.
func (snap *Snapshot) Read(ctx context.Context, box signal.Box, dst []byte) error {
	if err := snap.CheckBox(box); err != nil {
		return err
	}
	if size := snap.BoxBytes(box); int64(len(dst)) < size {
		return errs.Invalid.Errorf("a box of %d bytes does not fit in %d", size, len(dst))
	}
	if snap.IsJoin() {
		return snap.readMembers(ctx, box, dst)
	}
	if box.Stream >= snap.Streams() {
		signal.FillOnes(signal.As[float32](dst[:snap.BoxBytes(box)]))
	}
	return snap.readOwn(ctx, snap.store.Files.ReadBox, box, dst)
}

// boxReader is one of replica.Store's ways to read a box from some pieces.
type boxReader func(context.Context, segment.Class, signal.Ref, signal.Coding, []replica.Piece, signal.Box, []byte) (int64, error)

// readOwn reads a box from the version's own pieces, and follows them if they move.
func (snap *Snapshot) readOwn(ctx context.Context, read boxReader, box signal.Box, dst []byte) error {
	for {
		at := snap.current.Load()
		failure := snap.readFrom(ctx, read, at, box, dst)
		if failure == nil {
			return nil
		}
		if err := snap.follow(ctx, at, failure); err != nil {
			return err
		}
	}
}

func (snap *Snapshot) readFrom(ctx context.Context, read boxReader, at *layout, box signal.Box, dst []byte) error {
	var found int64
	for pieces, err := range manifest.Chunks(at.page.During(snap.store.Opener(ctx, snap.class, at.groups), box.From, box.To), version.Chunk) {
		if err != nil {
			return fmt.Errorf("%s: %w", snap.Ref(), err)
		}
		for i, p := range pieces {
			if pieces[i] = snap.locate(at, p); at.doubted {
				pieces[i] = at.groups.Anywhere(p)
			}
		}
		n, err := read(ctx, snap.class, snap.Ref(), snap.Coding, pieces, box, dst)
		if found += n; err != nil {
			return err
		}
	}
	if want := int64(box.Streams) * box.Clip(0, snap.Samples).Len(); found != want && box.Stream < snap.Streams() {
		return errs.Corrupt.Errorf("the rows of %s hold %d of the %d samples asked for", snap.Ref(), found, want)
	}
	return nil
}
