// Package spool passes large buffers to and from clients within a budget of memory, which slow clients can't use up.
//
// A transfer begins in memory. If it proves slow while the budget is in demand, its
// bytes move to a nameless file, and its share of the budget is free for others. Their checksums stay in memory.
// If no disk takes bytes that are being sent, they are dropped, and made again when the client is ready for more.
package spool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

const (
	// step is the size of the private buffer with which a transfer waits on its client.
	step = 256 << 10
	// A transfer is slow if, at its rate over the last period, it needs more than slowAfter to finish.
	period    = 25 * time.Millisecond
	slowAfter = 500 * time.Millisecond
)

// Budget is memory that transfers share.
type Budget struct {
	size    int64
	dirs    []string
	scratch disk.Scratch
	room    *priority.Room
	demand  atomic.Int64 // bytes held or waited for
	spoiled disk.Spoilers
	// again admits one dropped transfer at a time to the line for room, so that a new one never waits behind them all.
	again *semaphore.Weighted
}

// NewBudget returns one of size bytes, whose files go in some directories, or in the system's temporary one.
func NewBudget(size int64, dirs []string, scratch disk.Scratch) *Budget {
	if len(dirs) == 0 {
		dirs = []string{""}
	}
	return &Budget{size: size, dirs: dirs, scratch: scratch, room: priority.NewRoom(size), again: semaphore.NewWeighted(1)}
}

// Size returns all of the budget.
func (b *Budget) Size() int64 { return b.size }

// With runs use with size bytes, once they fit. It is for work that waits on no client.
func (b *Budget) With(ctx context.Context, size int64, use func([]byte) error) error {
	t := &transfer{budget: b, size: size}
	defer t.close()
	if err := t.acquire(ctx); err != nil {
		return err
	}
	return use(t.buffer.Bytes)
}

// Receive reads all of r, which must be size bytes, and runs use on them. what names them in errors.
func (b *Budget) Receive(ctx context.Context, what string, size int64, r io.Reader, use func([]byte) error) error {
	t := &transfer{budget: b, size: size, receiving: true}
	defer t.close()
	if err := t.acquire(ctx); err != nil {
		return err
	}
	err := t.run(func(chunk []byte) error {
		n, err := io.ReadFull(r, chunk)
		switch end := t.done + int64(n); {
		case errors.Is(err, errs.Unavailable):
			return err // the connection failed, and so the bytes are worth sending again
		case err != nil:
			return errs.Invalid.Errorf("%s ended after %d of its %d bytes: send it again", what, end, size)
		case end == size:
			if n, _ := io.ReadFull(r, make([]byte, 1)); n > 0 {
				return errs.Invalid.Errorf("%s has more than its %d bytes", what, size)
			}
		}
		return t.move(chunk)
	})
	if err == nil && t.buffer == nil {
		if err = t.acquire(ctx); err == nil {
			err = t.readBack(t.buffer.Bytes, 0)
		}
	}
	if err != nil {
		return err
	}
	return priority.InTurn(ctx, priority.Batch, size, func() error { return use(t.buffer.Bytes) })
}

// Send has fill make size bytes, and writes them to w. It may call fill again, for the same bytes.
func (b *Budget) Send(ctx context.Context, size int64, fill func([]byte) error, w io.Writer) (sent int64, err error) {
	t := &transfer{budget: b, size: size}
	defer t.close()
	t.fill = func() error {
		return priority.InTurn(ctx, priority.Read, size, func() error {
			if err := t.acquireInTurn(ctx); err != nil {
				return err
			}
			defer func() { t.filled = monotonic.Now() }()
			return fill(t.buffer.Bytes)
		})
	}
	if err := t.fill(); err != nil {
		return 0, err
	}
	err = t.run(func(chunk []byte) error {
		if err := t.move(chunk); err != nil {
			return err
		}
		n, err := w.Write(chunk)
		sent += int64(n)
		return err
	})
	return sent, err
}

// transfer has its bytes in its buffer, or if that is nil in its file. With neither, they have been dropped.
type transfer struct {
	budget    *Budget
	size      int64
	receiving bool
	fill      func() error // gets a buffer, and makes the bytes that are being sent

	mu     sync.Mutex // guards the rest while run runs
	buffer *memory.Buffer
	file   disk.ScratchFile
	dir    string   // of the file
	sums   []uint64 // of each step in the file
	done   int64    // bytes moved
	filled time.Time
}

func (t *transfer) acquire(ctx context.Context) error {
	b := t.budget
	b.demand.Add(t.size)
	if err := b.room.Acquire(ctx, priority.User(ctx), min(t.size, b.size)); err != nil {
		b.demand.Add(-t.size)
		return err
	}
	t.buffer = memory.Get(int(t.size))
	return nil
}

// acquireInTurn is acquire for a transfer that may have been dropped.
func (t *transfer) acquireInTurn(ctx context.Context) error {
	if !t.filled.IsZero() {
		if err := t.budget.again.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.budget.again.Release(1)
	}
	return t.acquire(ctx)
}

func (t *transfer) release() {
	if t.buffer != nil {
		t.buffer.Release()
		t.buffer = nil
		t.budget.room.Release(min(t.size, t.budget.size))
		t.budget.demand.Add(-t.size)
	}
}

func (t *transfer) close() {
	if t.release(); t.file != nil {
		_ = t.file.Close() // nothing in it is needed
	}
}

// run calls next, which must call move, with a private buffer for each step.
func (t *transfer) run(next func(chunk []byte) error) (err error) {
	private, ended := memory.Get(int(min(t.size, step))), make(chan struct{})
	defer private.Release()
	var watcher sync.WaitGroup
	watcher.Go(func() { t.watch(ended) })
	defer watcher.Wait()
	defer close(ended)
	for t.done < t.size && err == nil {
		err = next(private.Bytes[:min(step, t.size-t.done)])
	}
	return err
}

// move copies the next bytes to or from a chunk.
func (t *transfer) move(chunk []byte) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.buffer == nil && t.file == nil {
		if err := t.fill(); err != nil {
			return err
		}
	}
	switch {
	case t.buffer != nil && t.receiving:
		copy(t.buffer.Bytes[t.done:], chunk)
	case t.buffer != nil:
		copy(chunk, t.buffer.Bytes[t.done:])
	case t.receiving:
		err = t.keep(t.file, chunk, t.done)
	default:
		err = t.readBack(chunk, t.done)
	}
	t.done += int64(len(chunk))
	return err
}

// watch spills the transfer if it is slow. It does so once half the budget is wanted, before anyone need wait.
func (t *transfer) watch(ended <-chan struct{}) {
	for before, wait := int64(0), period; wait > 0; {
		select {
		case <-ended:
			return
		case <-time.After(wait):
		}
		t.mu.Lock()
		slow := (t.done-before)*int64(slowAfter/period) <= t.size-t.done
		if slow && t.buffer != nil && t.budget.demand.Load() > t.budget.size/2 {
			if wait = 0; t.spill() != nil {
				wait = slowAfter // and then another disk, perhaps
				t.dropIfWanted()
			}
		}
		before = t.done
		t.mu.Unlock()
	}
}

// dropIfWanted frees the buffer of a transfer that is being sent, if it has had its turn and another is waiting.
func (t *transfer) dropIfWanted() {
	if !t.receiving && time.Since(t.filled) > slowAfter && t.budget.demand.Load() > t.budget.size {
		t.release()
	}
}

func (t *transfer) spill() error {
	dirs := slices.DeleteFunc(slices.Clone(t.budget.dirs), t.budget.spoiled.Has)
	if len(dirs) == 0 {
		return errors.New("every directory has spoiled a transfer")
	}
	t.dir, t.sums = dirs[rand.IntN(len(dirs))], make([]uint64, (t.size+step-1)/step)
	f, err := t.budget.scratch.Create(t.dir)
	if err != nil {
		return err
	}
	if t.receiving {
		err = t.keep(f, t.buffer.Bytes[:t.done], 0)
	} else {
		err = t.keep(f, t.buffer.Bytes[t.done:], t.done)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	t.file = f
	t.release()
	return nil
}

// keep writes whole steps to a file, and notes their checksums.
func (t *transfer) keep(f disk.ScratchFile, data []byte, at int64) error {
	for i := 0; i < len(data); i += step {
		t.sums[(at+int64(i))/step] = xxh3.Hash(data[i:min(i+step, len(data))])
	}
	_, err := f.WriteAt(data, at)
	return fileFailed(err)
}

// readBack reads whole steps from the file, and checks that they are what it was given.
func (t *transfer) readBack(data []byte, at int64) error {
	_, err := t.file.ReadAt(data, at)
	for i := 0; i < len(data) && err == nil; i += step {
		if t.sums[(at+int64(i))/step] != xxh3.Hash(data[i:min(i+step, len(data))]) {
			err = fmt.Errorf("the disk of %s gave back other bytes", t.dir)
		}
	}
	if err != nil {
		slog.Warn("a disk has spoiled a slow transfer, which must be repeated", "directory", t.dir, "error", err)
		t.budget.spoiled.Add(t.dir)
	}
	return fileFailed(err)
}

func fileFailed(err error) error {
	if err == nil {
		return nil
	}
	return errs.Unavailable.Errorf("keeping a slow transfer on disk: %w", err)
}
