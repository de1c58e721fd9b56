//go:build linux

package main

import (
	"slices"
	"sync"
	"time"
)

// The model of a disk errs in the disk's favour:
//
//   - A read that continues the last one is served first and needs no seek, and an idle head reads ahead.
//     A short skip forwards costs only its bytes. Other reads are served in order.
//   - Writes go into the drive's cache, from which each file's dirty bytes are written with one seek.
//   - A sync writes out the whole cache, and then takes syncTime. All the syncs that are waiting share it.
//   - Every file is one extent, and names and inodes are in memory, so opening, linking and removing are free.
const (
	bytesPerSecond = 200e6
	seekTime       = 8 * time.Millisecond
	syncTime       = 30 * time.Millisecond
	cacheBytes     = 64 << 20
	readAhead      = 2 << 20
	// longestRun bounds the bytes of one file that may pass other requests.
	longestRun = 16 << 20
)

func transferTime(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

// tally is what some heads have done.
type tally struct {
	read, written, seeks, flushes int64
	moving, seeking, syncing      time.Duration
}

func (t *tally) add(o tally) {
	*t = tally{t.read + o.read, t.written + o.written, t.seeks + o.seeks, t.flushes + o.flushes, t.moving + o.moving, t.seeking + o.seeking, t.syncing + o.syncing}
}

func (t tally) busy() time.Duration { return t.moving + t.seeking + t.syncing }

// extent is some bytes of a file.
type extent struct {
	file     uint64
	at, size int64
}

// request is a read, or a sync if it has no size.
type request struct {
	extent
	came time.Time
	done chan struct{}
}

// head serves one disk's requests, one at a time, and makes their callers wait as long as a real one would.
type head struct {
	mu      sync.Mutex
	changed *sync.Cond
	stopped bool
	queue   []*request
	dirty   []extent // the oldest first
	cached  int64    // their bytes
	tally   tally

	file    uint64 // that it is in, or 0
	at, run int64  // its offset there, and the bytes since its last seek
	reading bool   // its last move was a read
	free    time.Time
}

func newHead() *head {
	h := &head{}
	h.changed = sync.NewCond(&h.mu)
	go h.serve()
	return h
}

func (h *head) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stopped = true
	h.changed.Broadcast()
}

// take returns what the head has done since the last call.
func (h *head) take() (t tally) {
	h.mu.Lock()
	defer h.mu.Unlock()
	t, h.tally = h.tally, tally{}
	return t
}

func (h *head) sync() { h.read(extent{}) }

func (h *head) read(e extent) {
	r := &request{e, time.Now(), make(chan struct{})}
	h.mu.Lock()
	h.queue, h.tally.read = append(h.queue, r), h.tally.read+e.size
	h.changed.Broadcast()
	h.mu.Unlock()
	<-r.done
}

// write returns once the bytes are in the drive's cache.
func (h *head) write(e extent) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.cached >= cacheBytes {
		h.changed.Wait()
	}
	if i := h.dirtyOf(e.file); i >= 0 {
		h.dirty[i].at, h.dirty[i].size = min(h.dirty[i].at, e.at), h.dirty[i].size+e.size
	} else {
		h.dirty = append(h.dirty, e)
	}
	h.cached, h.tally.written = h.cached+e.size, h.tally.written+e.size
	h.changed.Broadcast()
}

func (h *head) dirtyOf(file uint64) int {
	return slices.IndexFunc(h.dirty, func(e extent) bool { return e.file == file })
}

func (h *head) serve() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for !h.stopped {
		switch {
		case len(h.dirty) > 0 && (len(h.queue) == 0 || h.cached >= cacheBytes):
			h.writeOut(max(0, h.dirtyOf(h.file)))
		case len(h.queue) == 0:
			h.changed.Wait()
		default:
			if i := h.next(); h.queue[i].size == 0 {
				h.flush()
			} else {
				h.serveRead(i)
			}
		}
	}
}

// next returns the request to serve: the nearest read ahead in the head's file, or else the oldest, or a read just before that.
func (h *head) next() int {
	lowest := func(file uint64, from, to int64) int {
		best := -1
		for i, r := range h.queue {
			if r.size > 0 && r.file == file && from <= r.at && r.at < to && (best < 0 || r.at < h.queue[best].at) {
				best = i
			}
		}
		return best
	}
	if i := lowest(h.file, h.at, h.at+readAhead/2); i >= 0 && h.run < longestRun {
		return i
	}
	oldest := h.queue[0]
	return max(0, lowest(oldest.file, oldest.at-2*readAhead, oldest.at+1))
}

func (h *head) serveRead(i int) {
	r, from := h.queue[i], h.queue[i].came
	h.queue = slices.Delete(h.queue, i, i+1)
	if h.reading && r.file == h.file && r.at == h.at {
		from = from.Add(-transferTime(readAhead))
	}
	h.reading = true
	h.spend(from, h.pass(r.extent))
	close(r.done)
}

func (h *head) writeOut(i int) {
	const overslept = 2 * time.Millisecond // which is not the head's time
	e := h.dirty[i]
	h.dirty, h.reading = slices.Delete(h.dirty, i, i+1), false
	h.spend(time.Now().Add(-overslept), h.pass(e))
	h.cached -= e.size
	h.changed.Broadcast()
}

// flush serves all the syncs that are waiting.
func (h *head) flush() {
	syncs := slices.DeleteFunc(slices.Clone(h.queue), func(r *request) bool { return r.size > 0 })
	h.queue = slices.DeleteFunc(h.queue, func(r *request) bool { return r.size == 0 })
	for range len(h.dirty) {
		h.writeOut(0)
	}
	h.tally.add(tally{flushes: 1, syncing: syncTime})
	h.file, h.reading = 0, false // it goes to the journal
	h.spend(syncs[0].came, syncTime)
	for _, r := range syncs {
		close(r.done)
	}
}

// pass moves the head over an extent, and returns how long that takes.
func (h *head) pass(e extent) time.Duration {
	t := tally{moving: transferTime(e.size), seeking: transferTime(e.at - h.at)}
	if e.file != h.file || e.at < h.at || t.seeking >= seekTime {
		t.seeks, t.seeking, h.run = 1, seekTime, 0
	}
	h.file, h.at, h.run = e.file, e.at+e.size, h.run+e.size
	h.tally.add(t)
	return t.busy()
}

// spend waits, without the lock, for work that could begin from some time on. Oversleeping is not charged to the next work.
func (h *head) spend(from time.Time, took time.Duration) {
	if h.free.Before(from) {
		h.free = from
	}
	h.free = h.free.Add(took)
	h.mu.Unlock()
	defer h.mu.Lock()
	time.Sleep(time.Until(h.free))
}
