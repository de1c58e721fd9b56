package disk

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// HangLimit is how long a file system may take over a stat before it counts as hung.
const HangLimit = 5 * time.Second

// Space returns the free and total bytes of a directory's file system. One that
// gives no size, as ramfs does, counts as large: only a write can find it full.
// So does every one on virtual time, so that no test depends on what else fills the machine's disks.
func Space(path string) (free, total int64, err error) {
	const large = 1 << 44
	var s unix.Statfs_t
	if err = unix.Statfs(path, &s); err == nil && (s.Blocks == 0 || memnet.IsVirtual()) {
		return large, large, nil
	}
	return int64(s.Bavail) * blockUnit(&s), int64(s.Blocks) * blockUnit(&s), err
}
