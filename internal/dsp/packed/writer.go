package packed

import (
	"bytes"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// A Sink takes the bytes of a box in order.
type Sink interface {
	// Next returns room for the next n bytes, to be filled before the next call.
	Next(n int) ([]byte, error)
}

// Writer packs the rows of a box as they are made.
type Writer struct {
	// Compared says that the bytes will be compared with a twin's, so packing them once is enough.
	Compared bool

	sink    Sink
	form    Form
	row, at int64 // the samples in a row, and those of the present one that have been given

	begun [Block]complex64 // the samples of a block that has been given in part
	again [runBlocks * fft.PackedBytes]byte

	// quietPeak is the peak of the last block that was tried and did not need coding.
	// The next trusted blocks are not tried, if their peaks are like it.
	quietPeak float32
	trusted   int
}

// NewWriter returns a writer of a box that is not empty.
func (f Form) NewWriter(sink Sink, box signal.Box) *Writer {
	return &Writer{sink: sink, form: f, row: box.Len()}
}

// Write takes the next samples: all of the box's first stream, then the next. They must be finite.
// The bytes don't depend on how the samples are divided among calls.
func (w *Writer) Write(samples []complex64) error {
	for len(samples) > 0 {
		if w.at == 0 {
			w.trusted = 0 // another stream has other carriers
		}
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
	room, err := w.sink.Next(len(samples) / Block * w.form.blockBytes())
	if err != nil {
		return err
	}
	peaks, energies := w.form.packRun(room, samples)
	if !w.Compared {
		if w.form.packRun(w.again[:], samples); !bytes.Equal(room, w.again[:len(room)]) {
			return failed("the same samples were packed in two ways")
		}
	}
	if w.form == Default {
		return nil
	}
	for i := range len(samples) / Block {
		if w.trusts(peaks[i], energies[i]) && !w.form.mayBeCarriers(samples[i*Block:][:Block], peaks[i]) {
			w.trusted--
		} else if err := w.tryCoding(w.form.block(room, i), numbersOf(samples, i), peaks[i]); err != nil {
			return err
		}
	}
	return nil
}

// trustedBlocks is how seldom steady noise is searched for a carrier. A search takes as long as packing 100 blocks.
const trustedBlocks = 255

// trusts reports whether a plain block can be kept without a search. It must meet the bound, and be like the
// last that was searched: a pulse that is bright enough to matter changes the peak.
func (w *Writer) trusts(peak, energy float32) bool {
	least := float32(w.form.fullScale()) / mostCrest
	return w.trusted > 0 && energy >= numbers*least*least && peak <= 2*w.quietPeak && 2*peak >= w.quietPeak
}

// tryCoding codes a block if it needs that, and then checks that it reads back.
func (w *Writer) tryCoding(block []byte, x *[numbers]float32, peak float32) error {
	if !w.form.code(block, x, float64(peak)) {
		w.quietPeak, w.trusted = peak, trustedBlocks
		return nil
	}
	w.trusted = 0
	var read [numbers]float32
	decode(&read, block)
	most := stepOf(block)/2 + float64(peak)/(1<<22) // what is read is rounded to a float32
	for i, v := range x {
		if !(math.Abs(float64(read[i])-float64(v)) <= most) {
			return failed("a coded block did not read back")
		}
	}
	return nil
}

func failed(cause string) error {
	return errs.Corrupt.Errorf("the self-check failed, so no result was kept: %s", cause)
}
