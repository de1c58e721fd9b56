package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// matches reports whether the page at an offset has either of its stored checksums.
func (r *reader) matches(page []byte, at int64) bool {
	sum := r.name.sum(page, at)
	return slices.ContainsFunc([]int64{int64(r.layout), r.layout.secondSums()}, func(sums int64) bool {
		var stored [sumSize]byte
		_, err := r.file.ReadAt(stored[:], sums+at/PageSize*sumSize)
		return err == nil && binary.LittleEndian.Uint64(stored[:]) == sum
	})
}

// loadPage reads the page at an offset into the start of dst, and reports whether it is right.
func (r *reader) loadPage(dst []byte, at int64) bool {
	page := dst[:min(PageSize, int64(r.layout)-at)]
	_, err := r.file.ReadAt(page, at)
	return err == nil && r.matches(page, at)
}

// salvage reads whole pages one at a time, so that an unreadable sector spoils only one, and restores the bad ones.
// It stops at the first that it can't restore.
func (r *reader) salvage(data []byte, at int64) (ok bool) {
	for page := range slices.Chunk(data, PageSize) {
		if !r.loadPage(page, at) {
			if !r.restore(page, at) {
				r.firstBad = at
				return false
			}
			r.restored = append(r.restored, at)
		}
		at += PageSize
	}
	return true
}

// restore works out the page at an offset from the rest of its stripe.
func (r *reader) restore(page []byte, at int64) (ok bool) {
	stripe, index := at-at%stripeSize, int(at%stripeSize/PageSize)
	parity, length := r.layout.parity(stripe)
	count := int(min(stripePages, pages(int64(r.layout)-stripe)))
	buffer := memory.Get((count + parityPages) * int(length))
	defer buffer.Release()
	clear(buffer.Bytes) // a short page is padded with zeros
	shards, missing := slices.Collect(slices.Chunk(buffer.Bytes, int(length))), 0
	for i, shard := range shards {
		if i < count {
			ok = i != index && r.loadPage(shard, stripe+int64(i)*PageSize)
		} else {
			_, err := r.file.ReadAt(shard, parity+int64(i-count)*length)
			ok = err == nil
		}
		if !ok {
			shards[i] = nil
			if missing++; missing > parityPages {
				return false
			}
		}
	}
	decoder := codeFor(count)
	// Parity has no checksums, so the second try does without the first page of it.
	for range parityPages {
		trial := slices.Clone(shards)
		if decoder.ReconstructData(trial) == nil && r.matches(trial[index][:len(page)], at) {
			copy(page, trial[index])
			return true
		}
		shards[count] = nil
	}
	return false
}

// Scrub verifies a whole file on the device, in the background. It rewrites in place whatever
// was damaged and can be restored, and adds parity to a file of version 1. It gives up if the disk hangs.
func (s *Segment) Scrub(ctx context.Context, name Name, size int64) error {
	return s.ScrubInto(ctx, name, size, io.Discard)
}

// ScrubInto is Scrub, and also sends the data to w. After an error, w may still be written to.
func (s *Segment) ScrubInto(ctx context.Context, name Name, size int64, w io.Writer) error {
	if size == 0 { // No checksum could refute that size, so a file that has since been replaced would be cut to fit it.
		return s.readFailed(name, io.ErrUnexpectedEOF)
	}
	return s.unlessHung(func() error {
		r, err := s.open(name, size)
		if err != nil {
			return err
		}
		defer r.file.Close()
		defer r.reread()()
		return s.scrub(ctx, r, w)
	})
}

func (s *Segment) scrub(ctx context.Context, r *reader, w io.Writer) error {
	size := int64(r.layout)
	room := memory.Get(r.layout.trailerSize())
	defer room.Release()
	want := newTrailer(r.name, r.layout, room.Bytes)
	buffer := memory.Get(int(min(size, chunkSize)))
	defer buffer.Release()
	patch := func(data []byte, at int64) error {
		return s.queue.do(ctx, Background, func() error { return s.disk.Patch(r.path, r.layout.storedSize(), data, at) })
	}
	var partial []byte // a last page that is not whole. It shares a sector with the trailer, so they are written together.
	for at := int64(0); at < size; at += chunkSize {
		data := buffer.Bytes[:min(chunkSize, size-at)]
		r.restored = nil
		if err := s.load(ctx, Background, r, data, at); err != nil {
			return err
		}
		want.add(data, at)
		if _, err := w.Write(data); err != nil {
			return err
		}
		for _, page := range r.restored {
			if page+PageSize > size {
				continue
			}
			if err := patch(data[page-at:][:PageSize], page); err != nil {
				return s.unmended(ctx, r.name, err)
			}
		}
		partial = data[len(data)-len(data)%PageSize:]
	}
	end, at := slices.Concat(partial, want.finish()), size-int64(len(partial))
	found, read := make([]byte, len(end)), 0
	err := s.queue.do(ctx, Background, func() error {
		var err error
		if read, err = r.file.ReadAt(found, at); errors.Is(err, errOlderHung) {
			return s.readFailed(r.name, err)
		}
		return nil // what can't be read is rewritten
	})
	if err != nil {
		return err
	}
	version1 := at+int64(read) == r.layout.version1Size() && bytes.HasPrefix(end, found[:read])
	r.damaged = r.damaged || !version1 && !bytes.Equal(end, found[:read])
	if version1 && s.roomFor(Background, int64(len(end))) == nil {
		whole := read - read%sectorSize
		_ = patch(end[whole:], at+int64(whole)) // the file is no worse for a failure, and the next round tries again
	} else if !version1 && !bytes.Equal(end, found[:read]) {
		if err := patch(end, at); err != nil {
			return s.unmended(ctx, r.name, err)
		}
	}
	if r.wary != nil {
		s.flaws.forget(r.name)
	}
	if r.damaged {
		slog.Warn("mended a damaged file from its own parity and checksums", "segment", s.ID, "file", r.name)
	}
	return nil
}

// unmended reports as rotten a file that can be read but not rewritten, so that it is replaced.
func (s *Segment) unmended(ctx context.Context, name Name, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return s.readFailed(name, err)
}

// mendSoon scrubs a file that a read found damaged, unless that is under way.
func (s *Segment) mendSoon(r *reader) {
	if _, busy := s.mending.LoadOrStore(r.name, nil); !busy {
		go func() {
			defer s.mending.Delete(r.name)
			_ = s.Scrub(context.Background(), r.name, int64(r.layout)) // which reports what it can't mend
		}()
	}
}

// FillPages restores the pages of a file's data that are at some offsets, from the rest of data and the parity that is stored here.
// So other copies may supply the pages that this one has lost. It reports whether it restored them all.
func (s *Segment) FillPages(ctx context.Context, name Name, data []byte, lacks map[int64]bool) (ok bool) {
	own := slices.Clone(data) // a read may outlive the call
	err := s.unlessHung(func() error {
		r, err := s.open(name, int64(len(own)))
		if err != nil {
			return err
		}
		defer r.file.Close()
		s.turnWary(r)
		r.file = suppliedFile{r.file, own, lacks}
		return s.queue.do(ctx, Background, func() error {
			for at := range lacks {
				if !r.restore(own[at:min(at+PageSize, int64(len(own)))], at) {
					return errChecksum
				}
			}
			return nil
		})
	})
	if err == nil {
		copy(data, own)
	}
	return err == nil
}

// suppliedFile has its data in memory, but for some pages, and its trailer on the disk.
type suppliedFile struct {
	File
	data  []byte
	lacks map[int64]bool
}

func (f suppliedFile) ReadAt(p []byte, at int64) (int, error) {
	switch {
	case at >= int64(len(f.data)):
		return f.File.ReadAt(p, at)
	case f.lacks[at]:
		return 0, errUnreadable
	}
	return copy(p, f.data[at:]), nil
}

// MostRestored returns how many pages the parity of a file with so many bytes can restore, if they lie apart.
func MostRestored(size int64) int { return int((size+stripeSize-1)/stripeSize) * parityPages }
