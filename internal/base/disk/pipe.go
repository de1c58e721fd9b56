package disk

import (
	"cmp"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// pollMillis is the longest that a PipeReader stays in one system call.
const pollMillis = 100

// PipeReader reads a file that may have nothing to give for a long time, such as standard input. Closing the file ends a read.
//
// It waits in short system calls. Go 1.27 can miss a thread that enters one just as a collection begins, and the whole process
// then stands still until that call returns. It does not make the file non-blocking, since other processes may share it.
func PipeReader(file *os.File) io.Reader { return pipeReader{file} }

type pipeReader struct{ file *os.File }

func (r pipeReader) Read(p []byte) (int, error) {
	raw, err := r.file.SyscallConn()
	for ready := 0; err == nil && ready <= 0; {
		var pollErr error
		err = raw.Control(func(fd uintptr) {
			ready, pollErr = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, pollMillis) //nolint:gosec // A descriptor is small.
		})
		if !errors.Is(pollErr, unix.EINTR) {
			err = cmp.Or(err, pollErr)
		}
	}
	if err != nil {
		return 0, &os.PathError{Op: "read", Path: r.file.Name(), Err: err}
	}
	return r.file.Read(p)
}
