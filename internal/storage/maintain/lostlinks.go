package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A restored catalog may list a version from before it was converted, or otherwise given links. Drains and rebuilds
// in the lost history followed only those links, so the last copies of its files may be in lost+found, under other names.

const lostLinksPath = "/node/maintain/lost-links"

// lostLinksHere returns the files in this node's lost+found that were written under some names.
func (k *Keeper) lostLinksHere(_ context.Context, firsts []segment.Name) (links []replica.Copy, _ error) {
	for id, seg := range k.files.Local() {
		for _, name := range seg.LostLinks(firsts) {
			links = append(links, replica.Copy{Site: k.site(id), File: name})
		}
	}
	return links, nil
}

// lostLinks returns, for each piece of a survey that has no copy left, the links to its files in any node's lost+found.
func (k *Keeper) lostLinks(ctx context.Context, chunk surveyed) ([][]replica.Copy, error) {
	links, pieceOf := make([][]replica.Copy, len(chunk.pieces)), map[segment.Name]int{}
	for i, p := range chunk.pieces {
		for _, c := range p.Copies {
			if replica.AllGone(chunk.found[i]) {
				pieceOf[c.File.First()] = i
			}
		}
	}
	if len(pieceOf) == 0 {
		return links, nil
	}
	restored, err := k.versions.Catalog.Get(ctx, catalog.RestoredKey)
	if err != nil || restored.Rev == 0 {
		return links, err
	}
	replies, _ := askAll[[]replica.Copy](ctx, k, lostLinksPath, slices.Collect(maps.Keys(pieceOf)))
	for _, c := range slices.Concat(slices.Collect(maps.Values(replies))...) {
		i := pieceOf[c.File.First()]
		links[i] = append(links[i], c)
	}
	return links, nil
}

// rowsOf identifies the rows of a version.
type rowsOf struct{ name, checksum string }

// ListedInLost returns a version's pieces as some manifest in lost+found lists them, or nil if none does.
func (k *Keeper) ListedInLost(ctx context.Context, r *version.Record) ([]replica.Piece, error) {
	files, _, err := k.lostEverywhere(ctx, nil)
	if err != nil {
		return nil, err
	}
	wanted := rowsOf{r.Name, r.Checksum}
	for name, file := range files {
		if known, ok := k.lostTops.Get(name); ok && known != wanted || version.IsNote(name) {
			continue
		}
		src, err := k.readFound(ctx, file)
		if err != nil {
			continue
		}
		if k.lostTops.Add(name, rowsOf{src.Name, src.Checksum}); (rowsOf{src.Name, src.Checksum}) != wanted {
			continue
		}
		var pieces []replica.Piece
		for p, unread := range src.page.All(k.openAnywhere(ctx, src.groups)) {
			pieces, err = append(pieces, p), errors.Join(err, unread)
		}
		if err == nil {
			return pieces, nil
		}
	}
	return nil, ctx.Err()
}
