package replica

import (
	"context"
	"hash/crc32"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Each writer gives a file fresh page checksums, so a copy of wrong bytes looks right. Only a piece's Sum shows them, and the catalog vouches for that.
//
// Invariants:
//  1. A file is made from stored rows only by way of Verified.
//  2. A copy is called wrong only by its own node, which rereads it for that. Reads then shun it, and a repair replaces it. Nothing deletes it.

// Verified is the bytes of a piece that have matched its Sum. Its CRC was taken before that, so a disk refuses them if they have changed since.
type Verified struct {
	data []byte
	crc  uint32
}

// Verify reports whether data is the piece's. Any data is, if its Sum is 0: the catalog knows nothing of that file.
func (p Piece) Verify(data []byte) (_ Verified, ok bool) {
	v := Verified{data, crc32.ChecksumIEEE(data)}
	//guard:verify-sum p.SumOf(data) != p.Sum
	if p.Sum != 0 && p.SumOf(data) != p.Sum {
		return Verified{}, false
	}
	return v, true
}

// FetchVerified reads a whole piece into data.
func (s *Store) FetchVerified(ctx context.Context, class segment.Class, p Piece, data []byte) (v Verified, _ error) {
	err := s.untilRight(ctx, class, p, func(p Piece) (right bool, _ error) {
		if err := s.FetchSpan(ctx, class, p, segment.Span{To: p.Size}, data); err != nil {
			return false, err
		}
		v, right = p.Verify(data)
		return right, nil
	})
	return v, err
}

// fetchVouched is fetch for bytes that are to be stored again. It reads the whole piece to test its Sum, a window at a time.
func (s *Store) fetchVouched(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error {
	const window = 1 << 20
	buffer, wanted := memory.Get(int(min(p.Size, window))), memory.Get(int(totalLen(parts)))
	defer buffer.Release()
	defer wanted.Release()
	runs := sel.runs()
	return s.untilRight(ctx, class, *p, func(p Piece) (right bool, _ error) {
		rows := rowSummer{piece: p}
		for at := int64(0); at < p.Size; at += window {
			data, rest := buffer.Bytes[:min(window, p.Size-at)], wanted.Bytes
			if err := s.FetchSpan(ctx, class, p, segment.Span{From: at, To: at + int64(len(data))}, data); err != nil {
				return false, err
			}
			for _, run := range runs {
				if from, to := max(run.bytes.From, at), min(run.bytes.To, at+window); from < to {
					copy(rest[from-run.bytes.From:], data[from-at:to-at])
				}
				rest = rest[run.bytes.To-run.bytes.From:]
			}
			_, _ = rows.Write(data) // it never fails
		}
		_, _ = (&loan{parts: slices.Clone(parts)}).Write(wanted.Bytes) // they have room for just those
		//guard:vouch-sum rows.sum == p.Sum => true
		return rows.sum == p.Sum, nil
	})
}

// untilRight repeats a read of a piece that gave wrong bytes, without the copies that their nodes then find to be wrong.
func (s *Store) untilRight(ctx context.Context, class segment.Class, p Piece, read func(Piece) (right bool, _ error)) error {
	const tries = 3
	if class == segment.Background {
		ctx = InBackground(ctx)
	}
	for try := 1; ; try++ {
		if right, err := read(p); right || err != nil {
			return err
		}
		found, err := s.Survey(ctx, []Piece{p}, ByReread, EveryNode)
		if err != nil {
			return err
		}
		switch {
		case LostForGood(found[0]):
			return errs.Unavailable.Errorf("%w (the rows of box %+v don't match their checksum)", ErrEveryCopyBad, p.Box)
		case ReadableCopies(found[0]) == 0:
			return errs.Unavailable.Errorf("%w (those of box %+v that are within reach don't match their checksum)", ErrNoCopy, p.Box)
		case try == tries:
			return errs.Unavailable.Errorf("the rows of box %+v keep changing as they are read: test the machines' memory", p.Box)
		}
		var sound []Copy
		for i, c := range p.Copies {
			if found[0][i].Readable() {
				sound = append(sound, c)
			}
		}
		p.Copies = sound
	}
}

// ReadsRight reports whether a file here can be read from its device, and has any Sum that p has.
func ReadsRight(ctx context.Context, seg *segment.Segment, name segment.Name, p Piece) bool {
	return judge(ctx, seg, segment.Background, name, p) == Sound
}

// judge rereads a file here, and records whether it is right. If not, it does the same for the file's other names, which may be links to it.
func judge(ctx context.Context, seg *segment.Segment, class segment.Class, name segment.Name, p Piece) Condition {
	isRight := func(name segment.Name) (bool, error) {
		sum, err := SumOnDevice(ctx, seg, class, name, p)
		switch {
		case err != nil || p.Sum == 0:
			return true, err
		case sum == p.Sum:
			seg.NoteRight(name)
		default:
			seg.NoteWrong(name)
		}
		return sum == p.Sum, nil
	}
	if right, err := isRight(name); err != nil || right {
		return conditionAfter(seg, err)
	}
	for _, e := range seg.EntriesOf(name) {
		if e.Name != name && e.Size == p.Size && !seg.IsRotten(e.Name) {
			_, _ = isRight(e.Name) // the segment reports any damage
		}
	}
	return Gone
}
