package segment

import "github.com/kestrel-ridge/chirpdb/internal/base/disk"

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

func (f scratchFile) ReadAt(data []byte, at int64) (int, error) {
	return readUntil(f.segment.whileAwake(), f.file.ReadAt, data, at)
}

// Close may return before the file is closed, since freeing its room is a write.
func (f scratchFile) Close() error { return closeUntil(f.segment.whileAwake(), f.file.Close) }

// Spill is Scratch for what can be made again, which like a job's results gets none of the room that is kept for other things.
func (s *Segment) Spill(scratch disk.Scratch, dir string) (disk.ScratchFile, error) {
	if err := s.roomForSpill(); err != nil {
		return nil, err
	}
	f, err := s.Scratch(scratch, dir)
	if err != nil {
		return nil, err
	}
	return &spillFile{ScratchFile: f, segment: s}, nil
}

// spillFile refuses a write that would take some of that room.
type spillFile struct {
	disk.ScratchFile
	segment *Segment
	size    int64 // guarded by the segment's lock
}

func (f *spillFile) Write(data []byte) (int, error) {
	return f.grow(len(data), func() (int, error) { return f.ScratchFile.Write(data) })
}

func (f *spillFile) WriteAt(data []byte, at int64) (int, error) {
	return f.grow(len(data), func() (int, error) { return f.ScratchFile.WriteAt(data, at) })
}

func (f *spillFile) grow(size int, write func() (int, error)) (n int, err error) {
	s := f.segment
	s.mu.Lock()
	s.space.spilling += int64(size)
	s.mu.Unlock()
	if err = s.roomForSpill(); err == nil {
		n, err = write()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.spilling, s.space.spilled, f.size = s.space.spilling-int64(size), s.space.spilled+int64(n), f.size+int64(n)
	return n, err
}

func (f *spillFile) Close() error {
	err, s := f.ScratchFile.Close(), f.segment
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.spilled, f.size = s.space.spilled-f.size, 0
	return err
}

func (s *Segment) roomForSpill() error {
	_, err := until(s.whileAwake(), func() (any, error) { return nil, s.roomFor(Job, 0) })
	return err
}

// Spool is Scratch for a slow upload, which may use any room but the catalog's. Only the making of the file is refused,
// since the upload then stays in memory, while a write that failed would lose it.
func (s *Segment) Spool(scratch disk.Scratch, dir string) (disk.ScratchFile, error) {
	_, _ = s.Room() // it measures the disk, and Scratch knows of a hang
	s.mu.Lock()
	onlyCatalogs := s.space.catalog && s.space.free == 0
	s.mu.Unlock()
	if onlyCatalogs {
		return nil, s.errFull()
	}
	return s.Scratch(scratch, dir)
}
