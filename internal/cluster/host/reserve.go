package host

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

// A recovery or a rejoin gives a member a new copy of the catalog before it drops the old.
// So a running member holds that room in a file, which is given up as the next member starts.
const reserveFile = "reserve"

// reserve grows the home's reserveFile to some size, unless that would leave the running member less.
func (h *home) reserve(size int64) error {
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
	return errors.Join(fileutil.Preallocate(file, size, true), file.Close())
}

func (h *home) release() error { return os.RemoveAll(filepath.Join(h.dir, reserveFile)) }

// reserveRoom keeps the running member's reserve as large as the catalog.
func (d *disks) reserveRoom() {
	if m := d.member(); m != nil {
		_ = d.use(m.home, func() error { return m.home.reserve(etcd.RoomForAnother(m.dir)) }) // watch tries again
	}
}

// releaseRoom comes before anything of a new member's is written.
func (d *disks) releaseRoom() {
	for _, held := range d.all() {
		_ = d.use(held, held.release) // there may be room without it
	}
}

// releaseStale gives up the reserve of a home that the member has left, which may have hung at the time.
func (d *disks) releaseStale(h *home) {
	if m := d.member(); m != nil {
		_ = d.use(h, func() error { return h.releaseUnlessIn(m.dir) }) // it is tried again
	}
}

// releaseUnlessIn keeps the reserve if the home has some log. Two homes may be one, by a link.
func (h *home) releaseUnlessIn(log string) error {
	if _, err := os.Stat(filepath.Join(h.dir, filepath.Base(log))); log != "" && err == nil {
		return nil
	}
	return h.release()
}
