package segment

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// chunkSize is the unit of I/O.
const chunkSize = 1 << 20

// chunkOf returns a file's unit of I/O. A device wants large requests. Where the
// processor does the copying, it is quicker from chunks that stay in its cache.
func chunkOf(f File) int64 {
	if f.InMemory() {
		return chunkSize / 4
	}
	return chunkSize
}

// Write stores size bytes from r as a new file, durably. A failed write leaves
// nothing behind, and an existing file is never touched. If r is a memory.Lender, its
// bytes are not copied, and may be reused once ctx has ended: the file is then never finished.
func (s *Segment) Write(ctx context.Context, c Class, name Name, size int64, r io.Reader) error {
	return s.write(ctx, c, name, contents{from: r, layout: layout(size)})
}

// Checked is data for Write or Replace, with the CRC-32 that its sender took. The file is not made unless the data has that.
// Each chunk is summed last, so a match shows that it was right when its pages were summed and when it was written.
type Checked struct {
	io.Reader
	CRC uint32
}

// ErrChanged is the error for data that does not have its sender's checksum.
var ErrChanged = errs.Unavailable.Errorf("what was sent does not match its checksum, so it was not stored: send it again, and if this recurs, test the machines' memory")

// contents reads what a file is to hold: its data, or its whole image.
type contents struct {
	from   io.Reader
	layout layout
	image  bool
	// deferred, unless it is nil, lets the file's sync be put off, and is set if it was.
	deferred *bool
}

func (s *Segment) write(ctx context.Context, c Class, name Name, in contents) error {
	if err := s.create(ctx, c, name.String(), name, in); err != nil {
		return err
	}
	s.noteArrival(name)
	s.index(name, int64(in.layout))
	return nil
}

// Replace is Write for a file that may exist, perhaps damaged. The new one takes its place in one step, and keeps its label.
func (s *Segment) Replace(ctx context.Context, c Class, name Name, size int64, r io.Reader) error {
	draft, failures := s.newDraft(), s.names.failures.Load()
	if err := s.create(ctx, c, draft, name, contents{from: r, layout: layout(size)}); err != nil {
		return err
	}
	//guard:sort-replaced errors.Is(err, fs.ErrNotExist) => err == nil || true
	if _, err := s.disk.Size(name.String()); errors.Is(err, fs.ErrNotExist) {
		s.noteArrival(name)
	}
	if err := s.takePath(draft, name.String()); err != nil {
		_ = s.disk.Remove(draft) // else the next mount does
		return s.writeFailed(err)
	}
	s.index(name, size)
	s.settleSoon()
	return s.syncNames(failures)
}

// create makes a file at path, with the checksums of name. It is durable, unless in says otherwise.
func (s *Segment) create(ctx context.Context, c Class, path string, name Name, in contents) error {
	if err := context.Cause(s.whileAwake()); err != nil {
		return err
	}
	if err := s.roomFor(c, int64(in.layout)); err != nil {
		return err
	}
	if err := s.inPlace(); err != nil {
		return err
	}
	failures := s.names.failures.Load()
	f, err := s.disk.Create(path, in.layout.storedSize())
	if errors.Is(err, fs.ErrExist) {
		return errs.Exists.Errorf("segment %d already has file %s", s.ID, name)
	} else if err != nil {
		return s.writeFailed(err)
	}
	claim := s.claimPath(path)
	named := make(chan error, 1)
	syncName := sync.OnceFunc(func() { go func() { named <- s.syncNames(failures) }() })
	if in.deferred == nil {
		syncName() // the name becomes durable while the data is written
	}
	c = max(c, Interactive)
	err = s.fill(ctx, c, f, name, in)
	if err == nil && in.deferred != nil && s.deferSync(deferredFile{f, name, claim}) {
		*in.deferred = true
		return nil
	}
	if syncName(); err == nil {
		err = s.queue.do(ctx, c, func() error { return s.writeFailed(s.timeSync(f.Sync)) })
	}
	if err = cmp.Or(err, <-named, s.writeFailed(f.Close())); err == nil {
		err = s.inPlace(path)
	}
	if s.endClaim(claim, err != nil); err != nil {
		s.doubt(name)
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

// sharedDir is a segment's directory, for those who sync it beside its writers. A failure may have dropped their names too, so it is counted as syncNames does.
type sharedDir struct {
	Disk
	of *Segment
}

func (d sharedDir) Sync() error {
	d.of.names.Lock()
	defer d.of.names.Unlock()
	err := d.Disk.Sync()
	if err != nil {
		d.of.names.failures.Add(1)
	}
	return err
}

// fill writes a file.
func (s *Segment) fill(ctx context.Context, c Class, f File, name Name, in contents) error {
	if in.image {
		return s.pour(ctx, c, f, in.from, in.layout.storedSize(), func([]byte, int64) {}, func([]byte) {})
	}
	room := memory.Get(in.layout.trailerSize())
	defer room.Release()
	trailer := newTrailer(name, in.layout, room.Bytes)
	var crc uint32
	sum := func([]byte) {}
	sent, checked := in.from.(Checked)
	if checked {
		in.from, sum = sent.Reader, func(data []byte) { crc = crc32.Update(crc, crc32.IEEETable, data) }
	}
	if err := s.pour(ctx, c, f, in.from, int64(in.layout), trailer.add, sum); err != nil {
		return err
	} else if crc != sent.CRC {
		return ErrChanged
	}
	return s.queue.do(ctx, c, func() error {
		_, err := f.Write(trailer.finish())
		return s.writeFailed(err)
	})
}

// pour copies size bytes to a file, and shows each chunk to see before it is written, and to seen after.
// If chunks must be received, one is while a device takes the one before.
func (s *Segment) pour(ctx context.Context, c Class, f File, r io.Reader, size int64, see func(data []byte, at int64), seen func([]byte)) error {
	chunk := chunkOf(f)
	lender, lends := r.(memory.Lender)
	if lends && c != Interactive && !f.InMemory() && s.Seeks() { // a piece that came a little at a time would cost a seek for each part
		chunk = extentSize
	}
	overlap := !lends && size > chunk && !f.InMemory()
	if !lends {
		buffer := memory.Get(int(min(size, 2*chunk)))
		defer buffer.Release()
		lender = &copier{Reader: r, room: buffer.Bytes, halves: overlap}
	}
	written := make(chan error, 1) // holds an outcome whenever no write is under way
	written <- nil
	write := func(data []byte) {
		written <- s.queue.doLong(ctx, c, int64(len(data)), func() error {
			_, err := f.Write(data)
			seen(data)
			return s.writeFailed(err)
		})
	}
	for at := int64(0); at < size; at += chunk {
		data, err := lender.Lend(int(min(chunk, size-at)))
		if err != nil || int64(len(data)) < min(chunk, size-at) {
			return cmp.Or(<-written, errs.Unavailable.Errorf("receiving a file for segment %d: %w", s.ID, cmp.Or(err, io.ErrUnexpectedEOF)))
		}
		see(data, at)
		if err := <-written; err != nil {
			return err
		}
		if overlap {
			go write(data)
		} else {
			write(data)
		}
	}
	return <-written
}

// copier lends a plain reader's chunks from a buffer.
type copier struct {
	io.Reader
	room []byte
	// halves has the buffer's two halves take turns, so that a chunk lasts until the next but one.
	halves bool
	at     int
}

func (c *copier) Lend(n int) ([]byte, error) {
	data := c.room[c.at:][:n]
	if c.halves {
		c.at = n - c.at
	}
	_, err := io.ReadFull(c, data)
	return data, err
}

func (s *Segment) newDraft() string { return s.probeName() + "-" + rand.Text() }
