package packed

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

var narrow = Forms[1:]

func readBack(t testing.TB, f Form, samples []complex64) []complex64 {
	got := make([]complex64, len(samples))
	f.Unpack(got, pack(t, f, samples, 1, whole), 0, int64(len(got)))
	return got
}

func addCarrier(random *rand.Rand, samples []complex64, amplitude float64) {
	step, phase := 2*math.Pi*random.Float64(), 2*math.Pi*random.Float64()
	for i := range samples {
		samples[i] += complex64(cmplx.Rect(amplitude, phase+step*float64(i)))
	}
}

func carriers(n int) func(*rand.Rand, []complex64, float64) {
	return func(random *rand.Rand, samples []complex64, amplitude float64) {
		for range n {
			addCarrier(random, samples, amplitude)
		}
	}
}

func pulses(width int) func(*rand.Rand, []complex64, float64) {
	return func(random *rand.Rand, samples []complex64, amplitude float64) {
		for at := random.IntN(Block); at+width < len(samples); at += width + 2*Block + random.IntN(Block) {
			for i, z := range noise(random, width) {
				samples[at+i] += z * complex(float32(amplitude), 0)
			}
		}
	}
}

// brightThings each add something of an amplitude to some samples.
var brightThings = []struct {
	name string
	add  func(*rand.Rand, []complex64, float64)
	most float64 // of the power that rounding adds to the noise's
}{
	{"a carrier", carriers(1), 0.025},
	{"two carriers", carriers(2), 0.05},
	{"four carriers", carriers(4), 0.2},
	{"pulses of one sample", pulses(1), 0.001},
	{"pulses of eight samples", pulses(8), 0.01},
	{"a carrier that comes and goes", func(random *rand.Rand, samples []complex64, amplitude float64) {
		for burst := range slices.Chunk(samples, 1000) {
			addCarrier(random, burst[len(burst)/2:], amplitude)
		}
	}, 0.025},
	{"a carrier in stripes", func(random *rand.Rand, samples []complex64, amplitude float64) {
		step, first := 2*math.Pi*random.Float64(), random.IntN(Block)
		for i := range samples {
			samples[i] += complex64(cmplx.Rect(amplitude, step*float64(i+(i+first)/Block*4096)))
		}
	}, 0.025},
}

func TestBrightThingsNeitherClipNorDrownTheNoise(t *testing.T) {
	for _, thing := range brightThings {
		for _, f := range narrow {
			var worst float64
			for seed := range uint64(40) {
				random := rand.New(rand.NewPCG(seed, 2))
				samples := noise(random, 100*Block)
				thing.add(random, samples, math.Pow(10, float64(seed+1)/10)) // up to 1e4 deviations
				var added float64
				for i, z := range readBack(t, f, samples) {
					added += math.Pow(cmplx.Abs(complex128(z-samples[i])), 2) / float64(2*len(samples))
				}
				if worst = max(worst, added); !(added <= thing.most) {
					t.Errorf("%s, %d bits, seed %d: rounding adds %.2g of the noise's power", thing.name, f, seed, added)
				}
			}
			t.Logf("%s, %d bits: at most %.2g", thing.name, f, worst)
		}
	}
}

func TestCarriersThatFollowNoiseAsLoudDoNotDrownTheirOwn(t *testing.T) {
	for _, thing := range brightThings[:3] {
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 3))
			samples := noise(random, 200*Block)
			for i := range samples[:10*Block] {
				samples[i] *= 500
			}
			thing.add(random, samples[10*Block:], 1000)
			var added float64
			for i, z := range readBack(t, 8, samples)[10*Block:] {
				added += math.Pow(cmplx.Abs(complex128(z-samples[10*Block+i])), 2) / (2 * 190 * Block)
			}
			if added > thing.most {
				t.Errorf("%s, seed %d: rounding adds %.2g of the noise's power", thing.name, seed, added)
			}
		}
	}
}

// oddBlock draws a block whose numbers have up to three sizes, which may be far apart, with or without a carrier.
func oddBlock(random *rand.Rand) []complex64 {
	block := make([]complex64, Block)
	x := numbersOf(block, 0)
	for range 1 + random.IntN(3) {
		size, every, steady := math.Exp2(-float64(random.IntN(1+random.IntN(40)))*random.Float64()), 1<<random.IntN(8), random.IntN(2) == 0
		for i := random.IntN(numbers) * random.IntN(2); i < numbers; i += every {
			if steady {
				x[i] += float32(math.Copysign(size, random.NormFloat64()))
			} else {
				x[i] += float32(size * random.NormFloat64())
			}
		}
	}
	carriers(random.IntN(2)*random.IntN(7))(random, block[random.IntN(2)*random.IntN(Block):], math.Exp2(-10*random.Float64()))
	scale := float32(math.Exp2(200*random.Float64() - 110))
	for i := range x {
		x[i] *= scale
	}
	return block
}

func TestEveryNumberOfANarrowBlockKeepsTheBound(t *testing.T) {
	for _, f := range narrow {
		random := rand.New(rand.NewPCG(uint64(f), 3))
		var samples []complex64
		for range 20000 {
			samples = append(samples, oddBlock(random)...)
		}
		if !bytes.Equal(pack(t, f, samples, 4, whole), pack(t, f, samples, 4, func() int { return random.IntN(3000) })) {
			t.Errorf("%d bits: the bytes depend on the steps in which they are written", f)
		}
		got := readBack(t, f, samples)
		for b := range len(samples) / Block {
			var norm, worst float64
			for i, x := range numbersOf(samples, b) {
				read := numbersOf(got, b)[i]
				if norm, worst = math.Hypot(norm, float64(x)), max(worst, math.Abs(float64(read)-float64(x))); x == 0 && read != 0 {
					t.Fatalf("%d bits, block %d: a zero became %g", f, b, read)
				}
			}
			if e := worst / (norm / math.Sqrt(numbers)); !(e < map[Form]float64{16: 7.8e-5, 8: 1.97e-2}[f]) {
				t.Fatalf("%d bits, block %d: a number is off by %g of the root mean square", f, b, e)
			}
		}
	}
}

// Stored rows must mean the same to every later build, on every processor. Half of these blocks are coded, and
// most of those are none that a Writer would make.
func TestAnyNarrowBytesHaveOneFixedReading(t *testing.T) {
	for f, want := range map[Form]string{16: "c65f82423e24d642f9945ef77ec9c47d", 8: "ae8bbce27b79752349d3b2d2007cbef9"} {
		const blocks = 1000
		stored, got := make([]byte, f.RowBytes(blocks*Block)), make([]complex64, blocks*Block)
		_, _ = rand.NewChaCha8([32]byte{}).Read(stored)
		copy(stored, bytes.Repeat([]byte{0xff}, 2*f.blockBytes()))
		for i := range blocks {
			f.block(stored, i)[f.blockBytes()-1] = byte(i%2<<7 | 0x3f)
		}
		f.Unpack(got, stored, 0, int64(len(got)))
		hash := xxh3.Hash128(signal.As[byte](got)).Bytes()
		if got := hex.EncodeToString(hash[:]); got != want {
			t.Errorf("%d bits read as numbers with the hash %s", f, got)
		}
	}
}

type discard [runBlocks * 8 * Block]byte

func (d *discard) Next(n int) ([]byte, error) { return d[:n], nil }

// BenchmarkForms reports nanoseconds a sample, in cache.
func BenchmarkForms(b *testing.B) {
	const n = 1 << 15
	for _, f := range Forms {
		for _, tones := range []int{0, 1, 4} {
			random := rand.New(rand.NewPCG(1, 4))
			samples := noise(random, n)
			carriers(tones)(random, samples, 1000)
			w, stored, got := f.NewWriter(new(discard), signal.Box{Streams: 1, To: 1 << 60}), pack(b, f, samples, 1, whole), make([]complex64, n)
			for name, work := range map[string]func(){"pack": func() { _ = w.Write(samples) }, "unpack": func() { f.Unpack(got, stored, 0, n) }} {
				b.Run(fmt.Sprintf("%s/%dbits/%dcarriers", name, f, tones), func(b *testing.B) {
					for b.Loop() {
						work()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N)/n, "ns/sample")
				})
			}
		}
	}
}
