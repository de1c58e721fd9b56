package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// HangLimit is how long a file system may take over a stat before it counts as hung.
const HangLimit = 5 * time.Second

// Space returns the free and total bytes of a directory's file system. One that
// gives no size, as ramfs does, counts as large: only a write can find it full.
func Space(path string) (free, total int64, err error) {
	const large = 1 << 44
	var s unix.Statfs_t
	if err = unix.Statfs(path, &s); err == nil && s.Blocks == 0 {
		return large, large, nil
	}
	return int64(s.Bavail) * blockUnit(&s), int64(s.Blocks) * blockUnit(&s), err
}
