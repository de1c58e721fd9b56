package segment_test

import (
	"bytes"
	"errors"
	"io"
	"os"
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
