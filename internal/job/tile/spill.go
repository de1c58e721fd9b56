package tile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

const (
	// blockBytes is what one checksum covers. The system reads no less.
	blockBytes = 4 << 10
	// mostBlocks is how many are read at once.
	mostBlocks = 256
)

// spillFile holds a set's bytes, and then a checksum of each block. A tile's seal would show damage too, but only
// to the task that uses it, which can't tell whose fault it is.
type spillFile struct {
	store *Store
	dir   string
	file  disk.ScratchFile
	size  int
}

// spill writes to the first directory that works. The file has no name, so a
// crash leaves nothing behind.
func (s *Store) spill(first int, data []byte) (*spillFile, error) {
	var sums []byte
	for block := range slices.Chunk(data, blockBytes) {
		sums = binary.LittleEndian.AppendUint64(sums, xxh3.Hash(block))
	}
	failures := errs.Unavailable.Errorf("no disk can take spilled tiles")
	for i := range s.dirs {
		dir := s.dirs[(first+i)%len(s.dirs)]
		if s.monitor.Stalled(dir) {
			failures = errors.Join(failures, errs.Unavailable.Errorf("%s does not answer", dir))
			continue
		}
		if s.spoilers.Has(dir) {
			failures = errors.Join(failures, errs.Unavailable.Errorf("the disk of %s has lately spoiled some", dir))
			continue
		}
		file, err := s.Scratch.Create(dir)
		if err == nil {
			if _, err = file.Write(data); err == nil {
				_, err = file.Write(sums)
			}
			if err == nil {
				return &spillFile{s, dir, file, len(data)}, nil
			}
			file.Close()
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// copy writes the bytes [from, to), once it has checked them. If the file fails,
// every set on its disk is lost, so that they are all made again at once.
func (f *spillFile) copy(w io.Writer, from, to int) error {
	first, end := from/blockBytes, (to+blockBytes-1)/blockBytes
	buffer := memory.Get(min(end-first, mostBlocks) * (blockBytes + word))
	defer buffer.Release()
	for ; from < to; first += mostBlocks {
		data, err := f.read(first, min(end-first, mostBlocks), buffer.Bytes)
		if err != nil {
			slog.Warn("a disk has spoiled a job's tiles, which must be made again", "directory", f.dir, "error", err)
			f.store.loseAllIn(f.dir)
			return errs.NotFound.Errorf("a spilled tile is lost: %w", err)
		}
		data = data[from-first*blockBytes : min(len(data), to-first*blockBytes)]
		if _, err := w.Write(data); err != nil {
			return err
		}
		from += len(data)
	}
	return nil
}

// read returns n blocks from the first on, which it puts in room with their checksums.
func (f *spillFile) read(first, n int, room []byte) ([]byte, error) {
	data, sums := room[:min(n*blockBytes, f.size-first*blockBytes)], room[n*blockBytes:][:n*word]
	if _, err := f.file.ReadAt(data, int64(first*blockBytes)); err != nil {
		return nil, err
	}
	if _, err := f.file.ReadAt(sums, int64(f.size+first*word)); err != nil {
		return nil, err
	}
	for block := range slices.Chunk(data, blockBytes) {
		if xxh3.Hash(block) != binary.LittleEndian.Uint64(sums) {
			return nil, fmt.Errorf("the disk of %s gave back other bytes", f.dir)
		}
		sums = sums[word:]
	}
	return data, nil
}

// loseAllIn removes the sets that are in a directory, and spills no more there for a while.
func (s *Store) loseAllIn(dir string) {
	s.spoilers.Add(dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sets := range s.mu.runs {
		for task, set := range sets {
			if set.file != nil && set.file.dir == dir {
				s.remove(set)
				delete(sets, task)
			}
		}
	}
}
