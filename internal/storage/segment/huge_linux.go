package segment

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// reserveHugePages gives a new file on tmpfs its memory in huge pages. Taking and freeing
// small ones costs four times as much as the copying does. It is only advice: whatever
// it doesn't reserve comes in small pages, and the writes report any lack of room.
//
// Unless tmpfs was mounted to use huge pages, it makes one only out of small pages
// that are mapped at an aligned address.
func reserveHugePages(fd int, size int64) {
	size -= size % hugePage
	if size == 0 {
		return
	}
	room, err := unix.Mmap(-1, 0, int(size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer func() { _ = unix.Munmap(room) }()
	pages := room[-uintptr(unsafe.Pointer(&room[0]))%hugePage:][:size]
	_, err = unix.MmapPtr(fd, 0, unsafe.Pointer(&pages[0]), uintptr(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	for end := size; end > 0 && err == nil; end -= hugePage {
		_, err = unix.Pwrite(fd, []byte{0}, end-1)
	}
	if err == nil {
		_ = unix.Madvise(pages, unix.MADV_COLLAPSE)
	}
}
