package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

var errNotMade = errors.New("the spool has no directory")

// files is what the filer is to do, and has done.
type files struct {
	record []byte
	// asked counts the records that were given, and tried and saved are the last that the filer has worked on and made durable.
	asked, tried, saved int
	// slow says that a caller has given up waiting for the filer's present work.
	slow bool
	// deleting counts the bytes of spent parts that the filer has yet to try to delete.
	deleting int64
	// synced is the offset up to which the parts that stay are durable.
	synced int64
	// leftOut has the bytes that are yet to be set aside, and aside those that have been.
	leftOut, aside Stretches

	// blank has the zeros that a power cut may have left in a spool without checksums. It never changes.
	blank       Stretches
	failedReads int
}

// startFiler returns a context that ends with the filer.
func (s *Spool) startFiler() (ctx context.Context) {
	ctx, s.stopFiling = context.WithCancel(context.Background())
	s.filing.Go(func() {
		for s.await(ctx, func() bool { return s.saved < s.asked }) && ctx.Err() == nil {
			if s.release() != nil {
				s.awaitFor(ctx, diskRetry, func() bool { return s.tried < s.asked })
				sleep.For(ctx, diskRetry/100)
			}
		}
	})
	return ctx
}

// Save replaces the record. It returns once that is durable, unless the disk fails or is slow: the record is then saved as soon as it can be.
func (s *Spool) Save(record []byte) {
	var asked int
	s.update(func() {
		s.record, s.asked = record, s.asked+1
		asked = s.asked
	})
	// A sync may take far longer than a write, and waiting for it costs the recorder nothing until the spool is full.
	const mostWaits = 15
	for range mostWaits {
		if s.awaitFor(context.Background(), patience, func() bool { return s.tried >= asked || s.slow || s.trouble != nil }) {
			return
		}
		if s.Status().Full {
			break
		}
	}
	s.update(func() { s.slow = s.tried < asked })
}

// LeaveOut says that some bytes won't be saved elsewhere. They are set aside before any later record is saved.
func (s *Spool) LeaveOut(set Stretches) {
	s.update(func() { s.leftOut.Add(set.Without(s.aside)...) })
}

// spendable returns the parts that lie wholly within some bytes. The last may yet grow, and an adopted spool needs no room. Call it with mu held.
func (s *Spool) spendable(accounted Stretches) (parts []*part) {
	if s.adopted || len(accounted) == 0 {
		return nil
	}
	for _, p := range s.parts {
		if p.From >= accounted[len(accounted)-1].To {
			break
		}
		if !p.spent && p.To < s.end && accounted.Covers(p.Stretch) {
			parts = append(parts, p)
		}
	}
	return parts
}

// Gains reports whether Trim would delete anything.
func (s *Spool) Gains(accounted Stretches) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.spendable(accounted)) > 0
}

// Trim says that each of some bytes is saved elsewhere, is only framing, or has been given to LeaveOut. It gives a record that knows so.
// It does not wait for the disk.
func (s *Spool) Trim(accounted Stretches, record []byte) {
	s.update(func() {
		s.record, s.asked = record, s.asked+1
		s.spend(s.spendable(accounted))
	})
}

func (s *Spool) spend(parts []*part) {
	for _, p := range parts {
		p.spent, s.held, s.deleting = true, s.held-p.Len(), s.deleting+p.written-p.From
	}
}

// Remove is Trim for the whole spool, which it deletes. The record outlasts the parts.
func (s *Spool) Remove() error {
	s.halt()
	defer s.Release()
	s.update(func() { s.spend(slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return p.spent })) })
	err := s.release()
	if s.lock == nil {
		return nil
	}
	if err != nil { // a record that is about to go need not be saved
		s.saved = s.asked
		err = s.release()
	}
	if err == nil {
		err = os.RemoveAll(filepath.Join(s.dir, recordName))
	}
	if err != nil {
		return err
	}
	s.lock.Close() // a network's file system keeps a file that is open
	return os.RemoveAll(s.dir)
}

// filing is one round of the filer's work.
type filing struct {
	dir     string
	made    bool
	record  []byte
	asked   int
	due     bool // the record is not durable yet
	leftOut Stretches
	// parts are those up to the last that is spent or has bytes to set aside, and was is how each then stood.
	parts []*part
	was   []part
}

// release is the one function that deletes a spool's bytes. It sets aside those that are not saved elsewhere,
// saves the record, and only then deletes the spent parts.
func (s *Spool) release() error {
	f := s.beginFiling()
	var deleted []*part
	err := s.setAside(f)
	if err == nil && !f.made {
		err = errNotMade
	}
	if err == nil && f.due {
		s.syncStaying(f)
		err = replaceRecord(f.dir, f.record)
	}
	saved := err == nil
	for i, p := range f.parts {
		if !saved || !f.was[i].spent || f.was[i].users > 0 {
			continue
		}
		failure := s.deletePart(f, p)
		if err = cmp.Or(err, failure); failure == nil {
			deleted = append(deleted, p)
		}
	}
	s.update(func() {
		for i, p := range f.parts {
			p.users--
			if f.was[i].spent && f.was[i].users == 0 && p.written == p.From { // only memory had it
				deleted = append(deleted, p)
			}
		}
		s.parts = slices.DeleteFunc(s.parts, func(p *part) bool { return p.spent && slices.Contains(deleted, p) })
		s.tried, s.slow = f.asked, false
		if s.tried == s.asked {
			s.deleting = 0
		}
		if saved {
			s.saved = f.asked
		}
	})
	return err
}

func (s *Spool) beginFiling() *filing {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &filing{dir: s.dir, made: s.lock != nil, record: s.record, asked: s.asked, due: s.saved < s.asked, leftOut: slices.Clone(s.leftOut)}
	last := -1
	for i, p := range s.parts {
		if p.spent || f.leftOut.Touches(p.Stretch) {
			last = i
		}
	}
	f.parts = slices.Clone(s.parts[:last+1])
	for _, p := range f.parts {
		f.was = append(f.was, *p)
		p.users++
	}
	return f
}

// syncStaying makes durable the parts that lie before a spent one, since no later part can be read without the pipe's header.
func (s *Spool) syncStaying(f *filing) {
	var staying []*part
	for i, p := range f.parts {
		was := f.was[i]
		if !was.spent {
			if was.written == was.To && was.To > s.synced {
				staying = append(staying, p)
			}
			continue
		}
		for _, before := range staying {
			if s.sync(before) != nil { // a later read will find what that has cost
				return
			}
			s.synced = before.To
		}
		staying = nil
	}
}

// deletePart asserts that nothing in a part is still needed.
func (s *Spool) deletePart(f *filing, p *part) error {
	s.mu.Lock()
	accounted := p.spent && !s.leftOut.Touches(p.Stretch) && (!p.damaged || s.aside.Covers(p.Stretch))
	s.mu.Unlock()
	if !accounted {
		return fmt.Errorf("bytes %d to %d of the spool are not accounted for, so they are kept", p.From, p.To)
	}
	for _, suffix := range []string{partSuffix, sumsSuffix} {
		err := os.Remove(partPath(f.dir, p, suffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
