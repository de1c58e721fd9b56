package disk

import (
	"errors"
	"io"
	"os"
)

// ScratchFile has no name, so a crash leaves nothing of it behind.
type ScratchFile interface {
	io.WriteCloser
	io.WriterAt
	io.ReaderAt
}

// Scratch makes such files. The nil one makes them in the file system.
type Scratch func(dir string) (ScratchFile, error)

// Create makes one in a directory, or in the system's temporary one if that is "".
func (s Scratch) Create(dir string) (ScratchFile, error) {
	if s != nil {
		return s(dir)
	}
	f, err := os.CreateTemp(dir, "scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
