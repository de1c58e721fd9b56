package segment

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// block is an alignment that suits direct I/O on ordinary devices.
const block = 4096

// file moves bulk data by direct I/O. Filling fresh pages of the page cache costs
// a virtual machine several times more than the device's own work does.
type file struct {
	*os.File
	fd       int
	end      int64 // bytes written
	direct   bool  // the descriptor's present mode
	plain    bool  // direct I/O is refused here, or is pointless
	bypass   bool  // see Bypass
	inMemory bool
}

// newFile wraps a file, and reserves its blocks if it is to be written. Reserving sets
// the length, by which Has tells a whole file, so the last byte is left to the last write.
func newFile(f *os.File, size int64) File {
	inMemory := disk.InMemory(f)
	if size >= leastDirect && !inMemory { // huge pages made jobs' times swing: journal/housemates.md
		disk.Reserve(f, 0, size-1)
	}
	return &file{File: f, fd: int(f.Fd()), plain: inMemory, inMemory: inMemory}
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.transfer(f.WriteAt, p, f.end)
	f.end += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	if f.bypass {
		return f.readBlocks(p, at)
	}
	return f.transfer(f.File.ReadAt, p, at)
}

func (f *file) Bypass() {
	f.Uncache()
	_ = unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM) // only advice, for where direct I/O is refused
	f.bypass = !f.inMemory
}

// readBlocks reads any range directly, by way of the whole blocks around it.
func (f *file) readBlocks(p []byte, at int64) (int, error) {
	skip := int(at % block)
	size := (skip + len(p) + block - 1) / block * block
	buffer := memory.Get(size + block)
	defer buffer.Release()
	blocks := buffer.Bytes[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer.Bytes)))%block:][:size]
	n, err := 0, f.setDirect(true)
	if err == nil {
		n, err = f.File.ReadAt(blocks, at-int64(skip))
	}
	switch {
	case n >= skip+len(p):
		return copy(p, blocks[skip:]), nil
	case errors.Is(err, unix.EINVAL): // it is refused here, or the file has ended within a block
		f.bypass, f.plain = n > 0, true
		return f.transfer(f.File.ReadAt, p, at)
	}
	return copy(p, blocks[min(skip, n):n]), err
}

// transfer moves the whole blocks of p directly if it can, and the rest through the cache.
func (f *file) transfer(op func([]byte, int64) (int, error), p []byte, at int64) (n int, err error) {
	aligned := at%block == 0 && uintptr(unsafe.Pointer(unsafe.SliceData(p)))%block == 0
	if len(p) >= leastDirect && aligned && !f.plain {
		if err = f.setDirect(true); err == nil {
			n, err = op(p[:len(p)-len(p)%block], at)
		}
		if f.plain = errors.Is(err, unix.EINVAL); !f.plain && (err != nil || n == len(p)) {
			return n, err
		}
	}
	if err := f.setDirect(false); err != nil {
		return n, err
	}
	rest, err := op(p[n:], at+int64(n))
	return n + rest, err
}

func (f *file) setDirect(direct bool) error {
	if direct == f.direct {
		return nil
	}
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	if _, err := unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, flags); err != nil {
		return err
	}
	f.direct = direct
	return nil
}

func (f *file) InMemory() bool { return f.inMemory }
