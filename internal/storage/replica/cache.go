package replica

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	// CacheLasts is how long a cached piece is kept after it was last read.
	CacheLasts = time.Hour
	// CacheShare is the part of its free disk that a node's cache may take.
	CacheShare = 0.1
	// MostCached bounds the pieces in a node's cache, each of which is an open file.
	MostCached = 4096

	// cacheShutFor is how long a cache stays empty for a writer, or readers would take the room before it could.
	cacheShutFor = 10 * time.Minute

	cachePage  = 16 << 10 // bytes under one checksum
	cacheChunk = 16 * cachePage
)

var errNoCacheRoom = errs.Overloaded.Errorf("the node has no room for a cached piece")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// cache keeps copies of other nodes' pieces, and those that it has decoded, in files that have no name and so end with
// the process. They count as no copy: any failure here sends the reader to the real ones.
type cache struct {
	dirs    []string
	scratch disk.Scratch

	mu     sync.Mutex
	pieces map[cacheKey]*cached
	bytes  int64
	// shut is when a writer last asked for its room, and emptied when it last had some to give.
	shut, emptied time.Time
}

// cacheKey names a piece's contents, which never change.
type cacheKey struct {
	file segment.Name
	sum  uint64
	// decoded keeps a decoder's entry apart from a home's, which may be waiting for it.
	decoded bool
}

// supplier gets the whole of a piece, and runs keep on it. It must bound the memory of all its calls together.
// Its context ends once the piece has had no reader for homeTimeout.
type supplier func(ctx context.Context, keep func([]byte) error) error

type cached struct {
	size   int64
	expiry *time.Timer
	// abandon ends the fill.
	abandon context.CancelFunc

	// These are guarded by the cache's lock. users counts the readers, and the fill until it ends. The file is closed once it is removed and has none.
	read    time.Time
	users   int
	removed bool

	// The rest is set before filled is closed.
	filled chan struct{}
	file   disk.ScratchFile
	sums   []uint32 // by page
	err    error
}

// read writes some spans of a piece to w. The first to ask for a piece fetches it whole,
// and the others wait for that.
func (c *cache) read(ctx context.Context, key cacheKey, size int64, spans []segment.Span, w io.Writer, fetch supplier) error {
	c.mu.Lock()
	e := c.pieces[key]
	if e == nil && time.Since(c.shut) < cacheShutFor {
		c.mu.Unlock()
		return errNoCacheRoom
	}
	if e == nil {
		e = c.beginFill(ctx, key, size, fetch)
	}
	e.read, e.users = monotonic.Now(), e.users+1
	e.expiry.Reset(CacheLasts)
	c.mu.Unlock()
	defer c.leave(e)
	select {
	case <-e.filled:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if e.err != nil {
		return e.err
	}
	err := e.copyTo(w, spans)
	if errors.Is(err, errs.Corrupt) {
		slog.Warn("dropped a cached piece", "cause", err)
		c.evict(key, e)
	}
	return err
}

// beginFill enters a piece, and fetches it. That outlasts a reader that gives up, as most do before they ask again with more patience. The lock is held.
func (c *cache) beginFill(ctx context.Context, key cacheKey, size int64, fetch supplier) *cached {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	e := &cached{size: size, abandon: cancel, users: 1, filled: make(chan struct{})}
	e.expiry = time.AfterFunc(CacheLasts, func() { c.evict(key, e) })
	c.pieces[key], c.bytes = e, c.bytes+size
	go func() {
		defer cancel()
		if e.err = c.fill(ctx, e, fetch); e.err != nil {
			if ctx.Err() != nil { // its readers have not been cancelled
				e.err = errNoCacheRoom
			}
			slog.Debug("a piece was not cached", "cause", e.err)
			c.evict(key, e)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		close(e.filled)
		e.expiry.Reset(CacheLasts)
		c.leaveLocked(e)
	}()
	return e
}

func (c *cache) leave(e *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaveLocked(e)
}

func (c *cache) leaveLocked(e *cached) {
	e.users--
	select {
	case <-e.filled:
		e.closeIfUnused()
	default:
		if e.users == 1 { // only the fill is left
			e.expiry.Reset(homeTimeout)
		}
	}
}

func (e *cached) closeIfUnused() {
	if e.removed && e.users == 0 {
		e.expiry.Stop()
		if e.file != nil {
			go e.file.Close() //nolint:errcheck // it has no name
		}
	}
}

// has reports whether a piece is cached, or on its way.
func (c *cache) has(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pieces[key] != nil
}

func (c *cache) fill(ctx context.Context, e *cached, fetch supplier) error {
	if len(c.dirs) == 0 {
		return errs.Unavailable.Errorf("the node has no disk for a cache")
	}
	dir := c.dirs[rand.IntN(len(c.dirs))]
	var err error
	if e.file, err = c.scratch.Create(dir); err != nil { // first, since it does not wait for a hung disk
		return err
	}
	free, _, err := disk.Space(dir)
	if err != nil {
		return err
	}
	if !c.makeRoom(e, free) {
		return errNoCacheRoom
	}
	return fetch(ctx, func(data []byte) error {
		for page := range slices.Chunk(data, cachePage) {
			e.sums = append(e.sums, crc32.Checksum(page, castagnoli))
		}
		_, err := e.file.Write(data)
		return err
	})
}

// makeRoom evicts the pieces that were read longest ago, and reports whether a new one may stay.
// It spares those that are being read or fetched, which would only be fetched again.
func (c *cache) makeRoom(added *cached, free int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	most := int64(CacheShare * float64(free+c.bytes-added.size))
	for added.size <= most && (c.bytes > most || len(c.pieces) > MostCached) {
		var oldest *cached
		var key cacheKey
		for k, e := range c.pieces {
			if e.users == 0 && (oldest == nil || e.read.Before(oldest.read)) {
				key, oldest = k, e
			}
		}
		if oldest == nil {
			return false
		}
		c.remove(key, oldest)
	}
	return added.size <= most
}

// empty gives up every piece, and returns when it last had any to give.
func (c *cache) empty() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shut = monotonic.Now()
	for key, e := range c.pieces {
		c.remove(key, e)
		c.emptied = c.shut
	}
	return c.emptied
}

func (c *cache) evict(key cacheKey, e *cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pieces[key] == e {
		c.remove(key, e)
	}
}

// remove frees a piece once those who are reading it have done, and fails those who are waiting for it. The lock is held.
func (c *cache) remove(key cacheKey, e *cached) {
	delete(c.pieces, key)
	c.bytes, e.removed = c.bytes-e.size, true
	e.abandon()
	e.closeIfUnused()
}

// copyTo writes only bytes whose pages have passed their checksums.
func (e *cached) copyTo(w io.Writer, spans []segment.Span) error {
	buffer := memory.Get(cacheChunk)
	defer buffer.Release()
	var held segment.Span // what the buffer has
	for _, span := range spans {
		if span.From < 0 || span.To > e.size {
			return errs.Invalid.Errorf("bytes %d to %d are not in a piece of %d", span.From, span.To, e.size)
		}
		for span.From < span.To {
			if span.From < held.From || span.From >= held.To {
				held.From = span.From / cachePage * cachePage
				held.To = min(e.size, held.From+cacheChunk, (span.To+cachePage-1)/cachePage*cachePage)
				if err := e.readPages(buffer.Bytes[:held.To-held.From], held.From); err != nil {
					return err
				}
			}
			n, err := w.Write(buffer.Bytes[span.From-held.From : min(span.To, held.To)-held.From])
			if span.From += int64(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *cached) readPages(dst []byte, at int64) error {
	if _, err := e.file.ReadAt(dst, at); err != nil {
		return errs.Corrupt.Errorf("reading a cached piece: %w", err)
	}
	for page := range slices.Chunk(dst, cachePage) {
		if crc32.Checksum(page, castagnoli) != e.sums[at/cachePage] {
			return errs.Corrupt.Errorf("a cached piece fails its checksum at byte %d", at)
		}
		at += cachePage
	}
	return nil
}
