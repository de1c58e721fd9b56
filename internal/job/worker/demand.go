package worker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// demand times how long one run's tasks want a resource, whether they have it or wait for it. They
// share its units equally, so waiting for each other adds nothing, and waiting for other work does.
type demand struct {
	units int

	mu      sync.Mutex
	wanting int
	share   time.Duration // of one that had always wanted it
	at      time.Time     // when that was worked out
}

// begin notes that a task wants the resource. Its share until end is called is added to total, in nanoseconds.
func (d *demand) begin(total *atomic.Int64) (end func()) {
	began := d.change(1)
	return func() { total.Add(int64(d.change(-1) - began)) }
}

func (d *demand) change(by int) (share time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := monotonic.Now()
	if d.wanting > 0 {
		d.share += now.Sub(d.at) * time.Duration(min(d.units, d.wanting)) / time.Duration(d.wanting)
	}
	d.wanting, d.at = d.wanting+by, now
	return d.share
}
