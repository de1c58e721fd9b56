package disk

import "golang.org/x/sys/unix"

// blockUnit is the size of the blocks that statfs counts. Bsize is only the best
// size for a transfer, which on a shared or FUSE mount can be far larger.
func blockUnit(s *unix.Statfs_t) int64 { return s.Frsize }
