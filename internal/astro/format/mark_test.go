package format

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

func noiseBytes(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // it never fails
	return data
}

// trimmed serves a pipe in uneven reads, without the bytes that a mark does not need.
func trimmed(content []byte, m Mark) Stream {
	return func(p []byte, at int64) (int, error) {
		end := min(int64(len(content)), at+300_007+m.Sample%1000)
		if at < m.From {
			end = min(end, m.Head)
		}
		switch {
		case at >= int64(len(content)):
			return 0, io.EOF
		case end <= at:
			return 0, fmt.Errorf("byte %d is gone", at)
		}
		return copy(p, content[at:end]), nil
	}
}

// readFrom describes each batch from a mark on, and returns their marks as they are stored.
func readFrom(t *testing.T, content []byte, o Overrides, m Mark, batch int64) (batches []string, marks []Mark) {
	r, err := OpenSpool("a pipe", Spool{Read: trimmed(content, m)}, o, m)
	if err != nil {
		t.Fatalf("at %+v: %v", m, err)
	}
	defer r.Close()
	data := make([]byte, int64(r.Meta.Streams())*r.Meta.Coding.Bytes(batch))
	for from := m.Sample; ; from += batch {
		n, gaps, err := r.Read(data, from, from+batch)
		if err != nil {
			t.Fatalf("sample %d, after %+v: %v", from, m, err)
		}
		batches = append(batches, fmt.Sprint(r.Meta.Start, from, n, gaps, xxh3.Hash(data[:int64(r.Meta.Streams())*r.Meta.Coding.Bytes(n)])))
		if n < batch {
			return batches, marks
		}
		if mark, ok := r.Mark(from); ok {
			var stored Mark
			if text, err := json.Marshal(mark); err != nil || json.Unmarshal(text, &stored) != nil {
				t.Fatal(err)
			}
			marks = append(marks, stored)
		}
	}
}

// Each recording has lost, repeated and torn parts all through it.
func TestAPipeResumedAtAnyMarkGivesTheSameBatches(t *testing.T) {
	const frameSamples, blockSamples, overlap = 1 << 13, 1 << 17, 64
	c := randomCodes(1, blockSamples+overlap, 1, 2, 2, 8)
	var dada, guppi, vdif []byte
	for i, offset := 0, 0; i < 16; i++ {
		size := []int{1_500_001, 300_002, 700_000}[i%3]
		dada = append(dada, dadaBytes(c.dadaKeys().with(keys{"ENCODING": "TWOSCOMPLEMENT", "OBS_OVERLAP": 8, "OBS_OFFSET": offset}), noiseBytes(byte(i), size))...)
		offset += size + []int{0, 1_300_003, -8, 5}[i%4]
	}
	for i := range 36 {
		block := c.guppiBlock(0, blockSamples+overlap, overlap, true, keys{"ENCODING": "'TWOSCOMPLEMENT'", "PKTIDX": 4 * i, "NDROP": i % 2})
		copy(block[len(block)-4*blockSamples:], append(noiseBytes(byte(i), 1000), make([]byte, 200)...))
		guppi = append(guppi, [][]byte{block, block, slices.Concat(block, block), nil, nil, block, block[:len(block)/2], block, block}[i%9]...)
	}
	frames := [][]byte{c.vdifFrame(0, frameSamples, 0, false), c.vdifFrame(0, frameSamples, 1, false)}
	const steps = 1000
	for i := range 2 * steps {
		frame, number := slices.Clone(frames[i%2]), i/2^1+3 // neighbours change places
		frame[0], frame[1], frame[4] = byte(100+number/5), byte((100+number/5)>>8), byte(number%5)
		copy(frame[32:], noiseBytes(byte(i), 64))
		switch {
		case i%97 == 96:
			frame = nil
		case i%211 == 210:
			frame = frame[:1000]
		case i%64 == 63:
			frame[2] = 1 // misdated
		case i >= 2*steps-8:
			frame[3] |= 0x80 // invalid
		}
		vdif = append(vdif, frame...)
	}
	for name, r := range map[string]struct {
		content []byte
		o       Overrides
	}{
		"DADA": {content: dada}, "GUPPI": {content: guppi}, "VDIF": {vdif, c.vdifBand(frameSamples)},
		"NumPy": {content: npyBytes("|i1", "3000001, 2, 2", false, noiseBytes(1, 12_000_004))},
	} {
		t.Run(name, func(t *testing.T) {
			const batch = 1 << 18
			want, marks := readFrom(t, r.content, r.o, Mark{}, batch)
			if len(marks) < 5 {
				t.Fatalf("only %d of %d batches have marks", len(marks), len(want))
			}
			for i := range marks {
				got, later := readFrom(t, r.content, r.o, marks[i], batch)
				if !slices.Equal(got, want[marks[i].Sample/batch:]) {
					t.Fatalf("after %+v:\n got %q\nwant %q", marks[i], got, want[marks[i].Sample/batch:])
				}
				if len(later) > 1 && i+1 < len(marks) {
					marks[i+1] = later[1] // a resumed reader's must serve too
				}
			}
		})
	}
}
