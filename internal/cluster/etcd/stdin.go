package etcd

import (
	"os"
	"syscall"
)

// PolledStdin returns the standard input of a process that has it to itself, to be read with no thread left waiting in the kernel.
// Go 1.27 can miss a thread that enters a system call just as a collection begins, and the whole process then stands still until that call returns.
func PolledStdin() *os.File {
	_ = syscall.SetNonblock(syscall.Stdin, true) // if it is closed, the first read says so
	return os.NewFile(uintptr(syscall.Stdin), "stdin")
}
