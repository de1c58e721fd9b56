package method

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// sampledNoise returns noise in two polarisations, as a sampler of some bits gives it, and a function that fills some of it.
func sampledNoise(bits int, samples int64) (flowtest.Signal, func(pol int, from, to int64, value float32)) {
	m := signal.Meta{
		Kind: signal.Voltage, Coding: signal.Coding{Bits: bits, Complex: true}, Samples: samples, NChan: 1, NPol: 2,
		FreqMHz: 1400, BWMHz: 16, Rate: 16e6, Header: map[string]string{"FD_POLN": "LIN"},
	}
	if bits == 2 {
		m.Coding.Levels = []float32{-3.316505, -1, 1, 3.316505}
	}
	s := flowtest.Signal{Meta: m, Data: make([]byte, m.Coding.Plain().BoxBytes(m.Range(0, samples)))}
	set := func(i int64, v float32) {
		if bits == 8 {
			s.Data[i] = byte(int8(v))
		} else {
			signal.As[float32](s.Data)[i] = v
		}
	}
	random := rand.New(rand.NewPCG(1, uint64(bits)))
	for i := range 4 * samples {
		switch v := random.NormFloat64(); {
		case bits != 2:
			set(i, float32(math.Round(v*float64(min(bits*bits/8, 20)))))
		case math.Abs(v) < 0.9674:
			set(i, float32(math.Copysign(1, v)))
		default:
			set(i, float32(math.Copysign(3.316505, v)))
		}
	}
	return s, func(pol int, from, to int64, value float32) {
		for i := 2 * from; i < 2*to; i++ {
			set(2*int64(pol)*samples+i, value)
		}
	}
}

// foldWithFill folds an input at a period of 8192 samples, checks that against the reference, and returns its 16 bins.
func foldWithFill(t *testing.T, m Method, args recipe.Args, input flowtest.Signal) []float32 {
	t.Helper()
	args.Op, args.DMs, args.Output, args.Period, args.Bins, args.HasFill = recipe.Dedisperse, []float64{0.2}, signal.Profile, 8192/16e6, 16, true
	inputs := []flowtest.Signal{input}
	var taps *signal.Meta
	var readTaps reference.Reader
	if args.Taps != "" {
		taps = &signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: 3, NChan: 1, NPol: 1}
		inputs = append(inputs, flowtest.Signal{Meta: *taps, Data: signal.As[byte]([]float32{1, 0.2, -0.1})})
		args.Op, readTaps = recipe.Filter, inputs[1].Read
	}
	r, err := recipe.Resolve(args, input.Meta, taps)
	if err != nil {
		t.Fatal(err)
	}
	program, err := m.Program(r, flow.Shape{Tasks: 3, TaskMemory: 1 << 28, Seed: 1, Stored: [][]signal.Box{input.Boxes(1 << 17), nil}[:len(inputs)]})
	if err != nil {
		t.Fatal(err)
	}
	made, err := flowtest.Run(program, inputs, []signal.Meta{r.Results[0].Meta}, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	report, err := reference.Verify(t.Context(), r, 0, input.Read, readTaps, made.Results[0].Read)
	if err != nil || report.Err() != nil {
		t.Fatal(err, report.Err())
	}
	return signal.As[float32](made.Results[0].Data)[:16]
}

func TestNoiseWithFillFoldsAsItDoesWithout(t *testing.T) {
	const samples = 5 << 17
	sk := recipe.Interference{SK: true}
	for _, c := range []struct {
		name  string
		bits  int
		value float32
		pols  int
		args  recipe.Args
	}{
		{"the lowest of 2 bits", 2, -3.316505, 2, recipe.Args{}},
		{"a low level in one polarisation", 2, 1, 1, recipe.Args{}},
		{"2 bits in a part of the band", 2, -3.316505, 2, recipe.Args{Selection: recipe.Selection{Band: "1396:1404"}}},
		{"2 bits in a stretch", 2, 3.316505, 2, recipe.Args{Selection: recipe.Selection{From: "0.001", Duration: 0.03}}},
		{"4 bits of offset binary", 4, -8, 2, recipe.Args{}},
		{"8 bits of offset binary", 8, -128, 1, recipe.Args{Interference: recipe.Interference{ZapTime: "0.01:0.011"}}},
		{"zeros", 8, 0, 2, recipe.Args{}},
		{"zeros behind a rotation", 8, 0, 2, recipe.Args{Interference: sk, Polarimetry: recipe.Polarimetry{RM: 500}}},
		{"zeros of floats behind taps", 32, 0, 2, recipe.Args{Interference: sk, Taps: "taps"}},
	} {
		for _, m := range All {
			t.Run(fmt.Sprint(c.name, " by ", m.Name), func(t *testing.T) {
				t.Parallel()
				input, fill := sampledNoise(c.bits, samples)
				clean := foldWithFill(t, m, c.args, input)
				for turn := int64(0); turn < samples/8192; turn += 2 { // half of the turns lose the same phases
					for pol := range c.pols {
						fill(pol, turn*8192+1001, turn*8192+5100, c.value)
						if c.value == -128 {
							fill(pol, turn*8192+7001, turn*8192+7017, c.value)
						}
					}
				}
				for bin, power := range foldWithFill(t, m, c.args, input) {
					if ratio := power / clean[bin]; !(0.96 < ratio && ratio < 1.04) {
						t.Errorf("bin %d has %.4g times the power of the noise", bin, ratio)
					}
				}
			})
		}
	}
}

// A join conjugates the samples of a member that has the other sideband.
func TestFillIsFoundOnceItsSidebandIsReversed(t *testing.T) {
	const samples = 1 << 19
	for bits, value := range map[int]float32{2: -3.316505, 16: -128, 32: math.MinInt32} {
		input, fill := sampledNoise(bits, samples)
		clean := foldWithFill(t, All[0], recipe.Args{}, input)
		fill(0, 5000, 7000, value)
		for i, values := 1, signal.As[float32](input.Data); i < len(values); i += 2 {
			values[i] = -values[i]
		}
		for bin, power := range foldWithFill(t, All[0], recipe.Args{}, input) {
			if ratio := power / clean[bin]; !(0.96 < ratio && ratio < 1.04) {
				t.Errorf("at %d bits, bin %d has %.4g times the power of the noise", bits, bin, ratio)
			}
		}
	}
}

func TestAPolarisationThatIsOffLeavesTheOther(t *testing.T) {
	const samples = 1 << 18
	for bits, value := range map[int]float32{2: -3.316505, 8: 0} {
		input, fill := sampledNoise(bits, samples)
		both := foldWithFill(t, All[0], recipe.Args{}, input)
		fill(1, 0, samples, value)
		fill(0, samples/4, samples/2, value)
		for bin, power := range foldWithFill(t, All[0], recipe.Args{}, input) {
			if ratio := power / both[bin]; !(0.47 < ratio && ratio < 0.53) {
				t.Errorf("at %d bits, bin %d has %.4g times the power of both polarisations", bits, bin, ratio)
			}
		}
	}
}

func TestAPolarisationIsJudgedByAllOfItsTime(t *testing.T) {
	const samples = 1 << 19
	for name, c := range map[string]struct {
		dead int64 // the samples that the second lacks
		want float32
	}{"dead": {samples, 0.5}, "late": {samples / 4, 1}} {
		input, fill := sampledNoise(8, samples)
		clean := foldWithFill(t, All[0], recipe.Args{}, input)
		fill(0, 0, samples/5, 0)
		fill(1, 0, c.dead, 0)
		for turn := int64(0); turn < samples/8192; turn += 2 {
			fill(1, turn*8192, turn*8192+3000, 0)
		}
		for bin, power := range foldWithFill(t, All[0], recipe.Args{}, input) {
			if ratio := power / clean[bin] / c.want; !(0.95 < ratio && ratio < 1.05) {
				t.Errorf("if it is %s, bin %d has %.4g times the power that it should", name, bin, ratio)
			}
		}
	}
}

func TestRunsThatTheSamplesGiveByThemselvesAreNoFill(t *testing.T) {
	const samples = 1 << 17
	random := rand.New(rand.NewPCG(5, 6))
	for name, c := range map[string]struct {
		bits  int
		value func(i int64) float64
	}{
		"a weak channel":         {8, func(int64) float64 { return math.Round(0.19 * random.NormFloat64()) }},
		"a slow tone":            {2, func(i int64) float64 { return math.Copysign(3.316505, math.Sin(float64(i)/300)) }},
		"a tone that clips":      {8, func(i int64) float64 { return math.Round(max(-128, min(400*math.Sin(float64(i)/300), 127))) }},
		"a constant":             {32, func(int64) float64 { return -128 }},
		"quiet unsigned samples": {32, func(int64) float64 { return math.Round(128 + 0.2*random.NormFloat64()) }},
	} {
		input, fill := sampledNoise(c.bits, samples)
		for i := range int64(samples) {
			fill(0, i, i+1, float32(c.value(i)))
			fill(1, i, i+1, float32(c.value(i)))
		}
		got, want := foldWithFill(t, All[0], recipe.Args{}, input), foldWithFill(t, All[0], recipe.Args{Definition: 5}, input)
		for bin := range got {
			if math.Abs(float64(got[bin]/want[bin]-1)) > 1e-4 {
				t.Errorf("for %s, bin %d has %g, and %g if no fill is sought", name, bin, got[bin], want[bin])
			}
		}
	}
}

func TestZerosAmongFloatsDoNotDimAFold(t *testing.T) {
	const samples = 1 << 17
	input, fill := sampledNoise(32, samples)
	clean := foldWithFill(t, All[0], recipe.Args{}, input)
	for turn := int64(0); turn < samples/8192; turn += 2 {
		fill(0, turn*8192, turn*8192+4096, 0)
	}
	var broken error
	for bin, power := range foldWithFill(t, All[0], recipe.Args{}, input) {
		if power < 0.9*clean[bin] {
			broken = fmt.Errorf("bin %d has %.2g of the noise's power", bin, power/clean[bin])
		}
	}
	knownbug.Expect(t, "A recorder's zeros count as samples once they are stored as floats", broken)
}
