package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Span is the bytes [From, To) of a file's data.
type Span struct{ From, To int64 }

// Read sends spans of a file with size bytes of data to w. No byte is sent before its page
// has been verified, or restored from parity. The spans must start in rising order.
// All the bytes before a bad page are sent, so that another copy can go on from there.
func (s *Segment) Read(ctx context.Context, c Class, name Name, size int64, spans []Span, w io.Writer) error {
	r, err := s.open(name, size)
	if err != nil {
		return err
	}
	defer r.file.Close()
	//guard:read-shuns-wrong s.isShunned(name)
	if s.isShunned(name) {
		return errs.Corrupt.Errorf("file %s on segment %d fails its checksum", name, s.ID)
	}
	return s.send(ctx, c, r, spans, w)
}

// Reread sends a whole file to w from the device, not from the kernel's cache.
func (s *Segment) Reread(ctx context.Context, c Class, name Name, size int64, w io.Writer) error {
	r, err := s.open(name, size)
	if err != nil {
		return err
	}
	defer r.file.Close()
	defer r.reread()()
	r.sceptical = true
	return s.send(ctx, c, r, []Span{{0, size}}, w)
}

// reader is an open file.
type reader struct {
	file   File
	path   string
	name   Name
	layout layout
	// damaged is set once a read has needed the parity or the second checksums.
	damaged  bool
	restored []int64 // the offsets of pages that came from parity
	firstBad int64   // the offset of the page at which a salvage stopped

	wanted    int64 // bytes, in all its spans
	placed    bool  // it has read from the device, so the next read may need no seek
	piecemeal bool  // the page cache could not be filled
	rereading bool
	// sceptical has it try again whatever other readers have failed to read.
	sceptical bool
	// wary is file, once that is known to have a flaw.
	wary *waryFile
}

// reread makes later reads come from the device. The function that it returns leaves none of them in the page cache.
func (r *reader) reread() (end func()) {
	r.rereading = true
	r.file.Uncache()
	return r.file.Uncache
}

func (s *Segment) open(name Name, size int64) (*reader, error) {
	path := name.String()
	if err := context.Cause(s.whileAwake()); err != nil {
		return nil, err
	}
	s.opens.begun.Add(1)
	defer s.opens.ended.Add(1)
	f, err := s.disk.Open(path)
	return &reader{file: f, path: path, name: name, layout: layout(size)}, s.readFailed(name, err)
}

func (s *Segment) send(ctx context.Context, c Class, r *reader, spans []Span, w io.Writer) error {
	size, chunk := int64(r.layout), chunkOf(r.file)
	buffer := memory.Get(int(min(size, chunk)))
	defer buffer.Release()
	defer func() {
		if r.damaged {
			s.mendSoon(r)
		}
	}()
	for _, span := range spans {
		r.wanted += span.To - span.From
	}
	var held Span // what the buffer holds
	for i, span := range spans {
		if span.From < 0 || span.To > size {
			return errs.Invalid.Errorf("bytes %d to %d are outside file %s, which has %d", span.From, span.To, r.name, size)
		}
		for at := span.From; at < span.To; at = held.To {
			if at < held.From || at >= held.To {
				held = window(at, spans[i:], min(at-at%PageSize+chunk, size))
				err := s.load(ctx, c, r, buffer.Bytes[:held.To-held.From], held.From)
				if errors.Is(err, errs.Corrupt) && r.firstBad > at {
					held.To = r.firstBad // the next load fails
				} else if err != nil {
					return err
				}
			}
			if _, err := w.Write(buffer.Bytes[at-held.From : min(span.To, held.To)-held.From]); err != nil {
				return err
			}
		}
	}
	return nil
}

// window returns the pages to read in one go, from the one that holds at for as
// long as the spans need every page, but not past limit.
func window(at int64, spans []Span, limit int64) Span {
	from := at - at%PageSize
	to := from + PageSize
	for _, span := range spans {
		if to >= limit || span.From >= to+PageSize {
			break
		}
		to = max(to, pages(span.To)*PageSize)
	}
	return Span{from, min(to, limit)}
}

var errChecksum = errors.New("a page does not match its checksum")

// load reads whole pages, from an offset on, that are sure to be right.
func (s *Segment) load(ctx context.Context, c Class, r *reader, data []byte, at int64) error {
	seeks := !r.file.InMemory() && s.Seeks()
	if seeks && !s.turnWary(r) && s.loadCached(ctx, c, r, data, at) {
		return nil
	}
	return s.queue.do(ctx, c, func() error {
		s.reads.begun.Add(1)
		defer s.reads.ended.Add(1)
		if size := int64(len(data)); seeks && !r.piecemeal && !s.turnWary(r) { // or the pages and their checksums would each wait for an extent
			_, err := r.file.Cache(Span{at, at + size}, r.layout.sumsOf(at, size))
			s.flaws.note(r.name, err)
			r.piecemeal = err != nil
		}
		began, err := monotonic.Now(), errUnreadable
		if !s.turnWary(r) || r.wary.isLocated() {
			err = r.verified(data, at)
			s.flaws.note(r.name, err)
		}
		if !seeks && !r.placed && r.wary == nil && err == nil && len(data) >= leastDirect {
			s.timeRead(began, int64(len(data)))
		}
		r.placed = true
		s.turnWary(r)
		if err != nil && !shortage(err) && r.salvage(data, at) {
			r.damaged = true
			return nil
		}
		if err != nil && s.hasOtherSize(r) {
			return errs.Corrupt.Errorf("file %s on segment %d does not have %d bytes", r.name, s.ID, r.layout)
		}
		return s.readFailed(r.name, err)
	})
}

// hasOtherSize reports whether a file's checksums hold at another size than it is being read at. The reader is then wrong, and not the file.
// No catalog gives an unclaimed file's size, and a copy whose footers have rotted suggests a wrong one.
func (s *Segment) hasOtherSize(r *reader) bool {
	stored, err := s.disk.Size(r.path)
	if err != nil {
		return false
	}
	other := reader{file: r.file, name: r.name, layout: layoutOf(r.file, stored)}
	return other.layout != r.layout && other.layout > 0 && other.verified(make([]byte, min(other.layout, PageSize)), 0) == nil
}

// verified reads whole pages in one go, and checks them against their first checksums.
func (r *reader) verified(data []byte, at int64) error {
	sums := make([]byte, pages(int64(len(data)))*sumSize)
	if _, err := r.file.ReadAt(data, at); err != nil {
		return err
	}
	if _, err := r.file.ReadAt(sums, int64(r.layout)+at/PageSize*sumSize); err != nil {
		return err
	}
	for page := range slices.Chunk(data, PageSize) {
		if binary.LittleEndian.Uint64(sums) != r.name.sum(page, at) {
			return errChecksum
		}
		sums, at = sums[sumSize:], at+PageSize
	}
	return nil
}
