package worker

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
)

// door has tasks wait until a gate admits them, by closing their tickets' channels.
type door struct {
	mu sync.Mutex
	// Its Slots and Memory never change, and may be read without the lock.
	gate.Gate[chan struct{}]
}

// enter waits for a turn, unless spare. Call leave when the task ends.
func (d *door) enter(ctx context.Context, due time.Time, memory int64, spare bool) (leave func(), err error) {
	t := &gate.Ticket[chan struct{}]{Due: due, Memory: memory, Holder: make(chan struct{})}
	d.mu.Lock()
	if spare && d.Refuses(monotonic.Now(), t) {
		d.mu.Unlock()
		return nil, errs.Overloaded.Errorf("too busy for a spare attempt")
	}
	d.Enter(t)
	d.admit()
	d.mu.Unlock()

	leave = func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.Leave(t)
		d.admit()
	}
	select {
	case <-t.Holder:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

func (d *door) admit() {
	now := monotonic.Now()
	for t := d.Admit(now); t != nil; t = d.Admit(now) {
		close(t.Holder)
	}
}

func (d *door) borrow(memory int64) (repay func(), ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.Borrow(memory) {
		return nil, false
	}
	return func() { d.setAside(-memory) }, true
}

// setAside returns the memory that is then in use.
func (d *door) setAside(memory int64) (used int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.SetAside(memory)
	d.admit()
	_, used = d.Usage()
	return used
}

func (d *door) waitsBefore(due time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.WaitsBefore(due)
}

func (d *door) usage() (tasks int, memory int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Usage()
}
