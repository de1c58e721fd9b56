package replica

import (
	"cmp"
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Witness sums the stored bytes that some reads of boxes bring, so that their reader can tell whether to keep what it has made of them.
type Witness struct {
	mu     sync.Mutex
	pieces map[segment.Name]*witnessed
}

// witnessed is what has been seen of one piece.
type witnessed struct {
	Piece
	rows map[int]*witnessedRow // by their place in it
	// whole counts the rows that have been seen to their ends, and sum adds up their checksums.
	whole int
	sum   uint64
}

type witnessedRow struct {
	seen int64        // bytes from its start, with no hole
	hash *xxh3.Hasher // nil once it is whole
}

type witnessKey struct{}

// WithWitness returns a context whose reads of boxes are shown to a new Witness.
func WithWitness(ctx context.Context) (context.Context, *Witness) {
	w := &Witness{pieces: map[segment.Name]*witnessed{}}
	return context.WithValue(ctx, witnessKey{}, w), w
}

func witnessOf(ctx context.Context) *Witness {
	w, _ := ctx.Value(witnessKey{}).(*Witness)
	return w
}

// see takes the bytes of one of a piece's rows, from an offset in the piece on.
func (w *Witness) see(p *Piece, at int64, data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	name := p.Copies[0].File
	if w.pieces[name] == nil {
		w.pieces[name] = &witnessed{Piece: *p, rows: map[int]*witnessedRow{}}
	}
	piece, index, from := w.pieces[name], int(at/p.RowSize()), at%p.RowSize()
	if piece.rows[index] == nil {
		piece.rows[index] = &witnessedRow{hash: xxh3.New()}
	}
	row, end := piece.rows[index], from+int64(len(data))
	if from > row.seen || end <= row.seen {
		return
	}
	_, _ = row.hash.Write(data[row.seen-from:]) // it never fails
	row.seen = end
	if end == p.RowSize() {
		piece.whole++
		piece.sum += p.Box.RowChecksum(index, row.hash.Sum64())
		row.hash = nil
	}
}

// Verdict reports whether each piece that was read has been read whole. If one of those fails its Sum, its wrong copies are shunned, and the reading must be done again.
func (w *Witness) Verdict(ctx context.Context, s *Store) (vouched bool, _ error) {
	w.mu.Lock()
	vouched = true
	var wrong []Piece
	for _, p := range w.pieces {
		if p.whole < p.Box.Streams {
			vouched = false
		} else if p.sum != p.Sum {
			wrong = append(wrong, p.Piece)
		}
	}
	w.mu.Unlock()
	if len(wrong) == 0 {
		return vouched, nil
	}
	_, err := s.Survey(ctx, wrong, ByReread, EveryNode)
	return false, cmp.Or(err, errs.Unavailable.Errorf("the rows of box %+v didn't match their checksum as they were read", wrong[0].Box))
}
