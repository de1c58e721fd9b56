package replica

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"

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
		right, err := s.FetchVerified(ctx, class, p, data)
		if errors.Is(err, ErrEveryCopyBad) && p.Stripe == nil && slices.Contains(p.Copies, to) {
			if whole, ok := s.pieceTogether(ctx, class, p, to, data); ok {
				right, err = whole, nil
			}
		}
		if err != nil {
			return err
		}
		return s.replace(ctx, class, to, &source{feed: ready(right.data, &right.crc)})
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// pieceTogether is for a piece of which some pages are bad in every copy. It takes the other pages from any copy, and then tries the parity of the one here.
func (s *Store) pieceTogether(ctx context.Context, class segment.Class, p Piece, here Copy, data []byte) (_ Verified, ok bool) {
	seg := s.segments[here.Segment]
	if !seg.IsRotten(here.File) {
		return Verified{}, false
	}
	lacks := map[int64]bool{}
	for at := int64(0); at < p.Size; at += segment.PageSize {
		left, err := s.fetchCopies(ctx, class, p.Copies, byteRange(p, segment.Span{From: at, To: p.Size}), [][]byte{data[at:]}, detour{})
		if err == nil {
			break
		} else if !errors.Is(err, ErrEveryCopyBad) || len(lacks) == segment.MostRestored(p.Size) {
			return Verified{}, false
		}
		at = (p.Size - totalLen(left)) / segment.PageSize * segment.PageSize
		lacks[at] = true
	}
	if !seg.FillPages(ctx, here.File, data, lacks) {
		return Verified{}, false
	}
	return p.Verify(data)
}

// PutBack makes a copy of stored rows on any node, in place of any file of its name.
func (s *Store) PutBack(ctx context.Context, to Copy, right Verified) error {
	return s.putWhole(ctx, segment.Interactive, to, ready(right.data, &right.crc))
}

// Overwrite is PutBack for bytes that come from a client.
func (s *Store) Overwrite(ctx context.Context, to Copy, data []byte) error {
	return s.PutBack(ctx, to, Verified{data, crc32.ChecksumIEEE(data)})
}

// putWhole is put for a copy that can go nowhere else. It replaces any file of that name, since a call that loses its reply is sent again.
func (s *Store) putWhole(ctx context.Context, class segment.Class, to Copy, from *feed) error {
	ctx, cancel := context.WithTimeout(ctx, s.writes.timeout(int64(len(from.data)), leastWriteTimeout)+hung)
	defer cancel()
	return s.replace(ctx, class, to, &source{feed: from})
}
