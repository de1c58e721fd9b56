package segment_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// folioDisk has one sector in its file that takes some time to fail. As with large folios, a read through the page cache fails for any sector near it.
type folioDisk struct {
	*segmenttest.Disk
	at       atomic.Int64 // or -1
	failures atomic.Int64
	retry    time.Duration
}

type folioFile struct {
	segment.File
	disk   *folioDisk
	bypass bool
}

func (d *folioDisk) Open(name string) (segment.File, error) {
	f, err := d.Disk.Open(name)
	return &folioFile{File: f, disk: d}, err
}

func (d *folioDisk) Patch(name string, size int64, data []byte, at int64) error {
	if bad := d.at.Load(); at <= bad && bad+sector <= at+int64(len(data)) {
		d.at.Store(-1)
	}
	return d.Disk.Patch(name, size, data, at)
}

func (f *folioFile) Bypass() { f.bypass = true }

func (f *folioFile) ReadAt(p []byte, at int64) (int, error) {
	unit := int64(16 * segment.PageSize)
	if f.bypass {
		unit = sector
	}
	if bad := f.disk.at.Load(); bad >= 0 && at/unit <= bad/unit && bad/unit <= (at+int64(len(p))-1)/unit {
		f.disk.failures.Add(1)
		time.Sleep(f.disk.retry)
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestOneUnreadableSectorIsMendedHoweverSlowlyItFails(t *testing.T) {
	const size = 100*segment.PageSize + 100
	for _, at := range []int64{0, 37 * sector, size / sector * sector, (size/sector + 4) * sector} {
		synctest.Test(t, func(t *testing.T) {
			disk := &folioDisk{Disk: segmenttest.NewDisk(), retry: 12 * time.Second}
			disk.at.Store(-1)
			s, name, data := open(disk), segment.Name{Owner: 1, Serial: 1}, noise(size)
			if err := write(t, s, name, data); err != nil {
				t.Fatal(err)
			}
			disk.at.Store(at)
			read := make(chan error, 1)
			go func() { read <- errors.Join(readAll(t, s, name, data), s.Scrub(t.Context(), name, size)) }()
			for range 300 {
				time.Sleep(time.Second)
				if s.Probe(); s.Status().Failure != nil {
					t.Errorf("with a bad sector at %d: %v", at, s.Status().Failure)
					break
				}
			}
			if err := <-read; err != nil || disk.at.Load() >= 0 || disk.failures.Load() > 5 {
				t.Errorf("the sector at %d failed %d reads, and is bad at %d: %v", at, disk.failures.Load(), disk.at.Load(), err)
			}
		})
	}
}

func TestAFileIsReadAnywherePastThePageCache(t *testing.T) {
	dir, data := t.TempDir(), noise(3*sector+100)
	if err := os.WriteFile(filepath.Join(dir, "file"), data, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := segment.Dir(dir).Open("file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.Bypass()
	for _, span := range []segment.Span{{From: 5, To: 13}, {From: sector - 3, To: 3*sector + 100}, {From: 3 * sector, To: 4 * sector}, {From: 5 * sector, To: 6 * sector}, {To: sector}} {
		got, want := make([]byte, span.To-span.From), make([]byte, span.To-span.From)
		n, err := f.ReadAt(got, span.From)
		wantN, wantErr := bytes.NewReader(data).ReadAt(want, span.From)
		if n != wantN || !errors.Is(err, wantErr) || !bytes.Equal(got, want) {
			t.Errorf("%+v gives %d bytes, and not %d: %v", span, n, wantN, err)
		}
	}
}

// linkless is a disk whose file system has no hard links.
type linkless struct{ *segmenttest.Disk }

func (linkless) Link(string, string) error { return syscall.EPERM }

func TestAFileIsCopiedWhereItCannotBeLinked(t *testing.T) {
	disk, name, data := segmenttest.NewDisk(), segment.Name{Owner: 1, Serial: 1}, noise(100_000)
	s := open(linkless{disk})
	if err := errors.Join(write(t, s, name, data), s.Link(name, 2), s.Link(name, 2), s.Remove(t.Context(), name), s.Status().Failure); err != nil {
		t.Fatal(err)
	}
	if err := readAll(t, open(disk.Crashed()), name.As(2), data); err != nil {
		t.Error(err)
	}
}

func TestAFileThatIsRemovedWhileItsDiskIsAwayIsListedWhenThatReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1, Serial: 1}
		s := open(disk)
		if err := write(t, s, name, noise(100)); err != nil {
			t.Fatal(err)
		}
		disk.Intercept(func(string) error { return fs.ErrNotExist })
		s.Probe()
		err := s.Remove(t.Context(), name)
		disk.Intercept(nil)
		if returned := s.Probe(); err != nil || !returned || len(s.Files(name.Owner)) != 1 {
			t.Errorf("the disk lists %v: %v", s.Files(name.Owner), err)
		}
	})
}

func TestReadErrorsThatHavePassedCondemnNoFile(t *testing.T) {
	for _, retry := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			disk, name, data := segmenttest.NewDisk(), segment.Name{Owner: 1, Serial: 1}, noise(8*segment.PageSize)
			s := open(disk)
			if err := write(t, s, name, data); err != nil {
				t.Fatal(err)
			}
			disk.Intercept(func(op string) error {
				if op != "read" {
					return nil
				}
				time.Sleep(retry)
				return syscall.EIO
			})
			if readAll(t, s, name, data) == nil {
				t.Fatal("it was read from a failing disk")
			}
			disk.Intercept(nil)
			if retry > 0 { // only a reread asks again at once for what was slow to fail
				if err := s.Reread(t.Context(), segment.Job, name, int64(len(data)), io.Discard); err != nil {
					t.Error(err)
				}
			}
			if err := readAll(t, s, name, data); err != nil {
				t.Error(err)
			}
		})
	}
}
