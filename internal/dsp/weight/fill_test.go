package weight

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// fillerOf has weight 1 wherever value is not 0. It counts the weights that are read.
func fillerOf(m signal.Meta, value func(stream int, i int64) float32, count *int64) *Filler {
	read := func(box signal.Box, dst []float32, most float32) error {
		for at := range dst {
			dst[at] = min(most, value(box.Stream+at/int(box.Len()), box.From+int64(at)%box.Len()))
		}
		return nil
	}
	return &Filler{
		Meta: m,
		Samples: func(_ context.Context, box signal.Box, dst []byte) error {
			return read(box, signal.As[float32](dst), 1e9)
		},
		Weights: func(_ context.Context, box signal.Box, dst []float32) error {
			*count += int64(len(dst))
			return read(box, dst, 1)
		},
	}
}

func TestAGapIsFilledFromTheNearestValidSamplesHoweverFewAndFar(t *testing.T) {
	m := signal.Meta{Samples: 1 << 20, NChan: 5, NPol: 1}
	value := func(stream int, i int64) float32 {
		switch {
		case stream == 1 && i >= 300_000 && i < 300_100, stream == 2 && i == 777_777:
			return 5
		case stream == 4 && i >= 40_000 && i < 41_000:
			return 7
		case stream == 4 && i > 1_000_000:
			return 9
		}
		return 0
	}
	f := fillerOf(m, value, new(int64))
	for _, c := range []struct {
		from int64
		want [4]float32
	}{{100_000, [4]float32{5, 5, 0, 7}}, {0, [4]float32{5, 5, 0, 7}}, {900_000, [4]float32{5, 5, 0, 9}}} {
		var got [4]float32
		if err := f.Read(t.Context(), signal.Box{Stream: 1, Streams: 4, From: c.from, To: c.from + 1}, signal.As[byte](got[:])); err != nil || got != c.want {
			t.Errorf("sample %d is filled with %v, want %v: %v", c.from, got, c.want, err)
		}
	}
}

func TestADeadChannelIsSearchedOnceForAllBoxes(t *testing.T) {
	const step = 1 << 12
	m, read := signal.Meta{Samples: 64 * step, NChan: 4, NPol: 1}, int64(0)
	f := fillerOf(m, func(stream int, _ int64) float32 { return float32(stream) }, &read)
	for from := int64(0); from < m.Samples; from += step {
		if err := f.Read(t.Context(), m.Range(from, from+step), make([]byte, 4*step*m.NChan)); err != nil {
			t.Fatal(err)
		}
	}
	if extra := read - m.Samples*int64(m.NChan); extra > 2*m.Samples {
		t.Errorf("the search of a channel of %d samples read %d weights", m.Samples, extra)
	}
}
