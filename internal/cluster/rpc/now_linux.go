//go:build !race

package rpc

import (
	"syscall"
	"unsafe"
)

// readNow and writeNow are for descriptors that never block. They don't tell the scheduler of the call.
// It would hand the goroutine's processor to another thread, and then wake every 20 µs to look for more such calls.
func readNow(fd int, p []byte) (int, error)  { return moveNow(syscall.SYS_READ, fd, p) }
func writeNow(fd int, p []byte) (int, error) { return moveNow(syscall.SYS_WRITE, fd, p) }

func moveNow(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno == syscall.EINTR {
		return moveNow(call, fd, p)
	} else if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
