package host

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

// A recovery or a rejoin gives a member a new copy of the catalog before it drops the old.
// So a running member holds that room in a file, which is given up as the next member starts.
const reserveFile = "reserve"

// mostWritten is how much a reserve grows in one call where it must be written, so that the member's syncs are not held up.
const mostWritten = 32 << 20

// preallocate asks the file system for room. Some say yes, and leave a hole.
func preallocate(file *os.File, size int64) error { return fileutil.Preallocate(file, size, true) }

// reserve grows the home's reserveFile towards some size, unless that would leave the running member less.
//
// Invariant: the file's whole length takes room on the disk.
func (h *home) reserve(size int64, allocate func(*os.File, int64) error) error {
	path, held := filepath.Join(h.dir, reserveFile), int64(0)
	if info, err := os.Stat(path); err == nil {
		held = info.Size()
	}
	if held >= size {
		return nil
	}
	if free, _, err := disk.Space(h.dir); err != nil || free+held < 2*size {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	var stat syscall.Stat_t
	if allocate(file, size) == nil && syscall.Stat(path, &stat) == nil && stat.Blocks*512 >= size {
		return file.Close()
	}
	if err = file.Truncate(held); err == nil { // zeros would take no room on a file system that compresses or shares blocks
		_, err = io.CopyN(io.NewOffsetWriter(file, held), rand.Reader, min(size-held, mostWritten))
	}
	return errors.Join(err, disk.Sync(file), file.Close())
}

// reserveRoom keeps the running member's reserve as large as the catalog.
func (d *disks) reserveRoom() {
	if m := d.member(); m != nil {
		_ = d.use(m.home, func() error { return m.home.reserve(etcd.RoomForAnother(m.dir), preallocate) }) // watch tries again
	}
}

// releaseRoom gives up the reserve of every home but that of a log, if one is given. Two homes may be one, by a link.
func (d *disks) releaseRoom(log string) {
	for _, h := range d.all() {
		_ = d.use(h, func() error { // there may be room without it, and tendHomes tries again
			if _, err := os.Stat(filepath.Join(h.dir, filepath.Base(log))); log != "" && err == nil {
				return nil
			}
			return os.RemoveAll(filepath.Join(h.dir, reserveFile))
		})
	}
}
