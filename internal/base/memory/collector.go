package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Go collects garbage whenever the heap has doubled. A node's large buffers are not on the heap, which is therefore small,
// so a busy node would collect several times a second. Each collection marks all that is live, stops every thread twice,
// and empties the pools of buffers. So while it is busy, garbage may also take some of the budget that buffers leave unused.
const (
	mostGarbage  = 128 << 20
	garbageShare = 8 // of the budget
	// A process is busy from when it collects twice within busyGap, until it does not within quietGap.
	busyGap, quietGap = 5 * time.Second, time.Minute
	usualPercent      = 100
)

// PaceCollector has the garbage collector follow that rule from now on, unless GOGC has set another.
func PaceCollector() {
	if os.Getenv("GOGC") == "" {
		(&pacer{last: monotonic.Now()}).await()
	}
}

type pacer struct {
	last time.Time // of a collection
	busy bool
}

func (p *pacer) await() { runtime.AddCleanup(new([64]byte), (*pacer).collected, p) }

func (p *pacer) collected() {
	defer p.await()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(heap)
	want, now := p.percent(monotonic.Now(), int64(heap[0].Value.Uint64()), spare()), int(heap[1].Value.Uint64())
	if want != now && (want == usualPercent || 4*want < 3*now || 3*want > 4*now) { // a change stops every thread too
		debug.SetGCPercent(want)
	}
}

// percent returns how much the heap may grow before the next collection.
func (p *pacer) percent(now time.Time, live, spare int64) int {
	gap := now.Sub(p.last)
	if p.last, p.busy = now, gap < busyGap || p.busy && gap < quietGap; !p.busy {
		return usualPercent
	}
	return usualPercent + int(100*spare/max(live, 4<<20))
}

// spare returns the bytes of the budget that garbage may take.
func spare() int64 {
	pool.Lock()
	defer pool.Unlock()
	return max(0, min(mostGarbage, pool.budget/garbageShare, pool.budget-pool.setAside-pool.resident))
}
