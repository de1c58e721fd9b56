package segment

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviceStep is the most that the kernel is sure to read on one piece of advice. It joins neighbouring reads into long ones.
const adviceStep = 128 << 10

// absent returns how many bytes of a range, in whole pages, the page cache lacks.
func (f *file) absent(from, to int64) (bytes int64) {
	page := int64(os.Getpagesize())
	from -= from % page
	mapped, err := unix.Mmap(f.fd, from, int(to-from), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return to - from
	}
	defer func() { _ = unix.Munmap(mapped) }() // it fails only for what is not mapped
	resident := make([]byte, (to-from+page-1)/page)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		return to - from
	}
	return page * int64(len(slices.DeleteFunc(resident, func(state byte) bool { return state&1 != 0 })))
}

func (f *file) Cached(from, to int64) bool {
	cached := f.absent(from, to) == 0
	f.plain = f.plain || cached
	return cached
}

func (f *file) Cache(spans ...Span) (read int64, _ error) {
	f.plain = true
	var ends []int64
	for _, span := range spans {
		read += f.absent(span.From, span.To)
		for at := span.From; at < span.To; at += adviceStep {
			ends = append(ends, min(at+adviceStep, span.To))
			_ = unix.Fadvise(f.fd, at, min(adviceStep, span.To-at), unix.FADV_WILLNEED) // only advice
		}
	}
	var last [1]byte
	for _, end := range ends {
		if _, err := f.ReadAt(last[:], end-1); err != nil && !errors.Is(err, io.EOF) { // an old file's trailer is shorter
			return read, err
		}
	}
	return read, nil
}

func (f *file) Uncache() { _ = unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED) } // only advice
