package found

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// mendUnclaimed rewrites those of some damaged files that the catalog does not know, whose copies have every page between them. It returns the others.
func (lf *LostAndFound) mendUnclaimed(ctx context.Context, damaged []segment.Name) (ruined []segment.Name, failure error) {
	byWriter := map[uint64][]segment.Name{}
	for _, name := range damaged {
		if writer := name.First().Owner; !slices.Contains(byWriter[writer], name) {
			byWriter[writer] = append(byWriter[writer], name)
		}
	}
	for writer, names := range byWriter {
		files, _, silent, err := lf.searchLost(ctx, &writer)
		if err != nil || len(silent) > 0 {
			return nil, err
		}
		for _, name := range names {
			file := files[name.First()]
			if err = replica.ErrEveryCopyBad; file.Size > 0 {
				err = lf.files.WithCopyBuffer(ctx, file.Size, func(data []byte) error { return lf.rewriteDamaged(ctx, name, file, data) })
			}
			if errors.Is(err, replica.ErrEveryCopyBad) {
				ruined = append(ruined, name)
			} else {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return ruined, failure
}

// rewriteDamaged reads a file into data, and writes that in place of its damaged copies of one name.
func (lf *LostAndFound) rewriteDamaged(ctx context.Context, name segment.Name, file replica.Piece, data []byte) error {
	read, err := lf.files.FetchVerified(ctx, segment.Background, file, data)
	if err != nil {
		return err
	}
	damaged, failure := lf.CopiesAnywhere(ctx, []replica.Piece{file}, true)
	mended := false
	for _, c := range damaged[0] {
		if c.File == name {
			mended = lf.files.PutBack(ctx, c, read) == nil || mended
		}
	}
	if failure == nil && !mended { // it has no room, say. Its pages stay where they are
		return replica.ErrEveryCopyBad
	}
	return failure
}
