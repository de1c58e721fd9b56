package rewrite

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A version that takes up the files of a base gives up its own for those rows. They may be the last good ones,
// so the base's are surveyed first, and again just before the commit.

// unshownIn returns the owners of the holdings in a base's chain whose files must be checked: those that the version does not use already, and that this mover has not checked.
func (m *rowMover) unshownIn(ctx context.Context, base version.HoldingID, v *version.Version) (upkeep.Owners, error) {
	unshown := upkeep.Owners{}
	own := &version.Holding{Ref: v.Ref(), Parent: v.Holding}
	for held, err := range m.versions.Chain(ctx, base) {
		// Both chains go back through the versions of one name. One that took up stripes while it was open has two holdings.
		for err == nil && own.ID != held.ID && own.Ref.Version >= held.Ref.Version && own.Parent != (version.HoldingID{}) {
			own, err = m.versions.Holding(ctx, own.Parent)
		}
		if err != nil || own.ID == held.ID || m.shown[held.ID.Owner] {
			return unshown, err
		}
		unshown[held.ID.Owner] = true
	}
	return unshown, nil
}

// showBase returns nil if the files that some owners wrote for a base are all there. It reads back none that this mover has written.
func (m *rowMover) showBase(ctx context.Context, base *version.Record, some upkeep.Owners, depth replica.Depth) error {
	if len(some) == 0 {
		return nil
	}
	groups, err := m.versions.Groups(ctx)
	if err != nil {
		return err
	}
	v := &version.Version{Record: *base, Groups: groups}
	files := filesAmong(v.All(), m.versions.Opener(ctx, m.class, groups), some.Wrote, func(p replica.Piece) bool {
		return some.Wrote(p) && (depth == replica.ByName || !m.written.Wrote(p))
	})
	return m.env.RacedOr(ctx, v, m.showWhole(replica.InBackground(ctx), v, v.Code(), files, depth, m.former.excuse))
}

// extend has w begin with the files of a base, in place of those that old has for the same rows.
// It returns a last check of those files, to be made just before the commit.
func (m *rowMover) extend(ctx context.Context, w *version.Mover, old *version.Version, base *version.Record) (lastLook func() error, _ error) {
	lastLook = func() error { return nil }
	if base == nil {
		return lastLook, nil
	}
	if err := w.Extend(ctx, base.Holding); err != nil || m.found != nil { // then old has lost its files
		return lastLook, err
	}
	unshown, err := m.unshownIn(ctx, base.Holding, old)
	//guard:base-reread replica.ByReread => replica.ByName
	for depth := replica.ByName; depth <= replica.ByReread && err == nil; depth++ {
		err = m.showBase(ctx, base, unshown, depth)
	}
	return func() error {
		//guard:base-whole m.showBase(ctx, base, unshown, replica.ByName) => error(nil)
		err := m.showBase(ctx, base, unshown, replica.ByName)
		for owner := range unshown {
			m.shown[owner] = err == nil
		}
		return err
	}, err
}
