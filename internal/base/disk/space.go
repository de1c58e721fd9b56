package disk

import "golang.org/x/sys/unix"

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
