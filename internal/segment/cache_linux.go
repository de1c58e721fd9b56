package segment

import "golang.org/x/sys/unix"

func (f file) Uncache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // only advice

// Write sends whole pages past the page cache.
func (f *newFile) Write(p []byte) (int, error) {
	if aligned := len(p) == chunkSize; aligned != f.direct {
		flags := 0
		if f.direct = aligned; aligned {
			flags = unix.O_DIRECT
		}
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags) // refused where it is not supported
	}
	return f.File.Write(p)
}
