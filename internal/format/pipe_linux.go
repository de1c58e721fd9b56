package format

import (
	"os"

	"golang.org/x/sys/unix"
)

// widenPipe asks for a larger pipe, so that the recorder can go on writing while
// a batch is rearranged. If that is refused, reading is only slower.
func widenPipe(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, pageBytes) }
