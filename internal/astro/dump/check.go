package dump

import (
	"io"

	"github.com/zeebo/xxh3"
)

// Skim checks that a file of some size is a whole dump. It reads each line, and passes over the samples.
// It returns the head if that is sound, even with an error.
func Skim(file io.ReaderAt, size int64) (*Head, error) {
	r := NewReader(io.NewSectionReader(file, 0, size))
	return r.eachPiece(func(_ *Head, p Piece) error {
		if r.at += p.Size; r.at > size {
			r.at = size
			return r.cutShort(io.ErrUnexpectedEOF)
		}
		r.in.Reset(io.NewSectionReader(file, r.at, size-r.at))
		return nil
	})
}

// Verify is Skim, but also reads every sample, and compares the checksums as a load does.
func Verify(file io.ReaderAt, size int64) (*Head, error) {
	r, buffer := NewReader(io.NewSectionReader(file, 0, size)), make([]byte, min(max(1, size), 1<<20))
	var total uint64
	head, err := r.eachPiece(func(h *Head, p Piece) error {
		if err := p.Check(h.Signal); err != nil {
			return err
		}
		sum, err := r.sumRows(p, buffer)
		if err == nil && Checksum(sum) != p.Checksum {
			return Damaged("samples %d to %d do not match their checksum", p.Box.From, p.Box.To)
		}
		total += sum
		return err
	})
	if err == nil && Checksum(total) != head.Signal.Checksum {
		err = Damaged("its pieces are not the whole of the version that it describes")
	}
	return head, err
}

// eachPiece reads a whole dump. It leaves each piece's samples to pass.
func (r *Reader) eachPiece(pass func(*Head, Piece) error) (*Head, error) {
	head, _, err := r.Head()
	if err != nil {
		return nil, err
	}
	for left := head.Signal.Bytes; left > 0; {
		p, _, err := r.Piece()
		if err == nil {
			err = pass(&head, p)
		}
		if err != nil {
			return &head, err
		}
		left -= p.Size
	}
	return &head, r.End()
}

// sumRows reads the samples of a piece through a buffer, and returns the sum of its rows' checksums.
func (r *Reader) sumRows(p Piece, buffer []byte) (sum uint64, _ error) {
	var hash xxh3.Hasher
	for row := range p.Box.Streams {
		hash.Reset()
		for left := p.Size / int64(p.Box.Streams); left > 0; left -= int64(len(buffer)) {
			part := buffer[:min(left, int64(len(buffer)))]
			if err := r.Samples(part); err != nil {
				return 0, err
			}
			_, _ = hash.Write(part) // it never fails
		}
		sum += p.Box.RowChecksum(row, hash.Sum64())
	}
	return sum, nil
}
