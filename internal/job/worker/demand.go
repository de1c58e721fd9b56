package worker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/job/gate"
)

// demand is a gate.Demand that tasks share.
type demand struct {
	mu sync.Mutex
	gate.Demand
}

// begin notes that a task wants the resource. Its share until end is called is added to total, in nanoseconds.
func (d *demand) begin(total *atomic.Int64) (end func()) {
	began := d.change(1)
	return func() { total.Add(int64(d.change(-1) - began)) }
}

func (d *demand) change(by int) (share time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Change(monotonic.Now(), by)
}
