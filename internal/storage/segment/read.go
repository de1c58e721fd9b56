package segment

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// Span is the bytes [From, To) of a file's data.
type Span struct{ From, To int64 }

// Read sends spans of a file with size bytes of data to w. No byte is sent
// before its page has been verified. The spans must start in rising order.
func (s *Segment) Read(ctx context.Context, c Class, name Name, size int64, spans []Span, w io.Writer) error {
	f, err := s.open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return s.send(ctx, c, f, name, size, spans, w)
}

// Reread sends a whole file to w from the device, not from the kernel's cache.
func (s *Segment) Reread(ctx context.Context, c Class, name Name, size int64, w io.Writer) error {
	f, err := s.open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	f.Uncache()
	return s.send(ctx, c, f, name, size, []Span{{0, size}}, w)
}

// Scrub verifies a whole file in the background, and gives up if the disk hangs.
func (s *Segment) Scrub(ctx context.Context, name Name, size int64) error {
	return s.unlessHung(func() error { return s.Reread(ctx, Background, name, size, io.Discard) })
}

func (s *Segment) open(name Name) (File, error) {
	if err := context.Cause(s.whileAwake()); err != nil {
		return nil, err
	}
	f, err := s.disk.Open(name.String())
	return f, s.readFailed(name, err)
}

func (s *Segment) send(ctx context.Context, c Class, f File, name Name, size int64, spans []Span, w io.Writer) error {
	buffer := memory.Get(int(min(size, chunkOf(f))))
	defer buffer.Release()
	var held Span // what the buffer holds
	for i, span := range spans {
		if span.From < 0 || span.To > size {
			return errs.Invalid.Errorf("bytes %d to %d are outside file %s, which has %d", span.From, span.To, name, size)
		}
		for at := span.From; at < span.To; at = held.To {
			if at < held.From || at >= held.To {
				held = window(at, spans[i:], min(at-at%pageSize+chunkOf(f), size))
				err := s.queue.do(ctx, c, func() error { return s.readFailed(name, load(buffer.Bytes, f, name, size, held)) })
				if err != nil {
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
	from := at - at%pageSize
	to := from + pageSize
	for _, span := range spans {
		if to >= limit || span.From >= to+pageSize {
			break
		}
		to = max(to, pages(span.To)*pageSize)
	}
	return Span{from, min(to, limit)}
}

var errChecksum = errors.New("a page does not match its checksum")

// load reads and verifies some whole pages.
func load(buffer []byte, f File, name Name, size int64, part Span) error {
	data := buffer[:part.To-part.From]
	stored := make([]byte, pages(part.To-part.From)*sumSize)
	if _, err := f.ReadAt(data, part.From); err != nil {
		return err
	}
	if _, err := f.ReadAt(stored, size+part.From/pageSize*sumSize); err != nil {
		return err
	}
	var sums [chunkSize / pageSize * sumSize]byte
	if !bytes.Equal(stored, name.appendSums(sums[:0], data, part.From)) {
		return errChecksum
	}
	return nil
}
