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
	for {
		if ready, err := Readable(r.file); err != nil {
			return 0, err
		} else if ready {
			return r.file.Read(p)
		}
	}
}

// Readable waits a moment for a file to have some bytes or to end, and reports whether it did.
func Readable(file *os.File) (bool, error) {
	var ready int
	err := control(file, func(fd int) (err error) {
		ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, pollMillis) //nolint:gosec // A descriptor is small.
		return err
	})
	if err != nil && !errors.Is(err, unix.EINTR) {
		return false, &os.PathError{Op: "read", Path: file.Name(), Err: err}
	}
	return ready > 0, nil
}

// Drained reports whether a pipe is empty and has no writer.
func Drained(file *os.File) bool {
	poll := []unix.PollFd{{Events: unix.POLLIN}}
	err := control(file, func(fd int) (err error) {
		poll[0].Fd = int32(fd) //nolint:gosec // A descriptor is small.
		_, err = unix.Poll(poll, 0)
		return err
	})
	return err == nil && poll[0].Revents == unix.POLLHUP
}

// control calls use with a file's descriptor, which stays open meanwhile.
func control(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { failure = use(int(fd)) }) //nolint:gosec // A descriptor is small.
	return cmp.Or(err, failure)
}
