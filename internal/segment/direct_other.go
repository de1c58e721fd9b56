//go:build !linux

package segment

import (
	"os"

	"golang.org/x/sys/unix"
)

type file struct{ *os.File }

func newFile(f *os.File, _ int64) File { return file{f} }

func (file) InMemory() bool { return false }

func (file) Uncache() {}

func blockUnit(s *unix.Statfs_t) int64 { return int64(s.Bsize) }
