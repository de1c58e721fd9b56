package format

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// This file builds recordings one value at a time, straight from each format's
// description, and shares no code with the readers.

// codes holds a random code for each real value of a recording.
type codes struct {
	samples, channels, pols, dims, bits int
	values                              []uint32
}

func randomCodes(seed uint64, samples, channels, pols, dims, bits int) codes {
	c := codes{samples, channels, pols, dims, bits, make([]uint32, samples*channels*pols*dims)}
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range c.values {
		if c.values[i] = random.Uint32() >> (32 - bits); bits == 32 {
			c.values[i] = math.Float32bits(float32(random.NormFloat64()))
		}
	}
	return c
}

// at returns the one or two codes of a sample.
func (c codes) at(time, channel, pol int) []uint32 {
	return c.values[((time*c.channels+channel)*c.pols+pol)*c.dims:][:c.dims]
}

// streams decodes the samples.
func (c codes) streams(value func(code uint32) float32) [][]complex64 {
	streams := make([][]complex64, c.channels*c.pols)
	for s := range streams {
		for time := range c.samples {
			var parts [2]float32
			for i, code := range c.at(time, s/c.pols, s%c.pols) {
				parts[i] = value(code)
			}
			streams[s] = append(streams[s], complex(parts[0], parts[1]))
		}
	}
	return streams
}

// faceValue reads two's complement, or a float.
func (c codes) faceValue(code uint32) float32 {
	if c.bits == 32 {
		return math.Float32frombits(code)
	}
	return float32(int32(code<<(32-c.bits)) >> (32 - c.bits))
}

func levels(values ...float32) func(uint32) float32 {
	return func(code uint32) float32 { return values[code] }
}

func pack(values []uint32, bits int, highFirst bool) []byte {
	data := make([]byte, (len(values)*bits+7)/8)
	for i, v := range values {
		shift := i * bits % 8
		if highFirst && bits < 8 {
			shift = 8 - bits - shift
		}
		for b := range (bits + 7) / 8 {
			data[i*bits/8+b] |= byte(v >> (8 * b) << shift)
		}
	}
	return data
}

type keys map[string]any

func (k keys) with(more keys) keys {
	k = maps.Clone(k)
	maps.Copy(k, more)
	maps.DeleteFunc(k, func(_ string, v any) bool { return v == nil })
	return k
}

func (c codes) dadaKeys() keys {
	return keys{"HDR_SIZE": 4096, "UTC_START": "2020-01-02-03:04:05", "OBS_OFFSET": 0, "FREQ": 1400, "BW": c.channels, "SOURCE": "B1937+21",
		"TSAMP": float64(c.dims) / 2, "NBIT": c.bits, "NDIM": c.dims, "NPOL": c.pols, "NCHAN": c.channels, "FILE_SIZE": 1, "ORDER": "TFP"}
}

func dadaText(k keys) (text string) {
	for _, key := range slices.Sorted(maps.Keys(k)) {
		text += fmt.Sprintf("%s %v\n", key, k[key])
	}
	return text
}

func padded(text string, size int, data []byte) []byte {
	return slices.Concat([]byte(text), make([]byte, size-len(text)), data)
}

func dadaBytes(k keys, data []byte) []byte { return padded(dadaText(k), 4096, data) }

// heaps orders the codes as heap, polarisation, channel, time.
func (c codes) heaps(run int, swapPairs bool) (values []uint32) {
	for heap := 0; heap < c.samples; heap += run {
		for pol := range c.pols {
			for channel := range c.channels {
				for i := range run {
					if swapPairs {
						i ^= 1
					}
					values = append(values, c.at(heap+i, channel, pol)...)
				}
			}
		}
	}
	return values
}

// guppiBlock returns the block of some samples from time on. It has 4 packets.
func (c codes) guppiBlock(time, length, overlap int, highFirst bool, more keys) []byte {
	var values []uint32
	for channel := range c.channels {
		for i := range length {
			for pol := range c.pols {
				values = append(values, c.at(time+i, channel, pol)...)
			}
		}
	}
	if more["PKTFMT"] == "'SIMPLE'" {
		step := len(values) / length
		values = c.values[time*step:][:len(values)]
	}
	data := pack(values, c.bits, highFirst)
	k := keys{"OBSFREQ": "'1400.0 '", "OBSBW": -c.channels, "OBSNCHAN": c.channels, "NPOL": c.pols * c.pols, "NBITS": c.bits,
		"TBIN": fmt.Sprintf("'%g '", float64(c.dims)*5e-7), "OVERLAP": overlap, "BLOCSIZE": fmt.Sprintf("%e", float64(len(data))),
		"PKTSIZE": len(data) * (length - overlap) / length / 4, "PKTIDX": 4 * (time/(length-overlap) + 1000),
		"STT_IMJD": 58850, "STT_SMJD": 60, "STT_OFFS": "0.25 / fraction", "SRC_NAME": "'O''Neil/1 '"}.with(more)
	var text string
	for _, key := range slices.Sorted(maps.Keys(k)) {
		text += fmt.Sprintf("%-8s= %-70v", key, k[key])
	}
	text += fmt.Sprintf("%-80s", "END")
	if k["DIRECTIO"] != nil {
		return padded(text, (len(text)+511)/512*512, data)
	}
	return append([]byte(text), data...)
}

// vdifFrame returns one polarisation's samples from time on, as a thread. The
// first sample is in frame 3 of 2020-01-01T00:01:40Z, at 5 frames a second.
func (c codes) vdifFrame(time, length, pol int, legacy bool) []byte {
	var values []uint32
	for i := range length {
		for channel := range c.channels {
			values = append(values, c.at(time+i, channel, pol)...)
		}
	}
	payload, number := pack(values, c.bits, false), time/length+3
	words := make([]uint32, 8)
	if legacy {
		words, words[0] = words[:4], 1<<30
	}
	words[0] |= uint32(100 + number/5)
	words[1] = uint32(40<<24 | number%5)
	words[2] = uint32(math.Log2(float64(c.channels)))<<24 | uint32(len(payload)+4*len(words))/8
	words[3] = uint32((c.dims-1)<<31 | (c.bits-1)<<26 | (pol+4)<<16)
	header, _ := binary.Append(nil, binary.LittleEndian, words)
	return append(header, payload...)
}

func npyBytes(descr, shape string, fortran bool, data []byte) []byte {
	text := fmt.Sprintf("{'descr': '%s', 'fortran_order': %s, 'shape': (%s), }\n", descr, map[bool]string{true: "True", false: "False"}[fortran], shape)
	return slices.Concat(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(text))), []byte(text), data)
}

// save writes each content to a file of its own. Names say nothing of formats.
func save(t testing.TB, contents ...[]byte) (paths []string) {
	dir := t.TempDir()
	for i, content := range contents {
		paths = append(paths, filepath.Join(dir, fmt.Sprint("part", i)))
		if err := os.WriteFile(paths[i], content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

// pipe serves content on a FIFO.
func pipe(t testing.TB, content []byte) []string {
	path := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	go os.WriteFile(path, content, 0o600) //nolint:errcheck // a reader that refuses the content hangs up
	return []string{path}
}

func wantStreams(t tester, got contents, want [][]complex64) {
	t.Helper()
	if len(got.streams) != len(want) {
		t.Fatalf("%d streams, want %d", len(got.streams), len(want))
	}
	for s := range want {
		if len(got.streams[s]) != len(want[s]) {
			t.Fatalf("stream %d has %d samples, want %d", s, len(got.streams[s]), len(want[s]))
		}
		for i, v := range got.streams[s] {
			if v != want[s][i] {
				t.Fatalf("sample %d of stream %d is %v, want %v", i, s, v, want[s][i])
			}
		}
	}
}

func gapSamples(c contents) (n int) {
	for _, gap := range c.gaps {
		n += gap.Streams * int(gap.To-gap.From)
	}
	return n
}
