package worker

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A node's overlaps take one part in overlapShare of its budget at most, beyond that budget.
const overlapShare = 16

// overlaps lets two tasks of a node fetch a Shared part only once between them. The first to ask
// fetches it and leaves a copy, which the second takes. Copies that nobody takes go when room is short.
type overlaps struct {
	budget int

	mu      sync.Mutex
	offered map[overlapKey]spot
	lots    []*lot // those with any part on offer, the oldest first
	bytes   int    // of those
}

type overlapKey struct {
	run *run
	flow.Part
}

// A lot is the copies that one task leaves.
type lot struct {
	run    *run
	parts  []flow.Part
	buffer *memory.Buffer
	// done is closed when its task's fetch has ended. The buffer is then filled, unless that failed.
	done   chan struct{}
	filled bool

	// Guarded by the lock. The buffer lasts until both are 0.
	offered int // parts
	users   int // tasks
}

// A spot is where a part's copy is. The zero value is nowhere.
type spot struct {
	*lot
	offset int
}

// claim returns a spot for each part that is worth sharing. Those of other tasks' lots are taken off offer. The
// rest are in own, which the caller must settle unless it is nil. All the spots are good until release is called.
func (o *overlaps) claim(r *run, parts []flow.Part, far func(i int) bool) (spots []spot, own *lot, release func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	spots, own = make([]spot, len(parts)), &lot{run: r, done: make(chan struct{}), users: 1}
	used, size := []*lot{}, 0
	for i, part := range parts {
		if !part.Shared || part.Bytes <= 0 || !far(i) {
			continue
		}
		key := overlapKey{r, part}
		if s, ok := o.offered[key]; !ok && size+part.Bytes <= o.budget/2 {
			spots[i], own.parts = spot{own, size}, append(own.parts, part)
			size += (part.Bytes + 7) &^ 7
		} else if ok {
			if spots[i] = s; !slices.Contains(used, s.lot) {
				used, s.users = append(used, s.lot), s.users+1
			}
			o.withdraw(key, s.lot)
		}
	}
	if size > 0 {
		o.offer(own, size, parts, spots)
		used = append(used, own)
	} else {
		own = nil
	}
	return spots, own, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, l := range used {
			l.users--
			l.freeIfIdle()
		}
	}
}

// offer makes room for a new lot, and lists its parts.
func (o *overlaps) offer(l *lot, size int, parts []flow.Part, spots []spot) {
	for o.bytes+size > o.budget {
		o.drop(o.lots[0])
	}
	if o.offered == nil {
		o.offered = map[overlapKey]spot{}
	}
	before := len(o.offered)
	for i, s := range spots {
		if s.lot == l {
			o.offered[overlapKey{l.run, parts[i]}] = s
		}
	}
	l.buffer, l.offered = memory.Get(size), len(o.offered)-before
	o.lots, o.bytes = append(o.lots, l), o.bytes+size
}

func (o *overlaps) withdraw(key overlapKey, l *lot) {
	delete(o.offered, key)
	if l.offered--; l.offered == 0 {
		o.lots, o.bytes = slices.DeleteFunc(o.lots, func(other *lot) bool { return other == l }), o.bytes-len(l.buffer.Bytes)
		l.freeIfIdle()
	}
}

// drop withdraws all that a lot still has on offer.
func (o *overlaps) drop(l *lot) {
	for _, part := range l.parts {
		if key := (overlapKey{l.run, part}); o.offered[key].lot == l {
			o.withdraw(key, l)
		}
	}
}

func (l *lot) freeIfIdle() {
	if l.offered == 0 && l.users == 0 {
		l.buffer.Release()
	}
}

// settle ends the wait for a lot. If data is not nil, it has the bytes of the parts that were claimed.
func (o *overlaps) settle(l *lot, spots []spot, data [][]byte) {
	defer close(l.done)
	if l.filled = data != nil; !l.filled {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.drop(l)
		return
	}
	for i, s := range spots {
		if s.lot == l {
			copy(l.buffer.Bytes[s.offset:], data[i])
		}
	}
}

// forget drops the lots of a run.
func (o *overlaps) forget(r *run) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range slices.Clone(o.lots) {
		if l.run == r {
			o.drop(l)
		}
	}
}

// fetchOnce fills data with some parts. It calls fetch for all but those that another task has fetched or is fetching.
// No two tasks wait for each other, since each settles its own lot first.
func (t *task) fetchOnce(ctx context.Context, parts []flow.Part, far func(i int) bool, data [][]byte, fetch func(wanted func(i int) bool) error) error {
	o := &t.worker.overlaps
	spots, own, release := o.claim(t.run, parts, far)
	t.release = append(t.release, release)
	taken := func(i int) bool { return spots[i].lot != nil && spots[i].lot != own }
	err := func() (err error) {
		var fetched [][]byte
		if own != nil {
			defer func() { o.settle(own, spots, fetched) }()
		}
		if err = fetch(func(i int) bool { return !taken(i) }); err == nil {
			fetched = data
		}
		return err
	}()
	if err != nil {
		return err
	}
	failed := false
	for i, s := range spots {
		if !taken(i) {
			continue
		}
		select {
		case <-s.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if failed = failed || !s.filled; s.filled {
			data[i] = s.buffer.Bytes[s.offset:][:parts[i].Bytes:parts[i].Bytes]
		}
	}
	if !failed {
		return nil
	}
	return fetch(func(i int) bool { return taken(i) && !spots[i].filled })
}
