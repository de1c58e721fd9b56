package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	preservePath = "/node/maintain/preserve"
	// linkedKey holds the last restore after which every node's lostLinker has made a pass.
	linkedKey = "table/linked"
)

// lostLinker links into lost+found the files that an append there shares with a listed version, which may be dropped or moved.
// Each node does that for the top pages that it has. After a restore with loss, nothing is collected until all have.
type lostLinker struct {
	*Keeper
	linked atomic.Pointer[lostPass] // the last pass that succeeded
	// released is set once this node knows that files may be collected.
	released atomic.Bool
}

func (l *lostLinker) step(ctx context.Context) error {
	pass, due := l.passAfter(l.linked.Load())
	if !due && l.released.Load() {
		return nil
	}
	entries, err := l.versions.Catalog.GetMany(ctx, catalog.RestoredKey, linkedKey)
	if err != nil {
		return err
	}
	restore := catalog.LastRestore(entries[0])
	if l.released.Store(catalog.LastRestore(entries[1]) == restore); !due || l.unsorted(restore) {
		return nil
	}
	tops, _ := l.lostHere(ctx, lostQuery{Restore: restore}) // it never fails
	entered := map[segment.Name]bool{}
	for _, top := range tops.Files {
		// A page that is torn or gone leaves no whole version to keep.
		if err := l.link(ctx, top, entered); err != nil && !errors.Is(err, replica.ErrEveryCopyBad) && errs.From(err).Kind == errs.Unavailable {
			return err
		}
	}
	if ctx.Err() == nil {
		l.linked.Store(&pass)
	}
	return nil
}

// link preserves the files of other owners that a top page lists, but for those under the pages that have been entered.
func (l *lostLinker) link(ctx context.Context, top replica.Piece, entered map[segment.Name]bool) error {
	src, err := l.readFound(ctx, top)
	if err != nil || src.Ingest == nil || !src.Open && l.hasWhole(ctx, src) {
		return err
	}
	owner := top.Copies[0].File.Owner
	enter := func(c *manifest.Child) bool {
		name := c.File.Copies[0].File
		first := !entered[name]
		entered[name] = !first || name.Owner != owner // the files of its own pages are passed over here, and another may share them
		return first
	}
	for pieces, unread := range manifest.Chunks(src.page.Files(l.openAnywhere(ctx, src.groups), enter), version.Chunk) {
		var shared []sought
		for _, p := range pieces {
			for _, c := range p.Copies {
				if c.File.Owner != owner {
					shared = append(shared, sought{c.File, p.Size})
				}
			}
		}
		if err := cmp.Or(l.preserve(ctx, slices.Compact(shared)), unread); err != nil {
			return err
		}
	}
	return nil
}

// preserve has every node link its copies of some files. One node may miss that, since lostKeeper makes a second copy from the first.
func (l *lostLinker) preserve(ctx context.Context, files []sought) error {
	if _, silent := askAll[struct{}](ctx, l.Keeper, preservePath, files); len(silent) >= replica.Copies {
		return errs.Unavailable.Errorf("nodes %v may have files that lost+found needs: start or remove them", silent)
	}
	return nil
}

func (k *Keeper) preserveHere(_ context.Context, files []sought) (none struct{}, err error) {
	for _, seg := range k.files.Local() {
		var names []segment.Name
		for _, f := range files {
			if seg.Has(f.Name, f.Size) && !seg.IsLost(f.Name) {
				names = append(names, f.Name)
			}
		}
		if len(names) > 0 {
			err = cmp.Or(err, seg.Preserve(names...))
		}
	}
	return none, err
}

// release lets the collectors go on after a restore. One node may be out, since another has each of its top pages.
func (l *lostLinker) release(ctx context.Context) error {
	if l.released.Load() || l.linked.Load() == nil {
		return nil
	}
	d, err := l.doubts(ctx)
	if err != nil {
		return err
	}
	all, err := l.lostEveryone(ctx, nil)
	if err != nil || all.Unlinked {
		return err
	}
	if segments, nodes := all.needed(d); all.hidden(nodes) {
		return errs.Unavailable.Errorf("no file is deleted until lost+found has been searched on segments %v of nodes %v: bring them back, replace the disks, or remove the nodes", segments, nodes)
	}
	return l.versions.Commit(ctx, nil, catalog.PutJSON(linkedKey, all.spared.Restore))
}
