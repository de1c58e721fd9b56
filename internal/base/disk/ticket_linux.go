package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// Tickets are numbers that processes hold on a directory, as locks of its bytes. They need no room on any disk, and end with their file.

// HoldTicket holds a number until a directory's file is closed.
func HoldTicket(dir *os.File, number int64) error {
	return control(dir, func(fd int) error {
		return unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: number, Len: 1}) //nolint:gosec // A descriptor is not negative.
	})
}

// TicketHeld reports whether any number in [from, to) is held through another file.
func TicketHeld(dir *os.File, from, to int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: to - from}
	err := control(dir, func(fd int) error { return unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock) }) //nolint:gosec // A descriptor is not negative.
	return err == nil && from < to && lock.Type != unix.F_UNLCK
}
