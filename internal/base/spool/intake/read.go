package intake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// ErrLost comes with a count of zeros, which stand for bytes that the spool does not have, or can't vouch for.
var ErrLost = errs.Corrupt.Errorf("the spool has lost some bytes")

// Damage is ErrLost for bytes that the disk gave, and that fail their checksum. They are no samples, but may show what was there.
type Damage struct{ AsFound []byte }

func (*Damage) Error() string { return ErrLost.Error() }

// Unwrap returns ErrLost.
func (*Damage) Unwrap() error { return ErrLost }

// readRetries is how often reads that fail in a row are repeated, before their bytes count as lost.
const readRetries = 3

// ReadAt reads some bytes, waiting until there are any. After the pipe's last it returns io.EOF.
// Bytes that are trimmed, missing or damaged read as zeros, with ErrLost.
func (s *Spool) ReadAt(ctx context.Context, dst []byte, at int64) (int, error) {
	s.update(func() { s.starved, s.resting = at >= s.end, false })
	if !s.await(ctx, func() bool { return at < s.end || s.ended != nil }) {
		s.update(func() { s.starved = false })
		return 0, ctx.Err()
	}
	s.mu.Lock()
	if at >= s.end {
		defer s.mu.Unlock()
		return 0, s.ended
	}
	dst = dst[:min(int64(len(dst)), s.end-at)]
	p, hole := s.partAt(at)
	if p == nil {
		defer s.mu.Unlock()
		n := min(int64(len(dst)), hole.Len())
		if s.adopted { // this process's own holes were all trimmed
			s.lost.Add(Stretch{at, at + n})
		}
		clear(dst[:n])
		return int(n), ErrLost
	}
	end := p.To
	var cached []byte
	if p.pages != nil {
		cached = p.inMemory(at, end)
	}
	p.users++
	s.mu.Unlock()
	defer s.update(func() { p.users-- })
	if cached != nil {
		return copy(dst, cached), nil
	}
	return s.readPart(ctx, p, dst[:min(int64(len(dst)), end-at)], at)
}

// partAt returns the part that has a byte, or else the hole from there on. Call it with mu held.
func (s *Spool) partAt(at int64) (*part, Stretch) {
	i, _ := slices.BinarySearchFunc(s.parts, at+1, func(p *part, end int64) int { return cmp.Compare(p.To, end) })
	switch {
	case i == len(s.parts):
		return nil, Stretch{at, s.end}
	case at < s.parts[i].From:
		return nil, Stretch{at, s.parts[i].From}
	case s.parts[i].spent:
		return nil, Stretch{at, s.parts[i].To}
	}
	return s.parts[i], Stretch{}
}

// Lost returns the bytes that reads have found missing or damaged.
func (s *Spool) Lost() Stretches {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.lost)
}

// readPart reads from the disk, as far as the bytes are all sound or all lost.
func (s *Spool) readPart(ctx context.Context, p *part, dst []byte, at int64) (int, error) {
	scratch := memory.Get(pageBytes)
	defer scratch.Release()
	first := at - (at-p.From)%pageBytes
	page := scratch.Bytes[:min(pageBytes, p.To-first)]
	clear(page)
	sound, err := s.readPatiently(ctx, p, page, first)
	if err != nil {
		return 0, err
	}
	wanted := Stretch{at, min(at+int64(len(dst)), first+int64(len(page)))}
	if sound = sound.Within(wanted); len(sound) > 0 {
		if sound[0].From == at {
			return copy(dst, page[at-first:sound[0].To-first]), nil
		}
		wanted.To = sound[0].From
	}
	s.update(func() {
		s.lost.Add(wanted)
		p.damaged = true
	})
	clear(dst[:wanted.Len()])
	return int(wanted.Len()), &Damage{slices.Clone(page[at-first : wanted.To-first])}
}

// readPatiently is readPage for a disk whose failure may pass. If it does not, a pipe that is this process's own must go on without those bytes.
// An adopted spool can wait for its disk to be mended, so it gives up only the blocks that fail in a file which can otherwise be read.
func (s *Spool) readPatiently(ctx context.Context, p *part, page []byte, at int64) (Stretches, error) {
	for {
		sound, opened, err := s.readPage(p, page, at)
		var again bool
		s.update(func() {
			if s.failedReads++; err == nil {
				s.failedReads = 0
			}
			again = err != nil && s.failedReads <= readRetries
		})
		switch {
		case again && !sleep.For(ctx, diskRetry):
			return nil, ctx.Err()
		case again:
		case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM):
			return nil, errs.Unavailable.Errorf("the spool can't be read: %w", err)
		case s.adopted && !opened:
			return nil, errs.Corrupt.Errorf("the spool can't be read: %w", err)
		default:
			return sound, nil
		}
	}
}

// readPage reads the bytes at some offset of the pipe, and returns which are sound, even after an error.
func (s *Spool) readPage(p *part, page []byte, at int64) (sound Stretches, opened bool, _ error) {
	file, err := os.Open(partPath(s.Dir(), p, partSuffix))
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	var sums []byte
	if !s.unsummed {
		sums, err = os.ReadFile(partPath(s.Dir(), p, sumsSuffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, false, err
		}
	}
	read, err := readBlocks(file, page, at-p.From)
	if !s.unsummed {
		read = read.Without(read.Without(vouchedFor(sums, page, at-p.From)))
	}
	for _, run := range read {
		sound.Add(Stretch{p.From + run.From, p.From + run.To})
	}
	return sound.Without(s.blank), true, err
}

// readBlocks returns which of the bytes at some offset of a file could be read. A block that fails does not take the others with it.
func readBlocks(file *os.File, dst []byte, at int64) (read Stretches, failure error) {
	for done := int64(0); done < int64(len(dst)); {
		n, err := file.ReadAt(dst[done:], at+done)
		read.Add(Stretch{at + done, at + done + int64(n)})
		if err == nil || errors.Is(err, io.EOF) {
			break
		}
		done += int64(n)
		done, failure = done+blockBytes-done%blockBytes, err
	}
	return read, failure
}
