package segment_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// mountPoint is a link that leads to a disk's directory, or to the one beneath it.
type mountPoint struct {
	*testing.T
	path, disk, beneath string
}

func newMountPoint(t *testing.T, diskDir string) (mountPoint, *segment.Segment) {
	m := mountPoint{t, filepath.Join(t.TempDir(), "segment-7"), diskDir, t.TempDir()}
	m.leadTo(m.disk)
	s := segment.Open(7, segment.Dir(m.path), func(segment.Name) {})
	m.awaitIndex(s)
	return m, s
}

func (m mountPoint) leadTo(dir string) {
	if err := errors.Join(os.RemoveAll(m.path), os.Symlink(dir, m.path)); err != nil {
		m.Error(err)
	}
}

func (m mountPoint) awaitIndex(s *segment.Segment) {
	for s.Status().Indexing {
		time.Sleep(time.Millisecond)
		s.Probe() // as a node does at each tick, since a probe leaves the index to any work on it that is just ending
	}
}

func (m mountPoint) expectNothingBeneath() {
	if left, err := os.ReadDir(m.beneath); err != nil || len(left) > 0 {
		m.Errorf("beneath the disk lie %v, %v", left, err)
	}
}

// onRead calls a function before it gives any bytes.
type onRead func()

func (f onRead) Read(p []byte) (int, error) {
	f()
	return len(p), nil
}

//proves:write-in-place
func TestNoWriteSucceedsBeneathAnUnmountedDisk(t *testing.T) {
	name := segment.Name{Owner: 1, Serial: 2}
	for what, write := range map[string]func(mountPoint, *segment.Segment) error{
		"a new file": func(m mountPoint, s *segment.Segment) error {
			m.leadTo(m.beneath)
			return s.Write(m.Context(), segment.Interactive, name, 1, strings.NewReader("a"))
		},
		"a replacement": func(m mountPoint, s *segment.Segment) error {
			m.leadTo(m.beneath)
			return s.Replace(m.Context(), segment.Interactive, name, 1, strings.NewReader("a"))
		},
		"a write under way": func(m mountPoint, s *segment.Segment) error {
			return s.Write(m.Context(), segment.Interactive, name, 1, onRead(func() { m.leadTo(m.beneath) }))
		},
	} {
		t.Run(what, func(t *testing.T) {
			m, s := newMountPoint(t, t.TempDir())
			if err := write(m, s); err == nil || s.Status().Failure == nil {
				t.Errorf("the write gave %v, and the segment's failure is %v", err, s.Status().Failure)
			}
			m.expectNothingBeneath()
		})
	}
}

//proves:mount-in-place
func TestASegmentStaysFailedUntilADiskIsMountedAgain(t *testing.T) {
	diskDir, err := os.MkdirTemp("/dev/shm", "chirpdb-test") //nolint:usetesting // it must be on a file system of its own
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(diskDir) })
	m, s := newMountPoint(t, diskDir)
	own, _ := disk.MountPoint(m.disk)
	if parent, _ := disk.MountPoint(m.beneath); parent == own || !disk.Within(own, parent) {
		t.Skipf("%s is not mounted on %s", own, parent)
	}
	write := func() error {
		return s.Write(t.Context(), segment.Interactive, segment.Name{Owner: 1, Serial: 2}, 1, bytes.NewReader([]byte{1}))
	}
	m.leadTo(m.beneath)
	for range 3 {
		s.Probe()
	}
	if err := write(); err == nil || !strings.Contains(err.Error(), "nothing is mounted on "+own) {
		t.Errorf("the write gave %v", err)
	}
	m.expectNothingBeneath()
	m.leadTo(m.disk)
	if returned, err := s.Probe(), write(); !returned || err != nil {
		t.Errorf("with the disk back, the probe gave %t and the write %v", returned, err)
	}
	m.awaitIndex(s)
}
