package format

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// WriteStream has write fill a file from start to end. The file appears whole or not at all,
// unless it is a pipe, a device or an open descriptor, which is written as it is. Either way it is synced.
func WriteStream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	if device, err := openInPlace(path); err != nil {
		return err
	} else if device != nil {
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

// openInPlace returns nil if path is that of a file to make or replace.
func openInPlace(path string) (*os.File, error) {
	if old, _ := os.Stat(path); old == nil || old.IsDir() {
		return nil, nil
	} else if !old.Mode().IsRegular() {
		return os.OpenFile(path, os.O_WRONLY, 0)
	}
	given, dir := descriptorAt(path)
	if own, _ := filepath.EvalSymlinks("/dev/fd"); dir == "" {
		return nil, nil
	} else if dir != own {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	own, err := syscall.Dup(given) // which shares its place in the file, as when a shell appends
	if err != nil {
		return nil, &fs.PathError{Op: "dup", Path: path, Err: err}
	}
	return os.NewFile(uintptr(own), path), nil
}

// descriptorAt returns the number of the descriptor that a path such as /dev/fd/3 or /dev/stderr leads to, and the
// directory of its process's descriptors. That is "" if it leads to none.
func descriptorAt(path string) (n int, dir string) {
	for step := range linksFrom(path) {
		if n, err := strconv.Atoi(filepath.Base(step)); err == nil && descriptors.MatchString(filepath.Dir(step)) {
			return n, filepath.Dir(step)
		}
	}
	return 0, ""
}

var descriptors = regexp.MustCompile(`^/(dev|proc/[0-9]+(/task/[0-9]+)?)/fd$`)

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
