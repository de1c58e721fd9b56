package replica

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Restore makes a copy of p on this node, in place of any file of its name. p's copies
// may include that file, whose good pages then serve.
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
		return s.put(ctx, class, to, true, &source{feed: ready(data)})
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Overwrite makes a copy on any node, in place of any file of its name.
func (s *Store) Overwrite(ctx context.Context, to Copy, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s.writes.timeout(int64(len(data)), leastWriteTimeout)+hung)
	defer cancel()
	return s.put(ctx, segment.Interactive, to, true, &source{feed: ready(data)})
}
