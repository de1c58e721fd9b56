package replica

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Writer stores a piece while it is being made. It holds the whole piece until the end, so a slow
// disk or link never holds up its caller before Close, and a copy that fails can begin again elsewhere.
// It is for one goroutine, which must call Close or Abort.
type Writer struct {
	image  *segment.Image
	feed   *feed
	rows   rowSummer
	filled int // bytes passed on
	given  int // bytes that Next has returned
	// cleared is how far the room has been zeroed, which brings it into the cache without reading it from memory.
	cleared int
	cancel  context.CancelFunc
	begin   func() // starts the copies, unless it has already

	done  chan struct{} // guards the rest, and is closed only after begin
	piece Piece
	err   error
}

// mostEarly bounds the pieces that are written before they are complete. A search may make a thousand in each
// task, and each has a file and a connection open here and on another node. The limit on those is the process's.
const mostEarly = 512

var earlyWrites = semaphore.NewWeighted(mostEarly)

// StreamPiece is WritePiece for size bytes of rows that are made a little at a time.
// They get their sums and parity while they are in cache, and written and sent while the rest are made.
// While mostEarly others are, the writing waits for Close. So it does if the disks spin, since each part would cost a seek.
func (s *Store) StreamPiece(ctx context.Context, owner string, box signal.Box, size int64, hints Hints) (*Writer, error) {
	if err := checkRows(box, size); err != nil {
		return nil, err
	}
	p, name := Piece{Box: box, Size: size}, NewName(OwnerID(owner))
	image := segment.NewImage(name, size)
	ctx, cancel := context.WithCancel(ctx)
	w := &Writer{image: image, feed: newFeed(image.Bytes, size), rows: rowSummer{piece: p}, cancel: cancel, done: make(chan struct{})}
	early := !s.spins.Load() && earlyWrites.TryAcquire(1)
	write := func() {
		defer close(w.done)
		if early {
			defer earlyWrites.Release(1)
		}
		if w.err = ctx.Err(); w.err == nil {
			w.piece, w.err = s.write(ctx, segment.Job, name, p, w.feed, Target{hints: hints, deferSync: true}, func() uint64 { return w.rows.sum })
		}
	}
	if w.begin = sync.OnceFunc(func() { go write() }); early {
		w.begin()
	}
	return w, nil
}

// Next returns room for the next n bytes, which must be filled before the next call. It never waits.
func (w *Writer) Next(n int) ([]byte, error) {
	if n < 0 || n > int(w.feed.imageOf)-w.given {
		return nil, errs.Invalid.Errorf("%d more bytes do not fit in a piece of %d, after %d", n, w.feed.imageOf, w.given)
	}
	if w.given-w.filled >= leastStep {
		w.pass()
	}
	select {
	case <-w.done:
		if w.err != nil {
			return nil, w.err
		}
	default:
	}
	if w.given += n; w.given > w.cleared {
		w.cleared = min(w.given+leastStep, int(w.feed.imageOf))
		clear(w.feed.data[w.given:w.cleared])
	}
	return w.feed.data[w.given-n : w.given : w.given], nil
}

const (
	// leastStep is the fewest bytes that are worth summing. They are then still in a near cache.
	leastStep = segment.CoverStep
	// feedStep is the fewest that are worth waking the copies' threads for, which interrupt the arithmetic.
	feedStep = 2 << 20
)

func (w *Writer) pass() {
	if w.given > w.filled {
		_, _ = w.rows.Write(w.feed.data[w.filled:w.given]) // it never fails
		w.filled = w.given
		made := w.image.Cover(w.filled)
		if made < len(w.feed.data) {
			made -= made % feedStep
		}
		w.feed.advance(made)
	}
}

// Close returns the piece once its copies are written.
func (w *Writer) Close() (Piece, error) {
	defer w.Abort()
	if w.given < int(w.feed.imageOf) {
		return Piece{}, errs.Invalid.Errorf("a piece of %d bytes was closed after %d", w.feed.imageOf, w.given)
	}
	w.pass()
	w.begin()
	<-w.done
	return w.piece, w.err
}

// Abort gives up the piece, and takes back the room that Next returned. After Close it does nothing.
func (w *Writer) Abort() {
	w.cancel()
	w.begin()
	<-w.done
	w.image.Release()
}
