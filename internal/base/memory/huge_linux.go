package memory

import "golang.org/x/sys/unix"

// preferHugePages makes a fault bring in 2 MiB, not 4 KiB.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }
