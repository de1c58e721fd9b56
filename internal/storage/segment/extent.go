package segment

import (
	"context"
	"errors"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

// A spinning disk takes as long to find a mebibyte as to read two, and as long again to find their checksums. So on a disk that seeks,
// the first read of a file brings a whole extent into the kernel's page cache, and later reads find it there: those of a job's other
// tasks and stages, and the later windows of a seal. That takes only memory which nothing else wants. Every read still checks its pages.

const (
	// extentSize is that of a usual piece. A small read may have to wait for one extent.
	extentSize = 8 << 20
	// rememberedExtents is how many a segment keeps accounts of.
	rememberedExtents = 4096
)

// extent returns the bytes of the file that are read together with the data at an offset.
// The last extent is up to half as long again, and ends with the trailer.
func (l layout) extent(at int64) Span {
	last := max(0, int64(l)-extentSize/2) / extentSize * extentSize
	if from := at - at%extentSize; from < last {
		return Span{from, from + extentSize}
	}
	return Span{last, l.storedSize()}
}

// sumsOf returns where the first checksums of some whole pages are.
func (l layout) sumsOf(at, size int64) Span {
	from := int64(l) + at/PageSize*sumSize
	return Span{from, from + pages(size)*sumSize}
}

type extentKey struct {
	file Name
	from int64
}

// extents sees that readers share the loading of an extent, and that a page cache which is too small does not multiply their reads.
type extents struct {
	mu      sync.Mutex
	loading map[extentKey]chan struct{}
	// owed has, for an extent that was loaded, how many more of its bytes must be wanted before it may be loaded again.
	owed *lru.Cache[extentKey, int64]
}

func newExtents() *extents {
	owed, _ := lru.New[extentKey, int64](rememberedExtents) // only a size below 1 is refused
	return &extents{loading: map[extentKey]chan struct{}{}, owed: owed}
}

// want notes that some bytes of an extent have been read.
func (e *extents) want(key extentKey, bytes int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if owed, ok := e.owed.Peek(key); ok && owed > bytes {
		e.owed.Add(key, owed-bytes)
	} else if ok {
		e.owed.Remove(key)
	}
}

// load runs read, which loads an extent of some size, or waits for another caller's. Unless forced, it does neither while bytes are owed.
func (e *extents) load(ctx context.Context, key extentKey, size int64, forced bool, read func() error) error {
	e.mu.Lock()
	if loaded := e.loading[key]; loaded != nil {
		e.mu.Unlock()
		select {
		case <-loaded:
			return errShared
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !forced && e.owed.Contains(key) {
		e.mu.Unlock()
		return nil
	}
	loaded := make(chan struct{})
	e.loading[key] = loaded
	e.mu.Unlock()

	err := read()
	e.mu.Lock()
	defer e.mu.Unlock()
	if err == nil {
		e.owed.Add(key, size/2)
	}
	delete(e.loading, key)
	close(loaded)
	return err
}

// errShared says that another caller has tried to load an extent. It may have given up.
var errShared = errors.New("another read was loading that extent")

// loadCached is load for a disk that seeks. If it can't have the pages from the page cache it returns false, and they must be read plainly.
// A user's read has an extent loaded only if it wants much of that.
func (s *Segment) loadCached(ctx context.Context, c Class, r *reader, data []byte, at int64) (ok bool) {
	size, extent := int64(len(data)), r.layout.extent(at)
	key, length := extentKey{r.name, extent.From}, extent.To-extent.From
	sums := r.layout.sumsOf(at, size)
	defer s.extents.want(key, size)
	cached := func() bool { return r.file.Cached(at, at+size) }
	for tried := r.piecemeal || c == Interactive && r.wanted < extentSize/2; !cached(); {
		if tried {
			return false
		}
		err := s.extents.load(ctx, key, length, r.rereading, func() error { return s.loadExtent(ctx, c, r, extent) })
		tried = !errors.Is(err, errShared)
		r.piecemeal = tried && err != nil // a bad sector would hold up every try
	}
	if c != Interactive {
		priority.Yield(ctx)
	}
	return r.file.Cached(sums.From, sums.To) && ctx.Err() == nil && r.verified(data, at) == nil
}

// loadExtent takes its turn as a long operation.
func (s *Segment) loadExtent(ctx context.Context, c Class, r *reader, extent Span) error {
	return s.queue.doLong(ctx, c, extent.To-extent.From, func() error {
		s.reads.begun.Add(1)
		defer s.reads.ended.Add(1)
		began := monotonic.Now()
		if s.flaws.of(r.name) != nil {
			return errUnreadable
		}
		read, err := r.file.Cache(extent)
		s.flaws.note(r.name, err)
		if err == nil && read >= leastDirect {
			s.timeRead(began, read)
		}
		return err
	})
}
