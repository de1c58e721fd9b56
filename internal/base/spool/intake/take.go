package intake

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// stepBytes is the most that is taken from the pipe at once.
	stepBytes = 1 << 20
	// A part is about a sixteenth of the limit, within stepBytes and mostPartBytes.
	partsInLimit, mostPartBytes = 16, 32 << 20
	// The first parts are smaller, since those with the pipe's header are synced and kept.
	firstPartBytes = 4 << 20
	// mostInMemory bounds the spool while its disk fails.
	mostInMemory = 512 << 20
	// diskRetry is how often such a disk is tried, and noteInterval how often a lasting trouble is told.
	diskRetry, noteInterval = time.Second, time.Minute
)

var errFull = errs.Overloaded.Errorf("the spool is full")

// taker is the goroutine that fills a spool.
type taker struct {
	*Spool
	pipe    *os.File
	note    func(string)
	noted   map[string]time.Time // by format
	size    int64                // as given to Take
	made    bool                 // the directory exists
	file    *os.File             // the last part, if it may grow
	left    int64                // by so much
	failure error                // of the last use of the disk
	buffer  []byte
}

// Take begins to move a pipe into a new spool in root, of at most some size, or if that is 0, half of the disk's free room.
// It calls note if the spool is full, or its disk fails. Then bytes pass through memory, but only as they are asked for.
// The caller must end with Keep or Remove, and leave the pipe open until then.
func Take(pipe *os.File, root string, size int64, record []byte, note func(string)) *Spool {
	name := dirPrefix + time.Now().UTC().Format("20060102T150405.000000-") + rand.Text()[:8]
	ctx, stop := context.WithCancel(context.Background())
	s := &Spool{Dir: filepath.Join(root, name), stop: stop, stopped: make(chan struct{}), changed: make(chan struct{}), record: record, limit: cmp.Or(size, math.MaxInt64)}
	t := &taker{Spool: s, pipe: pipe, note: note, noted: map[string]time.Time{}, size: size, buffer: make([]byte, stepBytes)}
	disk.WidenPipe(pipe)
	go func() {
		defer close(s.stopped)
		var err error
		for err == nil && ctx.Err() == nil {
			err = t.step(ctx)
		}
		if err == nil {
			err = cmp.Or(t.takeLast(), ctx.Err())
		}
		t.endPart()
		s.update(func() { s.ended = err })
	}()
	return s
}

func (t *taker) notef(format string, args ...any) {
	if last, ok := t.noted[format]; !ok || time.Since(last) >= noteInterval {
		t.noted[format] = monotonic.Now()
		t.note(fmt.Sprintf(format, args...))
	}
}

// takeLast takes one more pipeful, since a writer that was stopped too has left its last bytes there.
func (t *taker) takeLast() error {
	for end := t.end + stepBytes; t.end < end; {
		if ready, err := disk.Readable(t.pipe); !ready {
			return err
		}
		if err := t.toDisk(end - t.end); err != nil || t.failure != nil {
			return err
		}
	}
	return nil
}

// step takes some bytes if it can, and returns an error once there will be no more.
func (t *taker) step(ctx context.Context) error {
	if ready, err := disk.Readable(t.pipe); !ready {
		return err
	}
	n, err := t.awaitRoom(ctx)
	if n == 0 {
		return err
	}
	if err := t.toDisk(n); err != nil || t.failure == nil {
		return err
	}
	t.notef("the spool can't be written (%v), so the pipe is read only as fast as the cluster takes it, and a kill loses what is on its way: make room, or give --spool DIR", t.failure)
	pause, cancel := context.WithTimeout(ctx, diskRetry)
	defer cancel()
	var wanted bool
	t.await(pause, func() bool {
		wanted = t.starved && (t.sending == 0 || t.end-t.trimmed < mostInMemory)
		if t.unread {
			err = t.failure
		}
		return wanted || t.unread
	})
	if !wanted {
		return err
	}
	data, err := t.read(n)
	t.toMemory(data)
	return err
}

// awaitRoom returns how many bytes may be taken. That is 0 if none may for a while.
func (t *taker) awaitRoom(ctx context.Context) (n int64, err error) {
	ready := func() bool {
		if n = max(0, min(t.limit-(t.end-t.trimmed), stepBytes)); t.starved && t.sending == 0 {
			n = stepBytes
		} else if n == 0 && t.unread {
			err = errFull
		}
		return n > 0 || err != nil
	}
	t.mu.Lock()
	full := !ready()
	t.mu.Unlock()
	if !full {
		return n, err
	}
	t.notef("the spool in %s is full, so the pipe is blocked until the cluster saves some of it", t.Dir)
	pause, cancel := context.WithTimeout(ctx, diskRetry)
	defer cancel()
	if !t.await(pause, ready) {
		t.update(t.measure)
	}
	return n, err
}

// measure sets a limit that was not given, so that the spool leaves as much of its disk free as it takes. Call it with mu held.
func (t *taker) measure() {
	if free, _, err := disk.Space(t.Dir); t.size == 0 && err == nil {
		t.limit = (t.end - t.trimmed + free) / 2
	}
}

// toDisk moves at most n bytes, and sets failure. It returns any error of the pipe.
func (t *taker) toDisk(n int64) error {
	failing := t.failure != nil
	if t.failure = t.beginPart(); t.failure != nil {
		return nil
	}
	var unwritten []byte
	var ended error
	moved, err := disk.Splice(t.file, t.pipe, int(min(n, t.left)))
	if errors.Is(err, errors.ErrUnsupported) {
		if failing { // a trial that fails leaves its bytes in memory
			n = 1
		}
		var data []byte
		data, ended = t.read(min(n, t.left))
		moved, err = t.file.Write(data)
		unwritten = data[moved:]
	} else if moved == 0 && err == nil {
		ended = io.EOF
	}
	t.update(func() {
		if t.end += int64(moved); moved > 0 {
			t.parts[len(t.parts)-1].to, t.starved = t.end, false
		}
	})
	if t.failure, t.left = err, t.left-int64(moved); err != nil || t.left == 0 {
		t.endPart()
	}
	t.toMemory(unwritten)
	return ended
}

func (t *taker) read(n int64) ([]byte, error) {
	got, err := t.pipe.Read(t.buffer[:n])
	return t.buffer[:got], err
}

func (t *taker) toMemory(data []byte) {
	if len(data) > 0 {
		p := part{t.end, t.end + int64(len(data)), bytes.Clone(data)}
		t.update(func() { t.parts, t.end, t.starved = append(t.parts, p), p.to, false })
	}
}

func (t *taker) beginPart() (err error) {
	if t.file != nil {
		return nil
	}
	if !t.made {
		if err := t.create(); err != nil {
			return err
		}
		t.made = true
	}
	p := part{from: t.end, to: t.end}
	if t.file, err = os.OpenFile(t.path(p), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	t.update(func() {
		t.measure()
		t.parts, t.left = append(t.parts, p), min(max(t.limit/partsInLimit, stepBytes), max(t.end, firstPartBytes), mostPartBytes)
	})
	return nil
}

// endPart closes the last part, and removes it if it is empty.
func (t *taker) endPart() {
	if t.file == nil {
		return
	}
	t.file.Close()
	t.update(func() {
		if last := len(t.parts) - 1; t.parts[last].from == t.end {
			_ = os.Remove(t.file.Name()) // an empty one does no harm
			t.parts = t.parts[:last]
		}
	})
	t.file = nil
}

// create makes the directory, unless it exists. It syncs nothing, since the pipe waits meanwhile.
func (s *Spool) create() (err error) {
	s.filing.Lock()
	defer s.filing.Unlock()
	if s.lock != nil {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(s.Dir), 0o700); err != nil {
		return err
	}
	if err := os.Mkdir(s.Dir, 0o700); err != nil {
		return err
	}
	if s.lock, err = lock(s.Dir); err == nil {
		if err = cmp.Or(s.trust(boot()), os.WriteFile(filepath.Join(s.Dir, recordName), s.record, 0o600)); err == nil {
			return nil
		}
		s.lock.Close()
	}
	s.lock, _ = nil, os.RemoveAll(s.Dir) // it has no part
	return err
}
