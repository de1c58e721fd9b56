package maintain

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// sorter moves to lost+found the files that a catalog restored with loss does not need.
type sorter struct {
	*Keeper
	restored *catalog.Entry // read once, since no node runs through a restore
}

func (s *sorter) step(ctx context.Context) (failure error) {
	if s.restored == nil {
		restored, err := s.versions.Catalog.Get(ctx, catalog.RestoredKey)
		if err != nil {
			return err
		}
		s.restored = &restored
	}
	if s.restored.Rev == 0 {
		return nil
	}
	for _, seg := range s.files.Local() {
		owners, err := seg.Unsorted(catalog.LastRestore(*s.restored))
		for _, owner := range owners {
			if e := s.sort(ctx, seg, owner); e != nil {
				err = e
			}
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

func (s *sorter) sort(ctx context.Context, seg *segment.Segment, id uint64) error {
	owners, err := s.versions.Owners(ctx, []uint64{id}, true)
	if err != nil {
		return err
	}
	o := owners[0]
	needed := map[segment.Name]bool{}
	err = s.eachFile(ctx, o, func(p replica.Piece, _ version.HoldingID) {
		needed[p.Copies[0].File], needed[p.Copies[1].File] = true, true
	})
	if err != nil {
		return err
	}
	defer s.doubted.add(id) // a file that comes back may have been dropped meanwhile
	// A live owner began after the restore.
	return seg.Sort(id, func(name segment.Name) bool { return o.Live || o.Old || needed[name] })
}
