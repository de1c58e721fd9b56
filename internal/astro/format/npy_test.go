package format

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestNPYOfAnyTypeAndOrder(t *testing.T) {
	trials(t, 150, func(t *testing.T, r *rand.Rand) {
		kind, fortran, axes := oneOf(r, "i1", "u1", "i2", "i4", "i8", "f4", "f8", "c8", "c16"), r.IntN(2) == 0, 1+r.IntN(3)
		shape := []int{1 + r.IntN(200), 1, 1}
		copy(shape[1:axes], []int{1 + r.IntN(5), 1 + r.IntN(2)})
		c := randomCodes(r.Uint64(), shape[0], shape[1], shape[2], map[bool]int{false: 1, true: 2}[kind[0] == 'c'], 7)
		values := c.values
		if fortran {
			values = c.heaps(c.samples, false)
		}
		mark := oneOf(r, "<", ">")
		var data []byte
		for _, v := range values {
			typed := map[string]any{"i1": int8(v), "u1": uint8(v), "i2": int16(v), "i4": int32(v), "i8": int64(v),
				"f4": float32(v), "f8": float64(v), "c8": float32(v), "c16": float64(v)}
			data, _ = binary.Append(data, map[string]binary.ByteOrder{"<": binary.LittleEndian, ">": binary.BigEndian}[mark], typed[kind])
		}
		var text string
		for _, size := range shape[:axes] {
			text += fmt.Sprint(size, ", ")
		}
		file, want := npyBytes(mark+kind, text, fortran, data), c.streams(func(code uint32) float32 { return float32(code) })
		if wantStreams(t, readAll(t, save(t, file), Overrides{}, anyBatch(r)), want); !fortran {
			wantStreams(t, readAll(t, pipe(t, file), Overrides{}, anyBatch(r)), want)
		}
	})
}

func TestNPYRefusalsNameTheCause(t *testing.T) {
	data := make([]byte, 64)
	for cause, file := range map[string][]byte{
		"astype":       npyBytes("|O", "8,", false, data),
		"transpose":    npyBytes("<f4", "2, 1, 8", false, data),
		"reshape":      npyBytes("<f4", "99999999999999999999,", false, data),
		"ends after 8": npyBytes("<c8", "4000000000000,", false, data),
		"damaged":      []byte("\x93NUMPY\x02\x00\xff\xff\xff\xff{}"),
	} {
		wantRefusal(t, save(t, file), Overrides{}, cause)
	}
	wantRefusal(t, save(t, npyBytes("<c8", "8,", false, data)), Overrides{FreqMHz: 1400}, "--bw")
}

func TestNPYAsPython2WroteIt(t *testing.T) {
	if got := readAll(t, save(t, npyBytes("<f4", "8L, 2L", false, make([]byte, 64))), Overrides{}, 8); got.Samples != 8 || got.NChan != 2 {
		t.Errorf("read as %+v", got.Meta)
	}
}

func TestWhatFollowsAnArrayIsNoted(t *testing.T) {
	one := npyBytes("<c8", "8,", false, make([]byte, 64))
	for notes, file := range [][]byte{one, slices.Concat(one, one)} {
		for _, paths := range [][]string{pipe(t, file), save(t, file)} {
			if got := readAll(t, paths, Overrides{}, 8); len(got.streams[0]) != 8 || len(got.notes) != notes {
				t.Errorf("%d arrays gave %d samples and the notes %q", notes+1, len(got.streams[0]), got.notes)
			}
		}
	}
}

func TestAnArrayThatFloat32MakesAllZerosIsRefused(t *testing.T) {
	file := func(values ...float64) []string {
		return save(t, npyBytes("<f8", "3,", false, signal.As[byte](values)))
	}
	wantRefusal(t, file(0, 1e-50, -1e-60), Overrides{}, "too small")
	readAll(t, file(1e-50, 0, 1), Overrides{}, 8)
	readAll(t, file(0, 0, 0), Overrides{}, 8)
}

func TestAPipeThatFloat32MakesAllZerosIsRefused(t *testing.T) {
	for _, n := range []int{3, 5 << 20} { // the second is more than is read ahead
		for last, refused := range map[float64]bool{1e-50: true, 0: false, 1: false} {
			values := make([]float64, n)
			values[0], values[n-1] = last*1e-50, last
			paths := pipe(t, npyBytes("<f8", fmt.Sprint(n, ","), false, signal.As[byte](values)))
			if _, err := read(paths, Overrides{}, 1<<20); refused != errors.Is(err, errs.Invalid) || !refused && err != nil {
				t.Errorf("%d values up to %g gave %v", n, last, err)
			}
		}
	}
}
