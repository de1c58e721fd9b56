package format

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// input lets a file and a pipe be read alike, by offset. A pipe keeps what has
// arrived until it is released, and is not safe for concurrent use.
type input struct {
	name     string
	file     *os.File
	size     int64 // of a pipe: the bytes that have arrived
	modified int64

	pipe     bool
	stream   Stream // a pipe's bytes
	ended    bool
	pages    []*memory.Buffer // a pipe's bytes, after those of the pages released; nil for one that is forgotten
	released int64

	// The rest is for a pipe that comes from a spool.
	spooled, cutOff bool
	// lost has the bytes that read as zeros, and lostText those of them that looked like a DADA header.
	lost, lostText intake.Stretches
	passed         Account
}

const pageBytes = 1 << 20

func pipeInput(name string, file *os.File) *input {
	disk.WidenPipe(file)
	return &input{name: name, file: file, pipe: true, stream: func(p []byte, _ int64) (int, error) { return disk.PipeReader(file).Read(p) }}
}

func openInput(path string) (*input, error) {
	if path == "-" {
		return openStandardInput(), nil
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
		return pipeInput(path, file), nil
	}
	return &input{name: path, file: file, size: info.Size(), modified: info.ModTime().UnixNano()}, nil
}

// openStandardInput reads a file that is redirected whole as one that is named, so that it is known again.
func openStandardInput() *input {
	const name = "standard input"
	info, err1 := os.Stdin.Stat()
	at, err2 := os.Stdin.Seek(0, io.SeekCurrent)
	if err1 != nil || err2 != nil || !info.Mode().IsRegular() || at != 0 {
		return pipeInput(name, os.Stdin)
	}
	return &input{name: name, file: os.Stdin, size: info.Size(), modified: info.ModTime().UnixNano()}
}

// place returns what tells an input from another of the same size, time and beginning.
func (in *input) place() (string, error) {
	if in.file != os.Stdin {
		return filepath.Abs(in.name)
	}
	info, err := in.file.Stat()
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino), nil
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
		if in.size == (in.released+int64(len(in.pages)))*pageBytes {
			in.pages = append(in.pages, memory.Get(pageBytes))
		}
		n, err := in.stream(in.pages[len(in.pages)-1].Bytes[in.size%pageBytes:], in.size)
		in.size += int64(n)
		switch {
		case errors.Is(err, io.EOF):
			in.ended = true
		case errors.Is(err, intake.ErrLost):
			in.lost.Add(intake.Stretch{From: in.size - int64(n), To: in.size})
			if damage, is := errors.AsType[*intake.Damage](err); is && findHeaderText(damage.AsFound) >= 0 {
				in.lostText.Add(intake.Stretch{From: in.size - int64(n), To: in.size})
			}
			in.forget(max(in.lost[len(in.lost)-1].From, in.size-pageBytes), in.size)
		case err != nil:
			return 0, streamError{err}
		}
	}
	return min(end, in.size), nil
}

// release lets a pipe forget the bytes before offset.
func (in *input) release(offset int64) {
	for ; len(in.pages) > 0 && (in.released+1)*pageBytes <= offset; in.released++ {
		if in.pages[0] != nil {
			in.pages[0].Release()
		}
		in.pages = in.pages[1:]
	}
}

// forget frees the pages of a pipe that lie wholly within some bytes, of which no batch has any. They then read as zeros.
func (in *input) forget(from, to int64) {
	for page := max(roundUp(from, pageBytes)/pageBytes, in.released); in.pipe && (page+1)*pageBytes <= min(to, in.size); page++ {
		if held := in.pages[page-in.released]; held != nil {
			held.Release()
			in.pages[page-in.released] = nil
		}
	}
}

func (in *input) close() error {
	if in.release(math.MaxInt64); in.file == nil {
		return nil
	}
	return in.file.Close()
}

// read fills dst with bytes that are within reach.
func (in *input) read(dst []byte, offset int64) error {
	if in.pipe {
		for len(dst) > 0 {
			n := min(int64(len(dst)), pageBytes-offset%pageBytes)
			if page := in.pages[offset/pageBytes-in.released]; page != nil {
				copy(dst, page.Bytes[offset%pageBytes:])
			} else {
				clear(dst[:n])
			}
			dst, offset = dst[n:], offset+n
		}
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

// find returns the first offset in [from, to) at which a text begins, or else to.
func (in *input) find(text []byte, from, to int64) (int64, error) {
	overlap := int64(len(text)) - 1
	scratch := memory.Get(int(min(max(to-from, 0), pieceBytes) + overlap))
	defer scratch.Release()
	for at := from; at < to; at += pieceBytes {
		end, err := in.reach(min(at+pieceBytes, to) + overlap)
		if err != nil || end <= at {
			return to, err
		}
		piece := scratch.Bytes[:end-at]
		if err := in.read(piece, at); err != nil {
			return to, err
		}
		if i := bytes.Index(piece, text); i >= 0 {
			return at + int64(i), nil
		}
	}
	return to, nil
}

func (in *input) head(n int64) ([]byte, error) { return in.peek(0, n) }
