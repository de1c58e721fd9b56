package segment_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// hangingDisk blocks some calls from when hung is set until wake is closed.
type hangingDisk struct {
	segment.Disk
	hung atomic.Bool
	wake chan struct{}
}

func (d *hangingDisk) wait() {
	if d.hung.Load() {
		<-d.wake
	}
}

func (d *hangingDisk) Size(name string) (int64, error)        { d.wait(); return d.Disk.Size(name) }
func (d *hangingDisk) Remove(name string) error               { d.wait(); return d.Disk.Remove(name) }
func (d *hangingDisk) Open(name string) (segment.File, error) { d.wait(); return d.Disk.Open(name) }
func (d *hangingDisk) Space() (free, total int64, err error)  { d.wait(); return d.Disk.Space() }

func TestAHungDiskFailsAndHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &hangingDisk{Disk: segment.Dir(t.TempDir()), wake: make(chan struct{})}
		s, name := open(d), segment.Name{Owner: 1}
		if err := write(t, s, name, noise(10)); err != nil {
			t.Fatal(err)
		}
		d.hung.Store(true)
		removed := make(chan error)
		go func() { removed <- s.Remove(t.Context(), segment.Name{Owner: 2}) }()
		if s.Probe() || s.Status().Failure == nil {
			t.Errorf("it is %+v", s.Status())
		}
		began := time.Now()
		for _, err := range []error{<-removed, write(t, s, segment.Name{Owner: 3}, noise(10)), s.Reread(t.Context(), segment.Job, name, 10, io.Discard)} {
			if !errors.Is(err, errs.Unavailable) {
				t.Errorf("got %v", err)
			}
		}
		if s.Has(name, 10) || s.Probe() || time.Since(began) > time.Second { // of the bubble's clock
			t.Error("the disk was waited for again")
		}
		close(d.wake)
		if s.Probe() || !s.Probe() || !s.Has(name, 10) {
			t.Errorf("awake, it is %+v", s.Status())
		}
	})
}

func TestASegmentInTwoDirectoriesHasTheFilesOfBoth(t *testing.T) {
	dirs, data := []string{t.TempDir(), t.TempDir()}, noise(100)
	for i, dir := range dirs {
		s := open(segment.Dir(dir))
		if err := errors.Join(write(t, s, segment.Name{Serial: uint64(i)}, data), write(t, s, segment.Name{Serial: 2}, data)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Truncate(dirs[0]+"/"+segment.Name{Serial: 2}.String(), 5); err != nil {
		t.Fatal(err)
	}
	both := segment.Union(segment.Dir(dirs[0]), segment.Dir(dirs[1]))
	s := open(both)
	if status := s.Status(); status.Files != 3 || status.Bytes != 300 {
		t.Errorf("it is %+v", status)
	}
	for serial := range uint64(3) {
		var got bytes.Buffer
		name := segment.Name{Serial: serial}
		if err := errors.Join(s.Reread(t.Context(), segment.Job, name, 100, &got), s.Remove(t.Context(), name)); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("file %d: %v", serial, err)
		}
	}
	if left := open(both).Status().Files; left != 0 || open(segment.Union()).Status().Failure == nil {
		t.Errorf("%d files are left, or a segment with no directory works", left)
	}
}

// frozenDisk blocks its writes in place as a hangingDisk does its other calls.
type frozenDisk struct {
	segment.Disk
	gate *hangingDisk
}

func (d frozenDisk) Patch(name string, size int64, data []byte, at int64) error {
	d.gate.wait()
	return d.Disk.Patch(name, size, data, at)
}

// failsWithin probes a segment every two seconds, after each, and reports whether it fails.
func failsWithin(s *segment.Segment, ticks int, each func(tick int)) bool {
	for tick := range ticks {
		time.Sleep(2 * time.Second)
		if each(tick); s.Probe() || s.Status().Failure != nil {
			return true
		}
	}
	return false
}

func TestADiskWhoseWritesHangFailsButABusyOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &hangingDisk{wake: make(chan struct{})}
		s := open(frozenDisk{segment.Dir(t.TempDir()), gate})
		gate.hung.Store(true)
		if failsWithin(s, 30, func(tick int) { _ = write(t, s, segment.Name{Serial: uint64(tick)}, noise(10)) }) {
			t.Fatalf("while it ends other writes, it is %+v", s.Status())
		}
		repairing, cancel := s.Awake(t.Context())
		defer cancel()
		if !failsWithin(s, 15, func(int) {}) {
			t.Fatal("it has not failed")
		}
		<-repairing.Done()
		close(gate.wake)
		if synctest.Wait(); !s.Probe() || !s.Has(segment.Name{}, 10) {
			t.Errorf("awake, it is %+v", s.Status())
		}
	})
}

// muteDisk blocks the reads of one file.
type muteDisk struct {
	segment.Disk
	mute segment.Name
	gate *hangingDisk
}

type muteFile struct {
	segment.File
	gate *hangingDisk
}

func (d muteDisk) Open(name string) (segment.File, error) {
	f, err := d.Disk.Open(name)
	if err == nil && name == d.mute.String() {
		f = muteFile{f, d.gate}
	}
	return f, err
}

func (f muteFile) ReadAt(p []byte, at int64) (int, error) { f.gate.wait(); return f.File.ReadAt(p, at) }

func TestADiskWhoseReadsHangFailsButOneThatEndsOthersDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, mute, sound := &hangingDisk{wake: make(chan struct{})}, segment.Name{Serial: 1}, segment.Name{Serial: 2}
		s := open(muteDisk{segment.Dir(t.TempDir()), mute, gate})
		if err := errors.Join(write(t, s, mute, noise(10)), write(t, s, sound, noise(10))); err != nil {
			t.Fatal(err)
		}
		read := func(name segment.Name) error {
			return s.Read(t.Context(), segment.Interactive, name, 10, []segment.Span{{To: 10}}, io.Discard)
		}
		if failsWithin(s, 30, func(int) {}) {
			t.Fatalf("idle, it is %+v", s.Status())
		}
		gate.hung.Store(true)
		go read(mute) //nolint:errcheck // its caller gives it up
		if failsWithin(s, 30, func(int) { _ = read(sound) }) {
			t.Errorf("while it ends other reads, it is %+v", s.Status())
		}
		if !failsWithin(s, 15, func(int) {}) {
			t.Error("it has not failed")
		}
		close(gate.wake)
		if synctest.Wait(); !s.Probe() || read(mute) != nil {
			t.Errorf("awake, it is %+v", s.Status())
		}
	})
}

func TestASegmentNoticesTheLossOfItsOlderDirectory(t *testing.T) {
	newer, older := t.TempDir(), t.TempDir()
	if err := write(t, open(segment.Dir(older)), segment.Name{Owner: 1}, noise(10)); err != nil {
		t.Fatal(err)
	}
	s := open(segment.Union(segment.Dir(newer), segment.Dir(older)))
	if len(s.Owners()) != 1 || s.Probe() {
		t.Fatalf("at first it is %+v", s.Status())
	}
	if err := os.RemoveAll(older); err != nil {
		t.Fatal(err)
	}
	if !s.Probe() || len(s.Owners()) != 0 || s.Probe() || s.Status().Failure != nil {
		t.Errorf("it did not ask once for an audit, or is %+v", s.Status())
	}
}

func TestAnOlderDirectoryThatReturnsIsWatchedAgain(t *testing.T) {
	newer, older, away := t.TempDir(), t.TempDir(), t.TempDir()+"/away"
	if err := write(t, open(segment.Dir(older)), segment.Name{Owner: 1}, noise(10)); err != nil {
		t.Fatal(err)
	}
	s := open(segment.Union(segment.Dir(newer), segment.Dir(older)))
	for i, move := range []struct {
		from, to string
		owners   int
	}{{older, away, 0}, {away, older, 1}, {older, away, 0}} {
		s.Owners() // which waits for the index
		if err := os.Rename(move.from, move.to); err != nil {
			t.Fatal(err)
		}
		if !s.Probe() || len(s.Owners()) != move.owners || s.Probe() {
			t.Fatalf("after move %d it did not ask once for an audit, or is %+v", i, s.Status())
		}
		if lost := s.Status().LostDirs; slices.Equal(lost, []string{older}) != (move.to == away) {
			t.Errorf("after move %d it has lost %v", i, lost)
		}
	}
}

func (d frozenDisk) Link(from, to string) error { d.gate.wait(); return d.Disk.Link(from, to) }
func (d frozenDisk) Remove(name string) error   { d.gate.wait(); return d.Disk.Remove(name) }

func TestASegmentWorksOnWithoutAnOlderDirectoryThatHangs(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gate, older := &hangingDisk{wake: make(chan struct{})}, segment.Dir(t.TempDir())
			wake := sync.OnceFunc(func() { close(gate.wake) })
			defer wake()
			old, purged := segment.Name{Owner: 1}, segment.Name{Owner: 2}
			if err := write(t, open(older), old, noise(10)); err != nil {
				t.Fatal(err)
			}
			both := segment.Union(segment.Dir(t.TempDir()), frozenDisk{older, gate})
			s := open(both)
			if err := write(t, s, purged, noise(10)); err != nil {
				t.Fatal(err)
			}
			gate.hung.Store(true)
			removed, audits := make(chan error, 1), 0
			go func() { removed <- s.Remove(t.Context(), purged) }()
			repairing, cancel := s.Awake(t.Context())
			defer cancel()
			linked := make(chan error, 1)
			go func() { linked <- both.Link(old.String(), "link") }()
			for tick := range 30 {
				if time.Sleep(2 * time.Second); s.Probe() {
					audits++
				}
				if busy {
					if err := write(t, s, segment.Name{Owner: 3, Serial: uint64(tick)}, noise(10)); err != nil {
						t.Fatal(err)
					}
				}
			}
			if audits != 1 || len(removed) == 0 || s.Status().Failure != nil {
				t.Fatalf("busy is %t: it asked for %d audits, ended %d removals, and is %+v", busy, audits, len(removed), s.Status())
			}
			if err := <-removed; err != nil || s.Has(purged, 10) || s.Has(old, 10) || len(s.Entries(old.Owner)) > 0 {
				t.Errorf("a file that is removed or out of reach counts, or %v", err)
			}
			if len(linked) == 0 || <-linked == nil {
				t.Error("work on the hung disk has not been given up")
			}
			if repairing.Err() != nil {
				t.Error("work on the sound disk has been given up")
			}
			wake()
			if synctest.Wait(); !s.Probe() || !s.Has(old, 10) {
				t.Errorf("awake, it is %+v", s.Status())
			}
		})
	}
}

// deafDisk is a frozenDisk whose listings and open files hang too, while its lookups are answered from memory.
type deafDisk struct{ frozenDisk }

func (d deafDisk) Walk(dir string, visit func(string)) error {
	d.gate.wait()
	return d.Disk.Walk(dir, visit)
}

func (d deafDisk) Open(name string) (segment.File, error) {
	f, err := d.Disk.Open(name)
	return deafFile{f, d.gate}, err
}

type deafFile struct {
	segment.File
	gate *hangingDisk
}

func (f deafFile) ReadAt(p []byte, at int64) (int, error) { f.gate.wait(); return f.File.ReadAt(p, at) }

func TestOnlyTheWorkOnAHungOlderDirectoryIsGivenUp(t *testing.T) {
	for _, lookupsHang := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			older := segment.Dir(t.TempDir())
			gate, old := &hangingDisk{Disk: older, wake: make(chan struct{})}, segment.Name{Owner: 1}
			wake := sync.OnceFunc(func() { close(gate.wake) })
			defer wake()
			if err := write(t, open(older), old, noise(10)); err != nil {
				t.Fatal(err)
			}
			if lookupsHang {
				older = gate
			}
			s := open(segment.Union(segment.Dir(t.TempDir()), deafDisk{frozenDisk{older, gate}}))
			repairing, cancel := s.Awake(t.Context())
			defer cancel()
			synctest.Wait()
			gate.hung.Store(true)
			const readers = 8 // enough to fill the queue for jobs
			read, listed := make(chan error, readers), make(chan bool, 1)
			for range readers {
				go func() { read <- s.Reread(t.Context(), segment.Job, old, 10, io.Discard) }()
			}
			go func() { listed <- s.TakeIn(t.Context(), "inner/") == nil }()
			for range 30 {
				time.Sleep(2 * time.Second)
				s.Probe()
			}
			if status := s.Status(); len(read) < readers || len(listed) == 0 || status.Queue > 0 || status.Failure != nil || repairing.Err() != nil {
				t.Fatalf("lookupsHang is %t: %d reads and %d listings ended, other work has %v, and it is %+v", lookupsHang, len(read), len(listed), repairing.Err(), status)
			}
			if err := <-read; !errors.Is(err, errs.NotFound) {
				t.Errorf("a read got %v", err)
			}
			if err := write(t, s, segment.Name{Owner: 2}, noise(10)); err != nil {
				t.Error(err)
			}
			wake()
			if synctest.Wait(); !s.Probe() || !s.Has(old, 10) {
				t.Errorf("awake, it is %+v", s.Status())
			}
		})
	}
}

// shutDisk blocks the opening of one file.
type shutDisk muteDisk

func (d shutDisk) Open(name string) (segment.File, error) {
	if name == d.mute.String() {
		d.gate.wait()
	}
	return d.Disk.Open(name)
}

func TestADiskWhoseOpensHangFailsAndOneThatOnlyOpensIsNotSpared(t *testing.T) {
	for _, inOpen := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			gate, mute, sound := &hangingDisk{wake: make(chan struct{})}, segment.Name{Serial: 1}, segment.Name{Serial: 2}
			var d segment.Disk = muteDisk{segment.Dir(t.TempDir()), mute, gate}
			if inOpen {
				d = shutDisk{segment.Dir(t.TempDir()), mute, gate}
			}
			s := open(d)
			if err := errors.Join(write(t, s, mute, noise(10)), write(t, s, sound, noise(10))); err != nil {
				t.Fatal(err)
			}
			read := func(name segment.Name) error {
				return s.Read(t.Context(), segment.Interactive, name, 10, []segment.Span{{To: 10}}, io.Discard)
			}
			gate.hung.Store(true)
			go read(mute) //nolint:errcheck // its caller gives it up
			if failsWithin(s, 30, func(int) { _ = read(sound) }) {
				t.Errorf("inOpen is %t: while it ends other reads, it is %+v", inOpen, s.Status())
			}
			if !failsWithin(s, 15, func(int) { go read(mute) }) { //nolint:errcheck // likewise
				t.Errorf("inOpen is %t: it has not failed", inOpen)
			}
			close(gate.wake)
			if synctest.Wait(); !s.Probe() || read(mute) != nil {
				t.Errorf("inOpen is %t: awake, it is %+v", inOpen, s.Status())
			}
		})
	}
}
