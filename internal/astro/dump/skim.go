package dump

import "io"

// Skim checks that a file of some size is a whole dump. It reads each line, and passes over the samples.
// It returns the head if that is sound, even with an error.
func Skim(file io.ReaderAt, size int64) (*Head, error) {
	r := NewReader(io.NewSectionReader(file, 0, size))
	head, _, err := r.Head()
	if err != nil {
		return nil, err
	}
	for left := head.Signal.Bytes; left > 0; {
		p, _, err := r.Piece()
		if err != nil {
			return &head, err
		}
		if r.at += p.Size; r.at > size {
			r.at = size
			return &head, r.cutShort(io.ErrUnexpectedEOF)
		}
		r.in.Reset(io.NewSectionReader(file, r.at, size-r.at))
		left -= p.Size
	}
	return &head, r.End()
}
