package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// InMemory reports whether a file is on tmpfs.
func InMemory(f *os.File) bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}

// Reserve finds room for bytes [from, to) of a file, which makes writing them cheaper. It changes none, but may
// lengthen the file as far as to. It is only advice: the writes report any lack of room.
func Reserve(f *os.File, from, to int64) {
	if InMemory(f) {
		reserveHugePages(int(f.Fd()), from-from%hugePage, to-to%hugePage)
	} else {
		_ = unix.Fallocate(int(f.Fd()), 0, from, to-from)
	}
}

// reserveHugePages gives a range of a file on tmpfs its memory in huge pages. Taking and freeing
// small ones costs four times as much as the copying does.
//
// Unless tmpfs was mounted to use huge pages, it makes one only out of small pages
// that are mapped at an aligned address.
func reserveHugePages(fd int, from, to int64) {
	size := to - from
	if size == 0 {
		return
	}
	room, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer func() { _ = unix.Munmap(room) }()
	pages := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:size]
	_, err = unix.MmapPtr(fd, from, unsafe.Pointer(&pages[0]), uintptr(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	for end := to; end > from && err == nil; end -= hugePage {
		err = unix.Fallocate(fd, 0, end-1, 1)
	}
	if err == nil {
		_ = unix.Madvise(pages, unix.MADV_COLLAPSE)
	}
}
