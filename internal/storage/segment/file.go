package segment

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// A file is its data, then a checksum for each page of the data, then a footer:
// the data's length and the magic, whose last byte is the format's version.
// Checksums are seeded with the file's name and the page's number, so a page
// that is intact but in the wrong place or the wrong file fails too.
const (
	pageSize   = 16 << 10
	sumSize    = 8
	magic      = "chirpdb\x01"
	footerSize = 8 + len(magic)

	// chunkSize is the unit of I/O.
	chunkSize = 1 << 20
)

// chunkOf returns a file's unit of I/O. A device wants large requests. Where the
// processor does the copying, it is quicker from chunks that stay in its cache.
func chunkOf(f File) int64 {
	if f.InMemory() {
		return chunkSize / 4
	}
	return chunkSize
}

// appendSums appends the checksums of data, which starts a page at offset.
func (n Name) appendSums(sums, data []byte, offset int64) []byte {
	page := uint64(offset / pageSize)
	for bytes := range slices.Chunk(data, pageSize) {
		sums = binary.LittleEndian.AppendUint64(sums, xxh3.HashSeed(bytes, n.writer()^(n.Serial+page*0x9e3779b97f4a7c15)))
		page++
	}
	return sums
}

func pages(size int64) int64 { return (size + pageSize - 1) / pageSize }

// storedSize returns the length of a file with size bytes of data.
func storedSize(size int64) int64 { return size + pages(size)*sumSize + int64(footerSize) }

// dataSize is the inverse of storedSize.
func dataSize(stored int64) int64 {
	n := max(0, stored-int64(footerSize))
	return max(0, n-(n+pageSize+sumSize-1)/(pageSize+sumSize)*sumSize)
}

// Write stores size bytes from r as a new file, durably. A failed write leaves
// nothing behind, and an existing file is never touched.
func (s *Segment) Write(ctx context.Context, c Class, name Name, size int64, r io.Reader) error {
	if err := s.create(ctx, c, name.String(), name, size, r); err != nil {
		return err
	}
	s.index(name, size)
	return nil
}

// Replace is Write for a file that may exist, perhaps damaged. The new one takes its place in one step, and keeps its label.
func (s *Segment) Replace(ctx context.Context, c Class, name Name, size int64, r io.Reader) error {
	draft, failures := draftPrefix+rand.Text(), s.names.failures.Load()
	if err := s.create(ctx, c, draft, name, size, r); err != nil {
		return err
	}
	if err := s.disk.Move(draft, name.String()); err != nil {
		_ = s.disk.Remove(draft) // else the next mount does
		return s.writeFailed(err)
	}
	s.index(name, size)
	s.mu.Lock()
	delete(s.rotten, name)
	s.mu.Unlock()
	return s.syncNames(failures)
}

// create durably makes a file at path, with the checksums of name.
func (s *Segment) create(ctx context.Context, c Class, path string, name Name, size int64, r io.Reader) error {
	if err := context.Cause(s.whileAwake()); err != nil {
		return err
	}
	if err := s.roomFor(size); err != nil {
		return err
	}
	failures := s.names.failures.Load()
	f, err := s.disk.Create(path, storedSize(size))
	if errors.Is(err, fs.ErrExist) {
		return errs.Exists.Errorf("segment %d already has file %s", s.ID, name)
	} else if err != nil {
		return s.writeFailed(err)
	}
	named := make(chan error, 1) // the name becomes durable while the data is written
	go func() { named <- s.syncNames(failures) }()
	err = s.fill(ctx, c, f, name, size, r)
	if err = cmp.Or(err, <-named, s.writeFailed(f.Close())); err != nil {
		_ = s.disk.Remove(path) // else it is collected after the next start
	}
	return err
}

// syncNames returns once the names made before the call are durable. Callers that
// wait together share one sync of the directory. failures is how many syncs had
// failed before the caller made its name: a later one may have dropped that name,
// and the kernel reports it only once, so syncing again would prove nothing.
func (s *Segment) syncNames(failures int64) error {
	before := s.names.begun.Load()
	s.names.Lock()
	defer s.names.Unlock()
	if s.names.failures.Load() != failures {
		return errs.Unavailable.Errorf("writing to segment %d: its directory could not be synced", s.ID)
	}
	if s.names.done > before {
		return nil
	}
	this := s.names.begun.Add(1)
	if err := s.disk.Sync(); err != nil {
		s.names.failures.Add(1)
		return s.writeFailed(err)
	}
	s.names.done = this
	return nil
}

// fill writes and syncs a file. It receives each chunk while the disk takes the
// one before.
func (s *Segment) fill(ctx context.Context, c Class, f File, name Name, size int64, r io.Reader) error {
	chunk := chunkOf(f)
	buffer := memory.Get(int(min(size, 2*chunk)))
	defer buffer.Release()
	written := make(chan error, 1) // holds an outcome whenever no write is under way
	written <- nil
	tail := make([]byte, 0, storedSize(size)-size)
	for at := int64(0); at < size; at += chunk {
		data := buffer.Bytes[at%(2*chunk):][:min(chunk, size-at)]
		_, err := io.ReadFull(r, data)
		if err != nil {
			err = errs.Unavailable.Errorf("receiving a file for segment %d: %w", s.ID, err)
		}
		tail = name.appendSums(tail, data, at)
		if err = cmp.Or(<-written, err); err != nil {
			return err
		}
		go func() {
			written <- s.queue.do(ctx, c, func() error {
				_, err := f.Write(data)
				return s.writeFailed(err)
			})
		}()
	}
	if err := <-written; err != nil {
		return err
	}
	tail = append(binary.LittleEndian.AppendUint64(tail, uint64(size)), magic...)
	return s.queue.do(ctx, c, func() error {
		if _, err := f.Write(tail); err != nil {
			return s.writeFailed(err)
		}
		return s.writeFailed(f.Sync())
	})
}
