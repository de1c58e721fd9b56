package table

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// maxShares bounds a signal's versions times its appends. Each version has a use key
// for every append before it, and a million keys take a catalog member a gigabyte.
const maxShares = 1 << 21

// roomToAppend refuses an append that the catalog could not bear.
func (s *Store) roomToAppend(ctx context.Context, base *layout) error {
	owners := len(base.Owners)
	if most := maxOwners(len(s.roster().nodes)); owners >= most {
		return errs.Invalid.Errorf("%s has had as many appends as one signal may, which is about %d: go on under a new name", base.Name, most)
	}
	most := maxShares / max(1, owners)
	if base.Version < int64(most) { // it cannot have more versions than its number
		return nil
	}
	kept, _, err := s.catalog.List(ctx, versionsOf(base.Name), catalog.ListOptions{Limit: most, KeysOnly: true})
	if err == nil && len(kept) >= most {
		err = errs.Invalid.Errorf("after so many appends %s may keep only %d versions: drop older ones, whose samples the latest also has, or go on under a new name", base.Name, most)
	}
	return err
}

// unsettled returns the owners that may have a file to spare when an ingest closes.
// Those of earlier appends have none, and naming them would have every node look
// again at the whole chain.
func (l *layout) unsettled() []uint64 {
	settled := map[uint64]bool{}
	for _, p := range l.listed {
		for _, c := range p.Copies {
			settled[c.File.Owner] = true
		}
	}
	for _, c := range l.Manifest.Copies { // a new one takes its place
		delete(settled, c.File.Owner)
	}
	return slices.DeleteFunc(slices.Clone(l.Owners), func(owner uint64) bool { return settled[owner] })
}
