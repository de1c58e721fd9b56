package version

import (
	"context"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Owner is what decides the fate of an owner's files, all as of one revision.
type Owner struct {
	ID   uint64
	Live bool
	// Old is set if a version has, or lately had, these files in format 1. All of them are then kept.
	Old      bool
	Holdings map[HoldingID]*Holding
	// Restore is catalog.LastRestore.
	Restore int64
	// Unlinked says that lost+found may yet need links to files that nothing else does. See LinkedKey.
	Unlinked bool

	tail  []Batch
	notes []replica.Piece
}

// Owners reads up to 1,000 owners in one call. Without tails, Files must not be called for an owner with an open holding.
func (s *Store) Owners(ctx context.Context, ids []uint64, tails bool) ([]*Owner, error) {
	keys := []string{catalog.RestoredKey, LinkedKey}
	for _, id := range ids {
		if keys = append(keys, LiveKey(id), oldUsesOf(id), holdingsOf(id)); tails {
			keys = append(keys, TailOf(id), notesOf(id))
		}
	}
	found, err := s.Catalog.ListMany(ctx, keys...)
	if err != nil {
		return nil, err
	}
	var restores [2]int64 // that the first two keys name
	for i := range restores {
		if len(found[i]) > 0 {
			restores[i] = catalog.LastRestore(found[i][0])
		}
	}
	found = found[len(restores):]
	owners := make([]*Owner, len(ids))
	for i, id := range ids {
		own := found[i*len(found)/len(ids):]
		o := &Owner{ID: id, Live: len(own[0]) > 0, Old: len(own[1]) > 0, Restore: restores[0], Unlinked: restores[0] != restores[1]}
		if o.Holdings, err = decodeHoldings(own[2]); err == nil && tails {
			if o.tail, err = DecodeBatches(own[3]); err == nil {
				o.notes, err = decodeNotes(own[4])
			}
		}
		if owners[i] = o; err != nil {
			return nil, err
		}
	}
	return owners, nil
}

// Open reports whether the owner is an ingest, a load or a job whose holdings are open.
func (o *Owner) Open() bool {
	h := o.Holdings[HoldingID{Owner: o.ID}]
	return h != nil && h.Open
}

// Files yields the pieces and pages that one of the owner's holdings keeps. It opens only the owner's own pages.
func (o *Owner) Files(open manifest.Opener, h *Holding) iter.Seq2[replica.Piece, error] {
	own := func(p replica.Piece) bool { return p.Copies[0].File.Owner == o.ID }
	return func(yield func(replica.Piece, error) bool) {
		for p, err := range pageOf(h.Tree, o.tail, o.notes...).Files(open, func(c *manifest.Child) bool { return own(c.File) }) {
			if (err != nil || own(p)) && !yield(p, err) {
				return
			}
		}
	}
}

// Kept is Files for an opener that never fails. It says of each file whether it is a page.
func (o *Owner) Kept(open manifest.Opener, h *Holding) iter.Seq2[replica.Piece, bool] {
	return func(yield func(replica.Piece, bool) bool) {
		var page segment.Name // the last to be entered, which is yielded next
		enter := func(c *manifest.Child) bool {
			page = c.File.Copies[0].File
			return page.Owner == o.ID
		}
		for p := range pageOf(h.Tree, o.tail, o.notes...).Files(open, enter) { //nolint:errcheck // only opening a page can fail
			if name := p.Copies[0].File; name.Owner == o.ID && !yield(p, name == page) {
				return
			}
		}
	}
}
