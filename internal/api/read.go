package api

import (
	"iter"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// PartBytes is the size of the parts in which large reads are made. It bounds
// the memory that a read takes on a node, and what is fetched again on a failure.
const PartBytes = 16 << 20

// maxStride keeps a box's arithmetic far from overflow.
const maxStride = 1 << 56

// CheckBox refuses a box that is not within the version's samples, or within its
// stored weights.
func (s Signal) CheckBox(b signal.Box) error {
	streams := s.Streams()
	if b.Stream >= streams {
		streams = s.StoredStreams()
	}
	switch {
	case b.From < 0 || b.From > b.To || b.To > s.Samples:
		return errs.Invalid.Errorf("cannot read samples %d to %d of %s: it has %d", b.From, b.To, s.Ref(), s.Samples)
	case b.Stream < 0 || b.Streams < 0 || b.Streams > streams-b.Stream:
		return errs.Invalid.Errorf("cannot read %d streams from number %d of %s: it has %d", b.Streams, b.Stream, s.Ref(), s.Streams())
	case b.Stride != 0 && (b.Run < 1 || b.Run > b.Stride || b.Stride > maxStride || b.Offset > maxStride || b.Offset < -maxStride):
		return errs.Invalid.Errorf("cannot read runs of %d at stride %d and offset %d: a run is from 1 to the stride", b.Run, b.Stride, b.Offset)
	}
	return nil
}

// BoxBytes returns the size of a box as it is read.
func (s Signal) BoxBytes(b signal.Box) int64 {
	return s.Coding.Plain().BoxBytes(b)
}

// Parts cuts a box into boxes of at most limit bytes, or of one sample. Laid
// end to end, their samples are the box's own.
func (s Signal) Parts(b signal.Box, limit int64) iter.Seq[signal.Box] {
	most := max(1, limit/s.Coding.Plain().Bytes(1))
	return func(yield func(signal.Box) bool) {
		n := b.Len()
		if n == 0 {
			return
		}
		together := int(max(1, most/n))
		for stream, end := b.Stream, b.Stream+b.Streams; stream < end; stream += together {
			rest := b
			rest.Stream, rest.Streams = stream, min(together, end-stream)
			for rest.Len() > 0 {
				span := sort.Search(int(rest.To-rest.From), func(i int) bool { return rest.Index(rest.From+int64(i)) >= most })
				if !yield(rest.Clip(rest.From, rest.From+int64(span))) {
					return
				}
				rest.From += int64(span)
			}
		}
	}
}

// AsWeights describes the version's weights as they are read: a float32 for each sample.
func (s Signal) AsWeights() Signal {
	s.Coding, s.Made = signal.Float32, nil
	return s
}
