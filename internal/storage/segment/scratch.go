package segment

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// scratchStep is the most that is read from a scratch file in one call.
const scratchStep = 256 << 10

// Scratch makes a nameless file in dir, which is on the segment's disk. Neither that, nor any use of the file, waits for a disk that is found hung.
func (s *Segment) Scratch(scratch disk.Scratch, dir string) (disk.ScratchFile, error) {
	f, err := until(s.whileAwake(), func() (disk.ScratchFile, error) { return scratch.Create(dir) })
	if err != nil {
		return nil, err // a file that is made too late is closed by its finalizer
	}
	return scratchFile{s, f}, nil
}

type scratchFile struct {
	segment *Segment
	file    disk.ScratchFile
}

func (f scratchFile) Write(data []byte) (int, error) {
	return until(f.segment.whileAwake(), func() (int, error) { return f.file.Write(data) })
}

func (f scratchFile) WriteAt(data []byte, at int64) (int, error) {
	return until(f.segment.whileAwake(), func() (int, error) { return f.file.WriteAt(data, at) })
}

// ReadAt goes through a buffer of its own, since a read that is given up may still fill it. That one is then never released.
func (f scratchFile) ReadAt(data []byte, at int64) (read int, err error) {
	awake := f.segment.whileAwake()
	if err := context.Cause(awake); err != nil {
		return 0, err
	}
	private := memory.Get(min(len(data), scratchStep))
	for part := range slices.Chunk(data, scratchStep) {
		from := at + int64(read)
		n, err := until(awake, func() (int, error) { return f.file.ReadAt(private.Bytes[:len(part)], from) })
		if read += copy(part, private.Bytes[:n]); err != nil {
			if awake.Err() == nil {
				private.Release()
			}
			return read, err
		}
	}
	private.Release()
	return read, nil
}

// Close may return before the file is closed, since freeing its room is a write.
func (f scratchFile) Close() error {
	closed := make(chan error, 1)
	go func() { closed <- f.file.Close() }()
	select {
	case err := <-closed:
		return err
	case <-f.segment.whileAwake().Done():
		return nil
	}
}
