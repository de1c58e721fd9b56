package load

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// diskTimeout is how long a report waits for a disk before it uses the last reading.
const diskTimeout = 10 * time.Millisecond

// space is one reading of a directory's file system.
type space struct {
	device uint64
	pool   string // see disk.Pool
	free   int64
}

// readSpace returns the zero space for a disk that is lost. Finding a pool is slow, so it is kept from last.
func (kernel) readSpace(dir string, last space) space {
	var file unix.Stat_t
	free, _, err := disk.Space(dir)
	if err != nil || unix.Stat(dir, &file) != nil {
		return space{}
	}
	now := space{uint64(file.Dev), last.pool, free} //nolint:unconvert // the types differ by platform
	if now.device != last.device || now.pool == "" {
		if now.pool, err = disk.Pool(dir); err != nil {
			now.pool = dir
		}
	}
	return now
}

// disks reads each directory's free space in a goroutine of its own, since a call
// to a hung mount may never return.
type disks struct {
	dirs []string
	read func(dir string, last space) space

	mu    sync.Mutex
	last  map[string]space
	asked map[string]time.Time // of the readings under way
}

func newDisks(dirs []string, m Machine) *disks {
	d := &disks{dirs: dirs, read: m.readSpace, last: map[string]space{}, asked: map[string]time.Time{}}
	d.refresh(disk.HangLimit)
	return d
}

// refresh starts a reading of each directory that has none under way, and waits a while for those.
func (d *disks) refresh(timeout time.Duration) {
	done, begun := make(chan struct{}, len(d.dirs)), 0
	d.mu.Lock()
	for _, dir := range d.dirs {
		if _, busy := d.asked[dir]; busy {
			continue
		}
		d.asked[dir] = monotonic.Now()
		begun++
		go func(last space) {
			now := d.read(dir, last)
			d.mu.Lock()
			defer d.mu.Unlock()
			d.last[dir] = now
			delete(d.asked, dir)
			done <- struct{}{}
		}(d.last[dir])
	}
	d.mu.Unlock()
	for limit := time.After(timeout); begun > 0; begun-- {
		select {
		case <-done:
		case <-limit:
			return
		}
	}
}

// overdue reports whether a reading has been under way for longer than limit.
func (d *disks) overdue(dir string, limit time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	asked, busy := d.asked[dir]
	return busy && time.Since(asked) > limit
}

// total returns the devices that answer, and the free bytes of each pool.
func (d *disks) total() (devices map[uint64]bool, free map[string]int64) {
	devices, free = map[uint64]bool{}, map[string]int64{}
	for _, dir := range d.dirs {
		d.mu.Lock()
		s := d.last[dir]
		d.mu.Unlock()
		if s == (space{}) || d.overdue(dir, disk.HangLimit) {
			continue
		}
		devices[s.device], free[s.pool] = true, s.free
	}
	return devices, free
}

// Stalled reports whether one of the node's directories has stopped answering, so that new files should go elsewhere.
func (m *Monitor) Stalled(dir string) bool { return m.disks.overdue(dir, window) }
