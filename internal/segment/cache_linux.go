package segment

import "golang.org/x/sys/unix"

func (f file) Uncache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // only advice

// Write also sets the device to work, so that it writes one chunk while the next
// crosses the network, and the final sync has little left to wait for.
func (f file) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if n == chunkSize {
		_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // Sync reports any failure
	}
	return n, err
}
