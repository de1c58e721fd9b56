package proof

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

const testBatches = 8

// bankSignal returns noise. Odd seeds add a tone a million times as strong, which repeats
// from batch to batch, so that its rounding errors do too.
func bankSignal(seed uint64, n int) []complex64 {
	random, x := rand.New(rand.NewPCG(seed, 0)), make([]complex64, n)
	for i := range x {
		tone := complex(float64(seed%2)*1e6, 0) * bank.Phasor(float64(i%4096)*float64(seed*51)/4096)
		x[i] = complex64(tone + complex(random.NormFloat64(), random.NormFloat64()))
	}
	return x
}

func newSeries(n, vecs int) [][]fft.Vec {
	series := make([][]fft.Vec, n)
	for s := range series {
		series[s] = make([]fft.Vec, vecs)
	}
	return series
}

// spoil changes one random value by a hundredth of the norm of them all.
func spoil(seed uint64, values []float32) {
	var energy float64
	for _, v := range values {
		energy += float64(v) * float64(v)
	}
	values[Rand(seed).IntN(len(values))] += float32(math.Sqrt(energy) / 100)
}

// judge runs a check with nothing wrong, which must always pass, and with each fault, which
// may pass for one seed in 40: a random weight can be nearly zero.
func judge(t *testing.T, check func(seed uint64, fault string) error, faults ...string) {
	t.Helper()
	missed := map[string]int{}
	for seed := range uint64(40) {
		if err := check(seed, ""); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for _, fault := range faults {
			if !errors.Is(check(seed&^1+seed%2*100, fault), errs.Corrupt) {
				missed[fault]++
			}
		}
	}
	for fault, n := range missed {
		if n > 1 {
			t.Errorf("%s passed %d times", fault, n)
		}
	}
}

func TestASplitChecksItself(t *testing.T) {
	b := bank.New(bank.Voltages, 80)
	for _, coding := range []signal.Coding{signal.Complex64, signal.Float32} {
		splitter := b.NewSplitter(coding, fft.Aligned[byte](b.SplitterBytes()))
		judge(t, func(seed uint64, fault string) error {
			check, series := NewSplit(b, coding, seed), newSeries(b.Bands, bank.BatchVecs)
			x := bankSignal(seed, b.Reach())
			if check.Samples(signal.As[byte](x)); fault == "a sample" {
				spoil(seed, signal.As[float32](x[10*b.Step:bank.Batch*b.Step]))
			}
			splitter.Split(series, 0, signal.As[byte](x))
			switch s := int(seed) % 79; fault {
			case "a frame":
				spoil(seed, floats(series[s]))
			case "series swapped":
				series[s], series[s+1] = series[s+1], series[s]
			}
			for s := range series {
				check.Series(s, series[s])
			}
			return check.Settle()
		}, "a sample", "a frame", "series swapped")
	}
}

func TestAPackedSplitChecksItself(t *testing.T) {
	const batches = 3
	b := bank.New(bank.Voltages, 80)
	splitter := b.NewSplitter(signal.Complex64, fft.Aligned[byte](b.SplitterBytes()))
	judge(t, func(seed uint64, fault string) error {
		check, x := NewSplit(b, signal.Complex64, seed), bankSignal(seed, batches*b.Reach())
		series := slices.Collect(slices.Chunk(make([]byte, b.Bands*batches*bank.PackedBytes), batches*bank.PackedBytes))
		for i := range batches {
			src := signal.As[byte](x[i*bank.Batch*b.Step:][:b.Reach()])
			check.Samples(src)
			splitter.SplitPacked(series, i, src)
		}
		switch s := int(seed) % 79; fault {
		case "the last batch's scale":
			series[s][len(series[s])-2] ^= 0x80
		case "series swapped":
			series[s], series[s+1] = series[s+1], series[s]
		}
		for s := range series {
			check.Packed(s, series[s])
		}
		return check.Settle()
	}, "the last batch's scale", "series swapped")
}

func TestAJoinChecksItself(t *testing.T) {
	b := bank.New(bank.Voltages, 80)
	splitter := b.NewSplitter(signal.Complex64, fft.Aligned[byte](b.SplitterBytes()))
	joiner, y := b.NewJoiner(fft.Aligned[byte](b.JoinerBytes())), make([]complex64, bank.Batch*b.Step)
	judge(t, func(seed uint64, fault string) error {
		check, series := NewJoin(b, seed), newSeries(b.Bands, testBatches*bank.BatchVecs)
		x := bankSignal(seed, testBatches*b.Reach())
		for i := range testBatches {
			splitter.Split(series, i*bank.Batch, signal.As[byte](x[i*len(y):]))
		}
		for s := range series {
			check.Series(s, series[s])
		}
		if fault == "a series lost" {
			clear(series[seed%80])
		}
		if fault != "no history" {
			joiner.Join(nil, series, 0)
		}
		for i := 1; i < testBatches; i++ {
			if joiner.Join(y, series, i*bank.Batch); fault == "a sample" && i == 3 {
				spoil(seed, signal.As[float32](y))
			}
			check.Samples(y)
		}
		return check.Settle()
	}, "a sample", "a series lost", "no history")
}

func TestAFilterChecksItself(t *testing.T) {
	c := bank.NewConvolver(1024)
	phase := bank.Phase{Constant: 0.3, Slope: 70, Curve: 40, Skew: 0.01}
	judge(t, func(seed uint64, fault string) error {
		f, block := NewFilter(c, 0.2, bank.Weight, seed), make([]fft.Vec, c.Vecs())
		for i, x := range bankSignal(seed, c.Len()) {
			block[i/fft.Lanes].Set(i%fft.Lanes, x)
		}
		switch fault {
		case "another series' shape":
			f.shape = c.NewShape(0.4, bank.Weight)
		case "a wrong gain":
			f.shape = c.NewShape(0.2, func(f float64) float64 { return 1.1 * bank.Weight(f) })
		}
		before := f.view(block)
		if fault == "a frame before" {
			spoil(seed, floats(block))
		}
		sums := c.Dechirp(block, block, block, f.shape, phase)
		if fault == "a frame after" {
			spoil(seed, floats(block))
		}
		return f.compare(before, f.view(block), sums, phase)
	}, "another series' shape", "a wrong gain", "a frame before", "a frame after")
}

func TestRepeatSeesArithmeticThatVaries(t *testing.T) {
	for step, want := range []error{nil, errs.Corrupt} {
		made := []byte{0}
		if err := Repeat(func() ([]byte, error) { made[0] += byte(step); return made, nil }); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
