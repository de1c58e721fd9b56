package found

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Forgotten is what lost+found has of an ingest that the catalog has as open, beyond the batches that the catalog lists.
type Forgotten struct {
	// Indices has those of the batches, in order.
	Indices []int64
	// Unsearched has the nodes that may have more.
	Unsearched []int

	lf    *LostAndFound
	of    *Source
	tries map[int64][][]replica.Piece // the forms in which each batch was written
}

// ForgottenOf searches for the batches of an open ingest that were saved after the backup to which the catalog has been restored.
// It gives none while any node is sorting its files, since that could still take away a name that a batch has been given back.
func (lf *LostAndFound) ForgottenOf(ctx context.Context, v *version.Version) (*Forgotten, error) {
	f := &Forgotten{lf: lf, of: &Source{Record: v.Record, Page: v.All(), Groups: v.Groups}, tries: map[int64][][]replica.Piece{}}
	state, err := lf.Adoption(ctx)
	if err != nil || state.restore == 0 {
		return f, err
	}
	if state.Pending() {
		s := lf.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore})
		f.Unsearched = s.out
		for node, u := range s.byNode {
			if u.Unsorted && u.Busy {
				f.Unsearched = upkeep.Union(f.Unsearched, []int{node})
			}
		}
		if len(f.Unsearched) > len(s.out) {
			return f, nil
		}
	} else if writers, err := lf.adoptedWriters(ctx, v.Ingest.Writer); err != nil || len(writers) == 0 {
		return f, err
	}
	files, _, silent, err := lf.searchLost(ctx, &v.Ingest.Writer)
	if err != nil {
		return nil, err
	}
	f.Unsearched = upkeep.Union(f.Unsearched, silent)
	for name, file := range files {
		pieces, err := f.piecesIn(ctx, name, file)
		if errors.Is(err, replica.ErrNoCopy) && !errors.Is(err, replica.ErrEveryCopyBad) {
			f.Unsearched = upkeep.Union(f.Unsearched, []int{file.Copies[0].Node})
		} else if MayYetBeRead(err) {
			return nil, err
		}
		f.add(pieces)
	}
	for _, saved := range v.Tail {
		delete(f.tries, saved.Index)
	}
	f.Indices = slices.Sorted(maps.Keys(f.tries))
	return f, nil
}

// adoptedWriters returns the writers of the plain files that have been adopted, of those that are named or else of all.
func (lf *LostAndFound) adoptedWriters(ctx context.Context, among ...uint64) (writers []uint64, _ error) {
	found, err := lf.versions.FoundHoldings(ctx, among...)
	for _, h := range found {
		if h.Writer != version.AnyWriter {
			writers = append(writers, h.Writer)
		}
	}
	return slices.Compact(writers), err
}

// piecesIn returns the pieces of the ingest that a file is or lists. A batch that was folded may be listed only in the pages of a
// full note, or of the version that the ingest closed as.
func (f *Forgotten) piecesIn(ctx context.Context, name segment.Name, file replica.Piece) ([]replica.Piece, error) {
	pieces, err := f.lf.batchesIn(ctx, &f.of.Record, name, file)
	if err != nil || name.Serial&version.TopBit == 0 {
		return pieces, err
	}
	src, err := f.lf.readFound(ctx, file)
	if err != nil { // it is a batch's note, or was torn
		return pieces, ctx.Err()
	}
	// The gaps with which a close filled its holes were never sent.
	if src.Ref() != f.of.Ref() || !src.Created.Equal(f.of.Created) || src.Ingest.Missing > 0 {
		return pieces, nil
	}
	if src.Open {
		src.Page.Pieces = nil // batchesIn gave those
	}
	for p, err := range src.Page.During(f.lf.OpenAnywhere(ctx, src.Groups), f.of.PagedTo(), math.MaxInt64) {
		if err != nil {
			return pieces, err
		}
		pieces = append(pieces, p)
	}
	return pieces, nil
}

// add notes the batches that some pieces make up, if the ingest's own pages do not have them.
func (f *Forgotten) add(pieces []replica.Piece) {
	in, paged, batches := f.of.Ingest, f.of.PagedTo(), map[int64][]replica.Piece{}
	for _, p := range pieces {
		if p.Box.From >= paged {
			index := (p.Box.From - in.Base) / in.BatchSamples
			batches[index] = append(batches[index], p)
		}
	}
	for index, batch := range batches {
		same := slices.IndexFunc(f.tries[index], func(try []replica.Piece) bool { return slices.EqualFunc(try, batch, sameRows) })
		if same < 0 {
			f.tries[index] = append(f.tries[index], batch)
		} else if batch[0].Sum != 0 { // which saves reading it
			f.tries[index][same] = batch
		}
	}
}

func sameRows(a, b replica.Piece) bool { return a.Copies[0].File.First() == b.Copies[0].File.First() }

// Batch returns the pieces of one of them, each with its sum and the copies that can be read.
// It returns none if the batch is not whole, or was sent twice with different samples: a person must then choose.
func (f *Forgotten) Batch(ctx context.Context, index int64) ([]replica.Piece, error) {
	tries, err := f.lf.distinctTries(ctx, f.of, f.tries[index], true)
	if err != nil || len(tries) != 1 {
		return nil, err
	}
	pieces := slices.Clone(tries[0])
	err = f.lf.Locate(ctx, f.of.Groups, pieces)
	if err == nil && slices.ContainsFunc(pieces, func(p replica.Piece) bool { return len(p.Copies) == 0 }) {
		err = replica.ErrNoCopy
	}
	return pieces, cmp.Or(err, ctx.Err())
}
