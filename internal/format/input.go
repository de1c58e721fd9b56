package format

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/errs"
)

// input lets a file and a pipe be read alike, by offset. A pipe keeps what has
// arrived until it is released, and is not safe for concurrent use.
type input struct {
	name     string
	file     *os.File
	size     int64 // of a pipe: the bytes that have arrived
	modified int64

	pipe  bool
	ended bool
	held  []byte // a pipe's bytes from size - len(held) on
}

func openInput(path string) (*input, error) {
	if path == "-" {
		return &input{name: "standard input", file: os.Stdin, pipe: true}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fileError(err)
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = errs.Invalid.Errorf("%s is a directory; name the files in it", path)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return &input{name: path, file: file, pipe: true}, nil
	}
	return &input{name: path, file: file, size: info.Size(), modified: info.ModTime().UnixNano()}, nil
}

// fileError gives a kind to an error from the local file system.
func fileError(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errs.NotFound.Errorf("%w", err)
	case errors.Is(err, fs.ErrPermission):
		return errs.Denied.Errorf("%w", err)
	}
	return err
}

func (in *input) errorf(format string, args ...any) error {
	return errs.Invalid.Errorf("%s: %w", in.name, fmt.Errorf(format, args...))
}

// reach returns the lesser of end and the input's length. A pipe's memory grows
// only as bytes arrive, whatever a header has promised.
func (in *input) reach(end int64) (int64, error) {
	for in.pipe && !in.ended && in.size < end {
		want := int(min(end-in.size, 1<<20))
		in.held = slices.Grow(in.held, want)
		n, err := in.file.Read(in.held[len(in.held):][:want])
		in.held, in.size = in.held[:len(in.held)+n], in.size+int64(n)
		if in.ended = errors.Is(err, io.EOF); err != nil && !in.ended {
			return 0, err
		}
	}
	return min(end, in.size), nil
}

// release lets a pipe forget the bytes before offset. It waits until they
// outweigh the rest, so that moving the rest stays cheap.
func (in *input) release(offset int64) {
	if keep := in.size - min(offset, in.size); in.pipe && keep <= int64(len(in.held))/2 {
		in.held = in.held[:copy(in.held, in.held[int64(len(in.held))-keep:])]
	}
}

// read fills dst with bytes that are within reach.
func (in *input) read(dst []byte, offset int64) error {
	if in.pipe {
		copy(dst, in.held[int64(len(in.held))-(in.size-offset):])
		return nil
	}
	_, err := in.file.ReadAt(dst, offset)
	if errors.Is(err, io.EOF) {
		return in.errorf("the file shrank while it was being read; try again when nothing is writing it")
	}
	return err
}

// peek returns n bytes at offset, or as many as there are.
func (in *input) peek(offset, n int64) ([]byte, error) {
	end, err := in.reach(offset + n)
	if err != nil || end <= offset {
		return nil, err
	}
	data := make([]byte, end-offset)
	return data, in.read(data, offset)
}

func (in *input) head(n int64) ([]byte, error) { return in.peek(0, n) }
