package packed

import (
	"bytes"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A Sink takes the bytes of a box in order.
type Sink interface {
	// Next returns room for the next n bytes, to be filled before the next call.
	Next(n int) ([]byte, error)
}

// Writer packs the rows of a box as they are made.
type Writer struct {
	sink    Sink
	row, at int64 // the samples in a row, and those of the present one that have been given

	begun [Block]complex64 // the samples of a block that has been given in part
	again [runBlocks * blockBytes]byte
}

// NewWriter returns a writer of a box that is not empty.
func NewWriter(sink Sink, box signal.Box) *Writer { return &Writer{sink: sink, row: box.Len()} }

// Write takes the next samples: all of the box's first stream, then the next. They must be finite.
// The bytes don't depend on how the samples are divided among calls.
func (w *Writer) Write(samples []complex64) error {
	for len(samples) > 0 {
		n, err := w.step(samples[:min(int64(len(samples)), w.row-w.at)])
		if err != nil {
			return err
		}
		samples, w.at = samples[n:], (w.at+int64(n))%w.row
	}
	return nil
}

// step takes some samples from the front of those of one row, and returns how many.
func (w *Writer) step(samples []complex64) (n int, err error) {
	switch begun := int(w.at % Block); {
	case w.at >= w.row-w.row%Block:
		room, err := w.sink.Next(8 * len(samples))
		copy(room, signal.As[byte](samples))
		return len(samples), err
	case begun > 0 || len(samples) < Block:
		if n = copy(w.begun[begun:], samples); begun+n < Block {
			return n, nil
		}
		return n, w.pack(w.begun[:])
	}
	n = min(len(samples)/Block, runBlocks) * Block
	return n, w.pack(samples[:n])
}

// pack does its work twice, since no sum of the self-check comes after it.
func (w *Writer) pack(samples []complex64) error {
	room, err := w.sink.Next(len(samples) / Block * blockBytes)
	if err != nil {
		return err
	}
	packRun(room, samples)
	packRun(w.again[:], samples)
	if !bytes.Equal(room, w.again[:len(room)]) {
		return errs.Corrupt.Errorf("the self-check failed, so no result was kept: the same samples were packed in two ways")
	}
	return nil
}
