package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// WidenPipe asks for a pipe of 1 MiB, so that its writer can go on while its reader is busy. If that is refused, reading is only slower.
func WidenPipe(file *os.File) {
	_ = control(file, func(fd int) error { _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, 1<<20); return err }) //nolint:gosec // A descriptor is not negative.
}

// Splice moves at most n bytes from a Readable pipe to the end of a file, and none if the pipe has ended. Whether it fails or the
// process is killed, each byte is in one or the other. It returns errors.ErrUnsupported if these two files need a read and a write.
func Splice(file, pipe *os.File, n int) (moved int, _ error) {
	err := control(pipe, func(from int) error {
		return control(file, func(to int) error {
			count, err := unix.Splice(from, nil, to, nil, n, 0)
			for errors.Is(err, unix.EINTR) {
				count, err = unix.Splice(from, nil, to, nil, n, 0)
			}
			moved = max(int(count), 0)
			return err
		})
	})
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EPERM) { // the latter from a container's filter
		return 0, errors.ErrUnsupported
	}
	return moved, err
}
