package segment

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// An Image is a file as it will lie on a disk, with its checksums and parity. Whoever makes the data
// adds those while it is in cache, once for all its copies. They then cover it all the way to the disks.
type Image struct {
	*memory.Buffer // which starts with the data, and must be released
	trailer        trailer
	covered        int // bytes of data
}

// ImageSize returns the size of the image of a file with so many bytes of data.
func ImageSize(size int64) int64 { return layout(size).storedSize() }

// NewImage returns room for a file with size bytes of data.
func NewImage(name Name, size int64) *Image {
	buffer := memory.Get(int(ImageSize(size)))
	return &Image{Buffer: buffer, trailer: newTrailer(name, layout(size), buffer.Bytes[size:])}
}

// CoverStep is how many bytes Cover takes in at a time.
const CoverStep = runSize

// Cover takes in the data, now that n bytes of it are made. It returns how many bytes of
// the image will no longer change, which is all of them once the data is whole.
func (i *Image) Cover(n int) int {
	whole := n == int(i.trailer.layout)
	if !whole {
		n -= n % CoverStep
	}
	i.trailer.add(i.Bytes[i.covered:n], int64(i.covered))
	if i.covered = n; whole {
		return n + len(i.trailer.finish())
	}
	return n
}
