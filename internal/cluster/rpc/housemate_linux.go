package rpc

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const canBorrow = true

// readableOwner returns the process that listens on a Unix socket, if it is this user's and its memory may be read. Otherwise it returns 0.
func readableOwner(socket string) int {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	if unix.Connect(fd, &unix.SockaddrUnix{Name: socket}) != nil {
		return 0
	}
	owner, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil || int(owner.Uid) != os.Geteuid() {
		return 0
	}
	// Nothing is at address 0, and the kernel says so only to those who may read.
	if _, err := readProcess(int(owner.Pid), []extent{{0, 1}}, make([]byte, 1)); !errors.Is(err, unix.EFAULT) {
		return 0
	}
	return int(owner.Pid)
}

// readProcess copies extents of a process's memory, in order, to some slices that are not empty.
func readProcess(process int, from []extent, to ...[]byte) (int, error) {
	local, remote := make([]unix.Iovec, len(to)), make([]unix.RemoteIovec, len(from))
	for i, room := range to {
		local[i].Base = &room[0]
		local[i].SetLen(len(room))
	}
	for i, e := range from {
		remote[i] = unix.RemoteIovec{Base: uintptr(e.address), Len: int(e.size)}
	}
	return unix.ProcessVMReadv(process, local, remote, 0)
}
