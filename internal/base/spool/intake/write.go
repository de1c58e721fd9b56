package intake

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// writer copies parts from memory to the disk, oldest first. After a failure it goes on from where it was, so a disk that recovers gets all that it missed.
type writer struct {
	*Spool
	open       *part
	data, sums *os.File // of that part
}

// runWriter works until ctx ends. If it measures, it sets the limit so that the spool leaves as much of its disk free as it takes.
func (s *Spool) runWriter(ctx context.Context, measures bool) {
	w := &writer{Spool: s}
	defer w.close()
	for ctx.Err() == nil {
		if !s.awaitFor(ctx, diskRetry, func() bool { return s.unwritten > 0 }) {
			if measures && s.Status().Full {
				s.measure()
			}
			continue
		}
		before := w.open
		_, err := w.step()
		if err != nil {
			sleep.For(ctx, diskRetry)
		} else if measures && w.open != before {
			s.measure()
		}
	}
}

func (s *Spool) measure() {
	free, _, err := disk.Space(s.Dir())
	if err == nil {
		s.update(func() { s.limit = (s.held - s.unwritten + free) / 2 })
	}
}

// writeAll does what the writer has left undone, once that has ended.
func (s *Spool) writeAll() error {
	w := &writer{Spool: s}
	defer w.close()
	for {
		wrote, err := w.step()
		if !wrote {
			return err
		}
	}
}

// step writes some bytes, if any are only in memory.
func (w *writer) step() (wrote bool, _ error) {
	w.mu.Lock()
	i := slices.IndexFunc(w.cached, func(p *part) bool { return !p.spent && p.written < p.To })
	if i < 0 {
		w.mu.Unlock()
		return false, nil
	}
	p := w.cached[i]
	data := p.inMemory(p.written, p.To)
	p.users++
	w.mu.Unlock()

	sums := appendSums(nil, data, p.written-p.From)
	err := w.write(p, data, sums)
	w.update(func() {
		p.users--
		w.placed = true
		if err != nil {
			w.trouble = err
			return
		}
		p.written, p.sumsBytes = p.written+int64(len(data)), p.sumsBytes+int64(len(sums))
		if p.written == w.end {
			w.trouble = nil
		}
	})
	return err == nil, err
}

// write puts the checksums first. A kill in between then leaves no byte without one.
func (w *writer) write(p *part, data, sums []byte) error {
	err := w.create()
	if err == nil && w.open != p {
		err = w.openPart(p)
	}
	if err == nil {
		_, err = w.sums.WriteAt(sums, p.sumsBytes)
	}
	if err == nil {
		_, err = w.data.WriteAt(data, p.written-p.From)
	}
	if err != nil {
		w.close()
	}
	return err
}

func (w *writer) openPart(p *part) (err error) {
	w.close()
	w.sums, err = os.OpenFile(partPath(w.Dir(), p, sumsSuffix), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		w.data, err = os.OpenFile(partPath(w.Dir(), p, partSuffix), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	w.open = p
	return err
}

func (w *writer) close() {
	w.data.Close() // which a nil file allows
	w.sums.Close()
	w.open, w.data, w.sums = nil, nil, nil
}

// create makes the directory, unless it exists. It syncs nothing, since the pipe waits meanwhile.
func (s *Spool) create() error {
	s.mu.Lock()
	made, dir, record, named := s.lock != nil, s.dir, s.record, s.placed || s.trouble != nil
	s.mu.Unlock()
	if made {
		return nil
	}
	if !named {
		dir = afterTheOthers(dir)
		s.update(func() { s.dir = dir })
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	held, err := lock(dir)
	if err == nil {
		err = createRecord(dir, record)
	}
	if err != nil {
		held.Close()
		return cmp.Or(err, os.RemoveAll(dir)) // it has no part
	}
	s.update(func() { s.lock = held })
	return nil
}

// afterTheOthers returns a new spool's directory, with a later time in its name if the clock has stepped back behind another's.
func afterTheOthers(dir string) string {
	others := List(filepath.Dir(dir))
	if len(others) == 0 {
		return dir
	}
	latest := Began(others[len(others)-1])
	if latest.Before(time.Now().UTC()) {
		return dir
	}
	return dirAt(filepath.Dir(dir), latest.Add(time.Microsecond))
}
