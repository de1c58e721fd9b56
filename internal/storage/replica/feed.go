package replica

import (
	"context"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// feed is the bytes of a piece, which may still be being made, from start to end.
type feed struct {
	data     []byte
	imageOf  int64         // if data is a segment.Image, the size of the piece; otherwise 0
	crc      *uint32       // as in Target
	complete chan struct{} // closed when all are made

	mu      sync.Mutex
	made    int
	waiting map[chan struct{}]int // each is closed once so many bytes are made
}

func newFeed(data []byte, imageOf int64) *feed {
	return &feed{data: data, imageOf: imageOf, complete: make(chan struct{}), waiting: map[chan struct{}]int{}}
}

// ready returns a feed of bytes that are all made.
func ready(data []byte, crc *uint32) *feed {
	f := newFeed(data, 0)
	f.crc = crc
	f.advance(len(data))
	return f
}

// spoilt reports whether the bytes have lost the checksum that they came with.
func (f *feed) spoilt() bool { return f.crc != nil && crc32.ChecksumIEEE(f.data) != *f.crc }

// advance says that the first n bytes are made. It says that all are only once.
func (f *feed) advance(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for waiter, wanted := range f.waiting {
		if wanted <= n {
			close(waiter)
			delete(f.waiting, waiter)
		}
	}
	if f.made = n; n == len(f.data) {
		close(f.complete)
	}
}

// wanting returns nil if the first n bytes are made, and otherwise a channel that is closed when they are.
func (f *feed) wanting(n int) <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.made >= n {
		return nil
	}
	waiter := make(chan struct{})
	f.waiting[waiter] = n
	return waiter
}

// source is a feed as one copy draws on it. The wait for bytes to be made says nothing
// of that copy's link or disk, so it is kept out of their timings.
type source struct {
	*feed
	idle  atomic.Int64 // nanoseconds spent waiting
	meter *meter       // or nil
}

// open returns a reader from the start, which is a memory.Lender.
func (s *source) open(ctx context.Context) io.ReadCloser { return &cursor{source: s, ctx: ctx} }

// whole returns all the bytes, once they are made.
func (s *source) whole(ctx context.Context) ([]byte, error) {
	return (&cursor{source: s, ctx: ctx}).Lend(len(s.data))
}

type cursor struct {
	*source
	ctx context.Context
	at  int
}

func (c *cursor) Lend(n int) ([]byte, error) {
	if c.at == len(c.data) {
		return nil, io.EOF
	}
	end := min(c.at+n, len(c.data))
	if made := c.wanting(end); made != nil {
		c.meter.pause()
		began := monotonic.Now()
		select {
		case <-made:
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
		c.idle.Add(int64(time.Since(began)))
	}
	data := c.data[c.at:end]
	c.meter.resume(len(data))
	c.at = end
	return data, nil
}

func (c *cursor) Read(p []byte) (int, error) {
	data, err := c.Lend(len(p))
	return copy(p, data), err
}

func (c *cursor) Close() error { return nil }

// meter calls Hints.Local for each stretch in which a write has bytes in hand. A nil one does nothing.
type meter struct {
	mu    sync.Mutex
	begin func() (end func(bytes int64)) // nil once stopped
	end   func(bytes int64)              // nil between stretches
	bytes int64
}

// resume begins a stretch if none is open, and adds n bytes to it.
func (m *meter) resume(n int) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end == nil && m.begin != nil {
		m.end = m.begin()
	}
	m.bytes += int64(n)
}

func (m *meter) pause() {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.end != nil {
		m.end(m.bytes)
	}
	m.end, m.bytes = nil, 0
}

// stop ends the last stretch, whose bytes count only if the write succeeded.
func (m *meter) stop(written bool) {
	if m == nil {
		return
	}
	m.mu.Lock()
	if m.begin = nil; !written {
		m.bytes = 0
	}
	m.mu.Unlock()
	m.pause()
}
