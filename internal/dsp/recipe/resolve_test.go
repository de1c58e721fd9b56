package recipe

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestTransformLength(t *testing.T) {
	fits := func(n int64, even bool) bool {
		if n > 1<<20 && n%(1<<14) != 0 || even && n%2 != 0 {
			return false
		}
		for _, p := range []int64{2, 3, 5} {
			for n%p == 0 {
				n /= p
			}
		}
		return n == 1
	}
	rng := rand.New(rand.NewPCG(1, 1))
	lengths := []int64{1, 2, 3, 7, 1<<20 - 1, 1 << 20, 1<<20 + 1}
	for range 100 {
		lengths = append(lengths, 1+rng.Int64N(1<<rng.IntN(24)))
	}
	for _, n := range lengths {
		for _, even := range []bool{false, true} {
			want := n
			for !fits(want, even) {
				want++
			}
			if got := transformLength(n, even); got != want {
				t.Errorf("%d, even %t: got %d, want %d", n, even, got, want)
			}
		}
	}
}

func TestLengthOfEachEdge(t *testing.T) {
	in := voltages(1400, 16, 1, 65537) // the sweep is 38715 samples
	for edges, want := range map[string]int64{Trim: 65610, Pad: 104976, Wrap: 65537} {
		if r := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{1, 50}, Edges: edges}, in); r.Length != want {
			t.Errorf("%s: length %d, want %d", edges, r.Length, want)
		}
	}
}

func TestRefusals(t *testing.T) {
	dm := func(dms ...float64) Args { return Args{DMs: dms} }
	filterbank := func(channels, average, products int) Args {
		return Args{DMs: []float64{1}, Output: signal.Filterbank, Channels: channels, Average: average, Products: products}
	}
	profile := func(period float64, bins int, subint float64, polyco string) Args {
		return Args{DMs: []float64{1}, Output: signal.Profile, Period: period, Bins: bins, Subint: subint, Polyco: polyco}
	}
	for _, c := range []struct {
		says   string
		args   Args
		change func(*signal.Meta)
	}{
		{"give --dm", dm(), nil},
		{"DM is NaN", dm(math.NaN()), nil},
		{"DM is +Inf", dm(math.Inf(1)), nil},
		{"twice", dm(1, 2, 1), nil},
		{"1025 DMs", dm(make([]float64, 1025)...), nil},
		{"sweep of 116143 samples (0.007259 s) is longer than the signal's 100000 samples", dm(150), nil},
		{"padding is limited", Args{DMs: []float64{9e4}, Edges: Pad}, nil},
		{"removed accurately", Args{DMs: []float64{9e4}, Edges: Wrap}, func(m *signal.Meta) { m.FreqMHz = 30 }},
		{"nearer the band", Args{DMs: []float64{1}, Edges: Wrap, Reference: "0.001"}, nil},
		{"unknown edges", Args{DMs: []float64{1}, Edges: "mirror"}, nil},
		{"reference is \"NaN\"", Args{DMs: []float64{1}, Reference: "NaN"}, nil},
		{"unknown operation", Args{Op: "sort"}, nil},
		{"leave out --dm", Args{Op: FFT, DMs: []float64{1}}, nil},
		{"--response", Args{Op: Filter}, nil},
		{"--freq", dm(1), func(m *signal.Meta) { m.FreqMHz = 0 }},
		{"--bw", dm(1), func(m *signal.Meta) { m.BWMHz = 0 }},
		{"reaches 0 MHz", dm(1), func(m *signal.Meta) { m.FreqMHz = 8 }},
		{"--sample-rate", dm(1), func(m *signal.Meta) { m.Rate /= 2 }},
		{"--sample-rate", dm(1), func(m *signal.Meta) { m.Rate = math.NaN() }},
		{"detected power", dm(1), func(m *signal.Meta) { m.Kind = signal.Filterbank }},
		{"run ifft", dm(1), func(m *signal.Meta) { m.Kind = signal.Spectrum }},
		{"no samples", dm(1), func(m *signal.Meta) { m.Samples = 0 }},
		{"select a part", dm(1), func(m *signal.Meta) { m.Samples = 1 << 43 }},
		{"can't be undone", dm(1), func(m *signal.Meta) { m.Dedispersed = &signal.Dedispersion{Constant: 4148.8} }},
		{"multiple of 4", Args{DMs: []float64{1}, Edges: Wrap}, func(m *signal.Meta) { m.Coding, m.Rate, m.Samples = signal.Int8, 32e6, 1002 }},
		{"add --output", Args{DMs: []float64{1}, Channels: 8}, nil},
		{"power of two", filterbank(100, 0, 0), nil},
		{"--channels is -1", filterbank(-1, 0, 0), nil},
		{"--average is", filterbank(1024, 1000, 0), nil},
		{"--products is 2", filterbank(0, 0, 2), nil},
		{"two polarisations", filterbank(0, 0, 4), func(m *signal.Meta) { m.NPol = 1 }},
		{"either --period or --polyco", profile(0, 0, 0, ""), nil},
		{"period is NaN", profile(math.NaN(), 0, 0, ""), nil},
		{"--bins is 100", profile(1e-6, 100, 0, ""), nil},
		{"--subint is -1", profile(1, 0, -1, ""), nil},
		{"longer --subint", profile(1, 65536, 1e-7, ""), func(m *signal.Meta) { m.Samples = 1 << 30 }},
		{"polyco line 1", profile(0, 0, 0, "F0 11.19"), nil},
		{"doesn't cover", profile(0, 0, 0, "a b c 58244.5\n0 10 x 60 1 1400\n0"), nil},
	} {
		in := voltages(1400, 16, 1, 100_000)
		if c.change != nil {
			c.change(&in)
		}
		c.args.Op = cmp.Or(c.args.Op, Dedisperse)
		if _, err := Resolve(c.args, in, nil); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), c.says) {
			t.Errorf("want %q, got: %v", c.says, err)
		}
	}
}

func TestPowerStaysPowerThroughTransforms(t *testing.T) {
	m := voltages(1400, 16, 1, 1000)
	m.Kind, m.Coding = signal.Filterbank, signal.Float32
	for _, op := range []Op{FFT, IFFT} {
		m = mustResolve(t, Args{Op: op}, m).Results[0].Meta
	}
	if _, err := Resolve(Args{Op: Dedisperse, DMs: []float64{0}}, m, nil); err == nil {
		t.Error("dedispersed the inverse transform of a filterbank's spectrum")
	}
}

func TestResponseShapes(t *testing.T) {
	in := voltages(1400, 16, 3, 1009)
	for shape, want := range map[[3]int]int{{1009, 1, 1}: 0, {1009, 3, 1}: 2, {1009, 1, 2}: 1, {1009, 3, 2}: 5, {1024, 1, 1}: -1, {1009, 2, 1}: -1} {
		r, err := Resolve(Args{Op: Filter}, in, &signal.Meta{Samples: int64(shape[0]), NChan: shape[1], NPol: shape[2]})
		if (err != nil) != (want < 0) || err == nil && r.ResponseStream(5) != want {
			t.Errorf("%v: %v", shape, err)
		}
	}
}

// Whatever is asked of whatever signal, Resolve refuses it or makes a sound recipe
// that its own arguments reproduce.
func TestResolveAnything(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	odd := []float64{0, -1, 1e-300, 1e-7, 1e12, 1e300, math.NaN(), math.Inf(1)}
	often := func(v float64) float64 {
		if rng.IntN(12) == 0 {
			return odd[rng.IntN(len(odd))]
		}
		return v
	}
	accepted := 0
	for range 20000 {
		in := voltages(often(1400), often(-16), 1+rng.IntN(4), rng.Int64N(1<<rng.IntN(38)))
		if in.Rate = often(in.Rate); rng.IntN(3) == 0 {
			in.Coding, in.Rate = signal.Int8, 2*in.Rate
		}
		args := Args{Op: Dedisperse, DMs: []float64{often(3), 1}, Edges: []string{"", Pad, Wrap}[rng.IntN(3)], Reference: []string{"", Channel, "1e9"}[rng.IntN(3)]}
		switch channels := rng.IntN(2) * in.NChan << rng.IntN(12); rng.IntN(4) {
		case 0:
			args.Output, args.Channels, args.Average = signal.Filterbank, channels, rng.IntN(2)<<rng.IntN(63)
		case 1:
			args.Output, args.Channels, args.Period, args.Subint = signal.Profile, channels, often(0.01), often(0)
		case 2:
			args.Output, args.Polyco, args.Subint = signal.Profile, "a b c 58244.0\n0 10 x 60 1 1400\n0", often(1)
		}
		r, err := Resolve(args, in, nil)
		if err != nil {
			if !errors.Is(err, errs.Invalid) {
				t.Fatal(err)
			}
			continue
		}
		accepted++
		for _, result := range r.Results {
			// Only a trimmed profile may begin before its input, or last longer, unless the reference moves it.
			first := result.First
			if args.Reference == "1e9" {
				first -= result.moved
			}
			outside := first < 0 || first+result.Samples > r.Length
			if m := result.Meta; outside && (m.Kind != signal.Profile || r.Args.Edges != Trim) || result.Samples < 1 || m.Samples < 1 || !positive(m.Rate) {
				t.Fatalf("%+v on %+v gave %+v", args, in, result)
			}
		}
		if again := mustResolve(t, r.Args, in); !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v on %+v resolves differently the second time", args, in)
		}
		for _, result := range r.Voltages().Results {
			if m := result.Meta; result.First < 0 || result.Samples < 1 || result.First+result.Samples > r.Length || m.Samples < 1 || !positive(m.Rate) {
				t.Fatalf("%+v on %+v gave %+v", args, in, result)
			}
		}
	}
	if accepted < 2000 {
		t.Errorf("only %d requests were accepted", accepted)
	}
}

func TestTargets(t *testing.T) {
	in := voltages(1400, 16, 1, 1<<20)
	one := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{71.02}}, in).Args
	two := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{1, -2.5}, Output: signal.Filterbank}, in).Args
	for want, got := range map[string]string{
		"B1937+21.dm71.02.voltage.ada": Target("", "B1937+21@3", one, 0, "ada", nil),
		"x.dm-2.5.filterbank.ada":      Target("", "x", two, 1, "ada", nil),
		"x.spectrum.ada":               Target("", "x", mustResolve(t, Args{Op: FFT}, in).Args, 0, "ada", nil),
		"clean":                        Target("clean", "x", one, 0, "ada", nil),
		"clean.dm1":                    Target("clean", "x", two, 0, "ada", nil),
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
