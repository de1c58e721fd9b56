package memory

import "golang.org/x/sys/unix"

// preferHugePages makes a fault bring in 2 MiB, not 4 KiB.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

// populate faults pages in without changing them, so they may be in use. Before Linux 5.14 it does nothing.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }
