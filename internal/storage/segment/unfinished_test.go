package segment_test

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

//proves:failed-write-owns-path
func TestAWriteThatFailsLateSparesTheCopyThatTookItsPlace(t *testing.T) {
	s, name, data := open(segment.Dir(t.TempDir())), segment.Name{Owner: 1}, noise(100)
	from, link := io.Pipe()
	failed := make(chan error)
	go func() { failed <- s.Write(t.Context(), segment.Job, name, 100, from) }()
	_, _ = link.Write(data[:10])
	if err := s.Replace(t.Context(), segment.Job, name, 100, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	link.Close()
	if err := <-failed; err == nil || !s.Has(name, 100) || len(s.Files(1)) != 1 {
		t.Errorf("the write gave %v, and left %v", err, s.Files(1))
	}
}

func TestAFileIsNoCopyUntilItHasBeenSynced(t *testing.T) {
	d, name := segmenttest.NewDisk(), segment.Name{Owner: 1}
	s := open(d)
	var counted atomic.Bool
	d.Intercept(func(op string) error {
		counted.CompareAndSwap(false, op == "sync" && s.Has(name, 100))
		return nil
	})
	if err := write(t, s, name, noise(100)); err != nil || counted.Load() {
		t.Errorf("it counted as a copy before its sync, or %v", err)
	}
}

// slowWalker holds up its walks until listed is closed, and calls created after it has made a file.
type slowWalker struct {
	segment.Disk
	slow    atomic.Bool
	listed  chan struct{}
	created func()
}

func (d *slowWalker) Walk(dir string, visit func(string)) error {
	if d.slow.Load() {
		<-d.listed
	}
	return d.Disk.Walk(dir, visit)
}

func (d *slowWalker) Create(name string, size int64) (segment.File, error) {
	defer d.created()
	return d.Disk.Create(name, size)
}

func TestTheIndexingOfOneMountSparesTheProbeOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := segmenttest.NewDisk()
		open(memory) // which leaves its markers
		d := &slowWalker{Disk: memory, listed: make(chan struct{}), created: func() {}}
		d.slow.Store(true)
		s := open(d)
		memory.Intercept(func(string) error { return syscall.EIO })
		s.Probe()
		memory.Intercept(nil)
		d.created = sync.OnceFunc(func() { close(d.listed); synctest.Wait() })
		if !s.Probe() || s.Probe() || s.Status().Failure != nil {
			t.Errorf("it is %+v", s.Status())
		}
	})
}

// Or a disk that has failed once would go on failing for as long as it was sent copies.
func TestACopyThatOutlastsAMountDoesNotFailTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, name, data := segmenttest.NewDisk(), segment.Name{Owner: 1}, noise(100)
		s := open(d)
		from, link := io.Pipe()
		ended := make(chan error)
		go func() { ended <- s.Replace(t.Context(), segment.Job, name, 100, from) }()
		synctest.Wait()
		d.Intercept(func(string) error { return syscall.EIO })
		s.Probe()
		d.Intercept(nil)
		returned := s.Probe()
		synctest.Wait()
		_, _ = link.Write(data)
		link.Close()
		if err := <-ended; !returned || s.Status().Failure != nil || s.Has(name, 100) != (err == nil) {
			t.Errorf("the copy gave %v, and the segment is %+v", err, s.Status())
		}
	})
}
