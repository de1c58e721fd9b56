package intake

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// A part is about a sixteenth of the limit, within pageBytes and mostPartBytes.
	partsInLimit, mostPartBytes = 16, 32 << 20
	// The first parts are smaller, since those with the pipe's header are synced and kept.
	firstPartBytes = 4 << 20
	// mostInMemory bounds the spool while its disk fails.
	mostInMemory = 512 << 20
	// mostOverrun is how far a starved reader may take the spool beyond either bound. No sound recording needs as much for a batch.
	mostOverrun = 2 << 30
	// noteInterval is how often a lasting trouble is told.
	noteInterval = time.Minute
)

// ErrFull says that a spool can take no more of its pipe.
var ErrFull = errs.Overloaded.Errorf("the spool is full")

var errStalled = errs.Unavailable.Errorf("its disk does not answer")

// taker is the goroutine that empties the pipe.
type taker struct {
	*Spool
	pipe  *os.File
	tap   *disk.Tap            // nil until the first byte comes
	sized bool                 // the limit was given
	page  []byte               // what is left of the last page
	noted map[string]time.Time // by format
}

// Take begins to move a pipe into a new spool in root, of at most some size, or if that is 0, half of the disk's free room.
// It calls note, which must not block, if the spool is full or its disk fails. Then bytes wait in memory.
// It closes the pipe as soon as it has read the last of it. The caller must end with Keep or Remove.
func Take(pipe *os.File, root string, size int64, record []byte, note func(string)) *Spool {
	s := newSpool(dirAt(root, time.Now().UTC()), note)
	s.record, s.limit = record, cmp.Or(size, math.MaxInt64)
	t := &taker{Spool: s, pipe: pipe, sized: size != 0, noted: map[string]time.Time{}}
	disk.WidenPipe(pipe)
	var taking context.Context
	taking, s.stopTaking = context.WithCancel(context.Background())
	filing := s.startFiler()
	s.filing.Go(func() { s.runWriter(filing, !t.sized) })
	s.taking.Go(func() { t.run(taking) })
	return s
}

// dirTime is the layout of the time in a directory's name.
const dirTime = "20060102T150405.000000"

func dirAt(root string, at time.Time) string {
	return filepath.Join(root, dirPrefix+at.Format(dirTime)+"-"+rand.Text()[:8])
}

func (t *taker) run(ctx context.Context) {
	var err error
	for err == nil && ctx.Err() == nil {
		err = t.step(ctx)
	}
	if err == nil {
		err = cmp.Or(t.takeLast(), ctx.Err())
	}
	t.pipe.Close() // or else a FIFO's next writer would not wait for its next reader
	if t.tap != nil {
		t.tap.Close()
	}
	t.update(func() { t.ended = err })
}

func (t *taker) notef(format string, args ...any) {
	last, ok := t.noted[format]
	if !ok || time.Since(last) >= noteInterval {
		t.noted[format] = monotonic.Now()
		t.note(fmt.Sprintf(format, args...))
	}
}

func (t *taker) readable() (bool, error) {
	if t.tap != nil && t.tap.Holds() {
		return true, nil
	}
	return disk.Readable(t.pipe)
}

// step takes some bytes if it can, and returns an error once there will be no more.
func (t *taker) step(ctx context.Context) error {
	ready, err := t.readable()
	if !ready {
		return err
	}
	n, err := t.awaitRoom(ctx)
	if n == 0 {
		return err
	}
	return t.take(n)
}

// takeLast takes one more pipeful, since a writer that was stopped too has left its last bytes there.
func (t *taker) takeLast() error {
	for end := t.end + pageBytes; t.end < end; {
		ready, err := t.readable()
		if ready {
			err = t.take(end - t.end)
		}
		if !ready || err != nil {
			return err
		}
	}
	return nil
}

// spare returns how many more bytes the spool may hold, which is negative once it is overrun. Call it with mu held.
func (t *taker) spare() int64 {
	inMemory := mostInMemory - t.unwritten
	if t.trouble != nil && !t.sized { // the disk's free room means nothing now
		return inMemory
	}
	return min(inMemory, t.limit-t.held)
}

// allowance returns how many bytes may be taken now, or ErrFull if none ever may. Call it with mu held.
func (t *taker) allowance() (int64, error) {
	spare := t.spare()
	free := spare - t.deleting
	switch stuck := t.starved && t.sending == 0; {
	case stuck && spare > -mostOverrun:
		return pageBytes, nil
	case free > 0:
		return min(free, pageBytes), nil
	case stuck || t.unread && spare <= 0:
		return 0, ErrFull
	}
	return 0, nil
}

// awaitRoom returns how many bytes may be taken. That is 0 if ctx ends first.
func (t *taker) awaitRoom(ctx context.Context) (n int64, err error) {
	ready := func() bool {
		n, err = t.allowance()
		t.full = n == 0
		return n > 0 || err != nil
	}
	t.mu.Lock()
	ok, dir := ready(), t.dir
	t.mu.Unlock()
	if ok {
		return n, err
	}
	// A pipe that has ended needs no room, and must be closed.
	if t.tap != nil && disk.Drained(t.pipe) {
		return 1, nil
	}
	t.notef("the spool in %s is full, so the pipe is blocked until the cluster saves some of it", dir)
	t.await(ctx, ready)
	return n, err
}

// take moves at most n bytes to memory, and lets them leave the pipe once they are on disk, or that has failed.
func (t *taker) take(n int64) error {
	if t.tap == nil {
		t.tap = disk.NewTap(t.pipe)
	}
	var fresh *memory.Buffer
	page := t.page
	if len(page) == 0 {
		fresh = memory.Get(pageBytes)
		page = fresh.Bytes
	}
	got, err := t.tap.Peek(page[:min(n, int64(len(page)))])
	if got == 0 {
		if fresh != nil {
			fresh.Release()
		}
		return err
	}
	t.page = page[got:]
	t.update(func() { t.grow(int64(got), fresh) })
	t.awaitWriter()
	return t.tap.Pass(got)
}

// grow adds some bytes to the last part, or to a new one. They lie in a fresh page, or if that is nil, in the last.
func (t *taker) grow(n int64, fresh *memory.Buffer) {
	if t.end == 0 { // a spool's place is that of its first byte, however long its command has waited
		t.dir = dirAt(filepath.Dir(t.dir), time.Now().UTC())
	}
	if len(t.parts) == 0 || t.parts[len(t.parts)-1].full == t.end {
		size := min(max(t.limit/partsInLimit, pageBytes), max(t.end, firstPartBytes), mostPartBytes)
		p := &part{Stretch: Stretch{t.end, t.end}, full: t.end + size - size%pageBytes, written: t.end}
		t.parts, t.cached = append(t.parts, p), append(t.cached, p)
	}
	last := t.parts[len(t.parts)-1]
	if fresh != nil {
		last.pages = append(last.pages, fresh)
	}
	t.end, t.held, t.starved = t.end+n, t.held+n, false
	last.To = t.end
}

// awaitWriter waits until the disk has all that has been taken, unless it fails or is slow to.
func (t *taker) awaitWriter() {
	var trouble error
	written := t.awaitFor(context.Background(), patience, func() bool {
		trouble = t.trouble
		return t.unwritten == 0 || trouble != nil
	})
	if !written {
		t.update(func() {
			if t.unwritten > 0 {
				t.trouble = cmp.Or(t.trouble, errStalled)
			}
			trouble = t.trouble
		})
	}
	if trouble != nil {
		t.notef("the spool can't be written (%v), so the pipe waits in memory until the cluster takes it, and a kill loses that: make room, or give --spool DIR", trouble)
	}
}
