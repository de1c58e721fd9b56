package format

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// WriteStream has write fill a file from start to end. The file appears whole or not at all,
// unless it is a pipe or a device, which is written as it is. Either way it is synced.
func WriteStream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	if old, err := os.Stat(path); err == nil && !old.Mode().IsRegular() && !old.IsDir() {
		device, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(device), syncDevice(device), device.Close())
	}
	file, err := newPendingWith(path, perm)
	if err != nil {
		return err
	}
	defer file.discard()
	if err := write(&appender{pending: file}); err != nil {
		return err
	}
	return file.finish()
}

// syncDevice is replaced in a test.
var syncDevice = disk.Sync

type appender struct {
	*pending
	end int64
}

func (a *appender) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 4*pieceBytes) { // longer writes take fresh huge pages, which can be slow to get
		if err := a.writeAt(part, a.end); err != nil {
			return 0, err
		}
		a.end += int64(len(part))
	}
	return len(data), nil
}
