package replica

import (
	"context"
	"hash/crc32"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const restorePath = "/node/replica/restore"

// restoring asks another node to Restore.
type restoring struct {
	Class segment.Class `json:"class"`
	Piece Piece         `json:"piece"`
	To    Copy          `json:"to"`
}

func (s *Store) restoreHere(ctx context.Context, r restoring) (struct{}, error) {
	return struct{}{}, s.Restore(ctx, r.Class, r.Piece, r.To)
}

// Restore makes a copy of p on this node, in place of any file of its name. p's copies
// may include that file, whose good pages then serve. A sealed piece is decoded if no copy has its very bytes.
func (s *Store) Restore(ctx context.Context, class segment.Class, p Piece, to Copy) error {
	seg, err := s.local(to.Segment)
	if err != nil {
		return err
	}
	ctx, cancel := seg.Awake(ctx) // a repair has no deadline
	defer cancel()
	err = s.WithCopyBuffer(ctx, p.Size, func(data []byte) error {
		if err := s.FetchSpan(ctx, class, p, segment.Span{To: p.Size}, data); err != nil {
			return err
		}
		store := func(data []byte) error { return s.replace(ctx, class, to, &source{feed: ready(data, nil)}) }
		//guard:restore-member-sum !p.Stripe.Members[p.Role].Has(data)
		if p.Stripe != nil && !p.IsUnwritten() && !p.Stripe.Members[p.Role].Has(data) {
			return s.decode(ctx, class, p.Stripe, p.Role, data, store)
		}
		return store(data)
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Overwrite makes a copy on any node, in place of any file of its name.
func (s *Store) Overwrite(ctx context.Context, to Copy, data []byte) error {
	return s.putWhole(ctx, segment.Interactive, to, ready(data, new(crc32.ChecksumIEEE(data))))
}

// putWhole is put for a copy that can go nowhere else. It replaces any file of that name, since a call that loses its reply is sent again.
func (s *Store) putWhole(ctx context.Context, class segment.Class, to Copy, from *feed) error {
	ctx, cancel := context.WithTimeout(ctx, s.writes.timeout(int64(len(from.data)), leastWriteTimeout)+hung)
	defer cancel()
	return s.replace(ctx, class, to, &source{feed: from})
}
