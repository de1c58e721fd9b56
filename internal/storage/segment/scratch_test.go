package segment_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// hangingFile is a scratch file on a hangingDisk.
type hangingFile struct {
	disk.ScratchFile
	on *hangingDisk
}

func (f hangingFile) Write(p []byte) (int, error) { f.on.wait(); return f.ScratchFile.Write(p) }
func (f hangingFile) Close() error                { f.on.wait(); return f.ScratchFile.Close() }

func (f hangingFile) WriteAt(p []byte, at int64) (int, error) {
	f.on.wait()
	return f.ScratchFile.WriteAt(p, at)
}

func (f hangingFile) ReadAt(p []byte, at int64) (int, error) {
	f.on.wait()
	return f.ScratchFile.ReadAt(p, at)
}

func TestScratchFilesDoNotWaitForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, data := t.TempDir(), noise(600_000)
		d := &hangingDisk{Disk: segment.Dir(dir), wake: make(chan struct{})}
		s, got := open(d), make([]byte, len(data)-1)
		create := func() (disk.ScratchFile, error) {
			return s.Scratch(func(dir string) (disk.ScratchFile, error) {
				d.wait()
				f, err := disk.Scratch(nil).Create(dir)
				return hangingFile{f, d}, err
			}, dir)
		}
		f, err := create()
		if err != nil {
			t.Fatal(err)
		}
		uses := []func() error{
			func() error { _, err := f.Write(data); return err },
			func() error { _, err := f.WriteAt(data, 0); return err },
			func() error { _, err := f.ReadAt(got, 1); return err },
			func() error { _, err := create(); return err },
		}
		if err := errors.Join(uses[0](), uses[1](), uses[2]()); err != nil || !bytes.Equal(got, data[1:]) {
			t.Fatalf("a sound disk gave other bytes, or %v", err)
		}
		clear(got)
		d.hung.Store(true)
		ended := make(chan error)
		for _, use := range uses {
			go func() { ended <- use() }()
		}
		s.Probe()
		for _, use := range uses {
			if early, late := <-ended, use(); !errors.Is(early, errs.Unavailable) || !errors.Is(late, errs.Unavailable) {
				t.Errorf("a call under way got %v, and a later one %v", early, late)
			}
		}
		if err := f.Close(); err != nil {
			t.Error(err)
		}
		close(d.wake)
		if synctest.Wait(); !bytes.Equal(got, make([]byte, len(got))) {
			t.Error("a read that was given up wrote to its caller's memory")
		}
	})
}

func TestSpillLeavesTheRoomOfIngest(t *testing.T) {
	const reserve, room = 1 << 30, 100 << 20
	d := &sized{Disk: segmenttest.NewDisk()}
	d.free.Store(reserve + room)
	s, tiles := open(d), make([]byte, 20<<20)
	for {
		f, err := s.Spill(func(string) (disk.ScratchFile, error) { return os.OpenFile(os.DevNull, os.O_RDWR, 0) }, "")
		if err == nil {
			defer f.Close()
			_, err = f.Write(tiles)
		}
		if errors.Is(err, errs.Overloaded) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		d.free.Add(-int64(len(tiles)))
	}
	if left := d.free.Load() - reserve; left < (reserve+room)/20 || left == room {
		t.Errorf("tiles left %d MiB of %d", left>>20, room>>20)
	}
}
