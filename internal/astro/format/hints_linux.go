package format

import (
	"os"

	"golang.org/x/sys/unix"
)

// widenPipe asks for a larger pipe, so that the recorder can go on writing while
// a batch is rearranged. If that is refused, reading is only slower.
func widenPipe(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, pageBytes) }

// startWriteback sends a range on its way to the disk, so that the last sync has
// little left to do. That sync still reports any failure.
func startWriteback(file *os.File, at, n int64) {
	_ = unix.SyncFileRange(int(file.Fd()), at, n, unix.SYNC_FILE_RANGE_WRITE)
}
