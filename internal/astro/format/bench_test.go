package format

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const benchBytes = 128 << 20

// benchFiles holds a builder for a large file of each kind.
var benchFiles = []struct {
	name  string
	build func() ([]byte, Overrides)
}{
	{"dada-8bit-2pol", benchDADA(1, 2, 8, "")},
	{"dada-8bit-real", benchDADA(1, 1, 8, "")},
	{"dada-8bit-1024chan", benchDADA(1024, 2, 8, "")},
	{"dada-2bit", benchDADA(1, 2, 2, "")},
	{"dada-2bit-real", benchDADA(1, 1, 2, "")},
	{"dada-4bit", benchDADA(1, 2, 4, "")},
	{"dada-float", benchDADA(1, 2, 32, "")},
	{"caspsr", benchDADA(1, 1, 8, "CASPSR")},
	{"meerkat", benchDADA(1024, 2, 8, "MKBF")},
	{"uwb", benchDADA(1, 2, 16, "UWB")},
	{"guppi-8bit", benchGUPPI(8)},
	{"guppi-2bit", benchGUPPI(2)},
	{"vdif-2bit", benchVDIF(1, 1, 2, 32000)},
	{"vdif-2bit-16chan", benchVDIF(16, 1, 2, 2000)},
	{"vdif-chime", benchVDIF(1024, 2, 4, 1)},
	{"npy-complex128", func() ([]byte, Overrides) {
		return npyBytes("<c16", "8388608,", false, make([]byte, benchBytes)), Overrides{}
	}},
}

func benchDADA(channels, dims, bits int, instrument string) func() ([]byte, Overrides) {
	return func() ([]byte, Overrides) {
		k := codes{channels: channels, pols: 2, dims: dims, bits: bits}.dadaKeys().with(keys{"INSTRUMENT": instrument})
		return dadaBytes(k, slices.Repeat([]byte{1, 2, 3, 4}, benchBytes/4)), Overrides{}
	}
}

func benchGUPPI(bits int) func() ([]byte, Overrides) {
	return func() ([]byte, Overrides) {
		block := randomCodes(1, 1<<16, 32, 2, 2, bits).guppiBlock(0, 1<<16, 0, false, keys{"PKTIDX": nil})
		return slices.Repeat(block, benchBytes/len(block)), Overrides{}
	}
}

func benchVDIF(channels, dims, bits, length int) func() ([]byte, Overrides) {
	return func() (file []byte, o Overrides) {
		c := randomCodes(1, length, channels, 2, dims, bits)
		frames := c.vdifFrames(length, 0, 1)
		for number := 0; len(file) < benchBytes; number++ {
			for _, frame := range frames {
				frame[4], frame[5], frame[6] = byte(number), byte(number>>8), byte(number>>16)
				file = append(file, frame...)
			}
		}
		return file, Overrides{FreqMHz: 600, BWMHz: 400, Rate: float64(length) * 1e6, NPol: 2}
	}
}

// BenchmarkRead opens a cached file and reads it on one goroutine.
func BenchmarkRead(b *testing.B) {
	for _, kind := range benchFiles {
		b.Run(kind.name, func(b *testing.B) {
			file, o := kind.build()
			paths, dst := save(b, file), make([]byte, 16<<20)
			b.SetBytes(int64(len(file)))
			for b.Loop() {
				r, err := Open(paths, o)
				if err != nil {
					b.Fatal(err)
				}
				length := int64(len(dst)) * 8 / r.Meta.Coding.SampleBits() / int64(r.Meta.Streams())
				for from := int64(0); from < r.Meta.Samples; from += length {
					if _, _, err := r.Read(dst, from, from+length); err != nil {
						b.Fatal(err)
					}
				}
				r.Close()
			}
		})
	}
}

// BenchmarkExport counts the signal's bytes, with a source that costs one copy.
func BenchmarkExport(b *testing.B) {
	for _, c := range []struct {
		name string
		meta signal.Meta
	}{
		{"8bit.dada", signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, NChan: 1, NPol: 2}},
		{"8bit-1024chan.dada", signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, NChan: 1024, NPol: 2}},
		{"float.dada", signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, NChan: 1, NPol: 2}},
		{"float-64chan.npy", signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, NChan: 64, NPol: 2}},
		{"1024chan.fil", signal.Meta{Kind: signal.Filterbank, Coding: signal.Float32, NChan: 1024, NPol: 1}},
		{"1024chan.dat", signal.Meta{Kind: signal.Filterbank, Coding: signal.Float32, NChan: 1024, NPol: 1}},
	} {
		b.Run(c.name, func(b *testing.B) {
			m, path, data := c.meta, filepath.Join(b.TempDir(), c.name), make([]byte, exportBoxBytes)
			for i := range signal.As[float32](data) {
				signal.As[float32](data)[i] = rand.Float32()
			}
			m.Samples, m.FreqMHz, m.BWMHz, m.Rate = 4*benchBytes/m.Coding.Bytes(int64(m.Streams())), 1400, 64, 1e6
			b.SetBytes(4 * benchBytes)
			for b.Loop() {
				if err := writeExport(b.Context(), path, m, 0, m.Samples, func(_ context.Context, _ signal.Box, dst []byte) error {
					copy(dst, data)
					return nil
				}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
