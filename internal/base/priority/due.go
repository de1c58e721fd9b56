package priority

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

type dueKey struct{}

// AfterAllJobs is the deadline of work that is no job's, and goes behind them all.
var AfterAllJobs = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// WithDue returns a context for the work of a job with some deadline. Disks and links
// serve the earliest first. Deadlines are only compared with each other, never with a clock.
func WithDue(ctx context.Context, due time.Time) context.Context {
	if !due.IsZero() && due.Before(AfterAllJobs) {
		machineOf(ctx).lastJob.Store(new(monotonic.Now()))
	}
	return context.WithValue(ctx, dueKey{}, due)
}

// HadJob reports whether this machine has lately begun any work of a job.
func HadJob(ctx context.Context, lately time.Duration) bool {
	at := machineOf(ctx).lastJob.Load()
	return at != nil && time.Since(*at) < lately
}

// Due returns a context's deadline. Work that is no job's has the zero time, which is the earliest.
func Due(ctx context.Context) time.Time {
	due, _ := ctx.Value(dueKey{}).(time.Time)
	return due
}

const (
	// filling is how many writes at once are taken to fill a link. Fewer may all be
	// waiting for their receivers, and holding others back would then leave it idle.
	filling = 4
	// quantum is the most bytes that are written in one turn.
	quantum = 2 << 20
)

// Sender returns a writer for a job's bytes on their way to another node. It lets reads and
// ingest go first, and then jobs that are due earlier. Other work's writer is returned as it is.
func Sender(ctx context.Context, w io.Writer) io.Writer {
	if due := Due(ctx); !due.IsZero() {
		return sender{w, due, machineOf(ctx)}
	}
	return w
}

type sender struct {
	to  io.Writer
	due time.Time
	*machine
}

func (s sender) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, quantum) {
		s.yield()
		s.outward.enter(s.due)
		n, err := s.to.Write(part)
		s.outward.leave(s.due)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// link orders the writes to a node's sockets. The kernel shares the wire equally among
// them, so one that is due later stands aside while earlier ones fill it.
type link struct {
	mu      sync.Mutex
	writing []time.Time   // the deadlines of the writes in hand, in order
	ended   chan struct{} // if any wait, closed when one of those ends
}

// enter waits for a turn, but not for so long that the receiver would take this node for slow.
func (l *link) enter(due time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for until := monotonic.Now().Add(longest); l.ahead(due) >= filling && monotonic.Now().Before(until); {
		if l.ended == nil {
			l.ended = make(chan struct{})
		}
		ended := l.ended
		l.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(time.Until(until)):
		}
		l.mu.Lock()
	}
	l.writing = slices.Insert(l.writing, l.ahead(due), due)
}

func (l *link) leave(due time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.ahead(due)
	if l.writing = slices.Delete(l.writing, at, at+1); l.ended != nil {
		close(l.ended)
		l.ended = nil
	}
}

// ahead counts the writes that are due earlier.
func (l *link) ahead(due time.Time) int {
	n, _ := slices.BinarySearchFunc(l.writing, due, time.Time.Compare)
	return n
}
