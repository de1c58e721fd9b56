package replica

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// stuckDisk answers no lookup from when hung is set until wake is closed.
type stuckDisk struct {
	segment.Disk
	hung *atomic.Bool
	wake <-chan struct{}
}

func (d stuckDisk) Size(name string) (int64, error) {
	if d.hung.Load() {
		<-d.wake
	}
	return d.Disk.Size(name)
}

// silence is a client that sends nothing for a second, and then hangs up.
type silence struct{}

func (silence) Read([]byte) (int, error) { time.Sleep(time.Second); return 0, io.EOF }

func TestSlowBatchesAndCachesMakeNoFileOnAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hung atomic.Bool
		var made atomic.Int64
		const buffers = 1 << 20
		s := New(Config{
			Dirs: map[int]string{0: t.TempDir()}, Buffers: buffers,
			Disk:    func(dir string) segment.Disk { return stuckDisk{segment.Dir(dir), &hung, t.Context().Done()} },
			Scratch: func(string) (disk.ScratchFile, error) { made.Add(1); return nil, errors.ErrUnsupported },
		})
		uses := map[string]func() error{
			"a slow batch": func() error { return s.ReceiveBatch(t.Context(), "it", buffers, silence{}, nil) },
			"a cache":      func() error { return s.cache.fill(t.Context(), &cached{}, nil) },
		}
		for _, hangs := range []bool{false, true} {
			hung.Store(hangs)
			s.segments[0].Probe()
			for name, use := range uses {
				made.Store(0)
				if err := use(); (made.Load() == 0) != hangs {
					t.Errorf("hangs is %t: %s asked for %d files, and got %v", hangs, name, made.Load(), err)
				}
			}
		}
	})
}

func TestASlowBatchMayUseAnyRoomButTheCatalogs(t *testing.T) {
	const buffers, neighbours = 1 << 20, 10e6 // whose bytes give the catalog a share of a little over 1 MB
	for free, spooled := range map[int64]bool{2e6: true, 1e6: false} {
		synctest.Test(t, func(t *testing.T) {
			var made atomic.Bool
			s := New(Config{
				Dirs: map[int]string{0: t.TempDir()}, Buffers: buffers,
				Disk:    func(dir string) segment.Disk { return roomDisk{segment.Dir(dir), free} },
				Scratch: func(dir string) (disk.ScratchFile, error) { made.Store(true); return disk.Scratch(nil).Create(dir) },
			})
			s.segments[0].HostCatalog(true, neighbours)
			body := io.MultiReader(silence{}, bytes.NewReader(make([]byte, buffers)))
			if err := s.ReceiveBatch(t.Context(), "it", buffers, body, func([]byte) error { return nil }); err != nil || made.Load() != spooled {
				t.Errorf("with %d bytes free, spooled is %t, and it got %v", free, made.Load(), err)
			}
		})
	}
}
