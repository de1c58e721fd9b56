package method

import (
	"errors"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// recorded has 16 MHz at 1400 MHz, which a DM of 1 sweeps in 48 microseconds.
func recorded(nchan int, samples int64, at func(n int64) complex128) flowtest.Signal {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: samples, NChan: nchan, NPol: 1, FreqMHz: 1400, BWMHz: -16, Rate: 16e6 / float64(nchan)}
	values := make([]complex64, int64(nchan)*samples)
	for i := range values {
		values[i] = complex64(at(int64(i) % samples))
	}
	return flowtest.Signal{Meta: m, Data: signal.As[byte](values)}
}

func impulse(place int64) func(int64) complex128 {
	return func(n int64) complex128 {
		if n == place {
			return 1
		}
		return 0
	}
}

// byEachMethod checks a job against the reference, and gives look its rows: the channels' and then any weights.
func byEachMethod(t *testing.T, args recipe.Args, in flowtest.Signal, look func(t *testing.T, m signal.Meta, rows [][]float32)) {
	t.Helper()
	args.Op = recipe.Dedisperse
	r, err := recipe.Resolve(args, in.Meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, method := range All {
		t.Run(method.Name, func(t *testing.T) {
			program, err := method.New(r, flow.Shape{Tasks: 4, TaskMemory: 1 << 28, Stored: [][]signal.Box{in.Boxes(50000)}})
			if err != nil {
				t.Fatal(err)
			}
			m := r.Results[0].Meta
			out, err := flowtest.Run(program, []flowtest.Signal{in}, []signal.Meta{m}, flowtest.Tamper{})
			if err != nil {
				t.Fatal(err)
			}
			if report, err := reference.Verify(t.Context(), r, 0, in.Read, nil, out.Results[0].Read); err != nil || report.Err() != nil {
				t.Fatal(report, err)
			}
			look(t, m, slices.Collect(slices.Chunk(signal.As[float32](out.Results[0].Data), int(m.Samples))))
		})
	}
}

func sum(rows ...[]float32) (total float64) {
	for _, v := range slices.Concat(rows...) {
		total += float64(v)
	}
	return total
}

func TestAToneStaysInTheChannelThatIsLabelledWithIt(t *testing.T) {
	const mhz = 1402.6875 // a quarter of a channel from the centre of 1402.5 to 1402.75
	in := recorded(1, 1<<16, func(n int64) complex128 { return cmplx.Rect(1, 2*math.Pi*(mhz-1400)/-16*float64(n)) })
	args := recipe.Args{DMs: []float64{5}, Edges: recipe.Wrap, Output: signal.Filterbank, Channels: 64}
	byEachMethod(t, args, in, func(t *testing.T, m signal.Meta, rows [][]float32) {
		for c, row := range rows[:m.NChan] {
			share := sum(row) / float64(len(row)) / 64
			if own := m.ChannelFreq(c) == 1402.625; own && math.Abs(share-1) > 1e-5 || !own && 10*math.Log10(share) > -100 {
				t.Errorf("the channel at %g MHz has %g of the tone", m.ChannelFreq(c), share)
			}
		}
	})
}

func TestAPulseKeepsItsEnergyWhereverItFalls(t *testing.T) {
	for _, place := range []int64{8000, 8001, 8004, 8007, 8011} {
		args := recipe.Args{DMs: []float64{0}, Output: signal.Filterbank, Channels: 16, Average: 1}
		byEachMethod(t, args, recorded(1, 1<<14, impulse(place)), func(t *testing.T, m signal.Meta, rows [][]float32) {
			if energy := sum(rows[:m.NChan]...); math.Abs(energy-1) > 1e-5 {
				t.Errorf("an impulse at %d has the energy %g", place, energy)
			}
		})
	}
}

func TestEachChannelOfTheResultKeepsItsOwnDelay(t *testing.T) {
	// Dispersing an impulse is dedispersing it at the negative DM.
	for _, c := range []struct{ input, made int }{{1, 32}, {4, 32}, {8, 2}} {
		const dm, samples = 20.0, 1 << 16
		n := int64(samples / c.input)
		flat := recorded(c.input, n, impulse(n/2))
		disperse, err := recipe.Resolve(recipe.Args{Op: recipe.Dedisperse, DMs: []float64{-dm}, Edges: recipe.Wrap}, flat.Meta, nil)
		if err != nil {
			t.Fatal(err)
		}
		swept, err := reference.Compute(t.Context(), disperse, 0, flat.Read, nil)
		if err != nil {
			t.Fatal(err)
		}
		for i, v := range swept {
			signal.As[complex64](flat.Data)[i] = complex64(v)
		}
		args := recipe.Args{DMs: []float64{dm}, Reference: recipe.Channel, Output: signal.Filterbank, Channels: c.made, Average: 1}
		byEachMethod(t, args, flat, func(t *testing.T, m signal.Meta, rows [][]float32) {
			for channel, row := range rows[:m.NChan] {
				mhz := m.ChannelFreq(channel)
				want := float64(n/2)/flat.Meta.Rate + recipe.DispersionConstant*dm*(1/(mhz*mhz)-1/1400.0/1400) - m.Start.Sub(flat.Meta.Start)
				if peak := slices.Index(row, slices.Max(row)); math.Abs(float64(peak)-want*m.Rate) > 1 || float64(row[peak]) < 0.3*sum(row) {
					t.Errorf("%+v: channel %d peaks at %d, and not %.1f, with %.2f of its power", c, channel, peak, want*m.Rate, float64(row[peak])/sum(row))
				}
			}
		})
	}
}

func TestAProfileFoldsAllThatEachChannelHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	noise := func(int64) complex128 { return complex(random.NormFloat64(), random.NormFloat64()) }
	// The sweep is 94% of the recording, and then three times its length.
	for dm, least := range map[float64]float64{160: 0.97, 510: 0.93} {
		for _, nchan := range []int{1, 4, 64} {
			args := recipe.Args{DMs: []float64{dm}, Output: signal.Profile, Channels: 64, Period: 1e-3, Bins: 8, Subint: 0.005}
			byEachMethod(t, args, recorded(nchan, int64(1<<17/nchan), noise), func(t *testing.T, m signal.Meta, rows [][]float32) {
				var power float64
				for c, weights := range rows[m.NChan:] {
					if kept := sum(weights) / (1 << 11); kept < least || kept > 1 {
						t.Errorf("DM %g, from %d channels: channel %d folds %g of the data", dm, nchan, c, kept)
					}
					for i, w := range weights {
						power += float64(w * rows[c][i])
					}
				}
				if level := power / sum(rows[m.NChan:]...); math.Abs(level-2) > 0.03 {
					t.Errorf("noise of power 2 folds to %g", level)
				}
			})
		}
	}
}

func TestAnHourFoldsToHundredsOfLargeSubintegrations(t *testing.T) {
	in := flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 3600 * 400e6, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}}
	args := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{71}, Output: signal.Profile, Channels: 1024, Products: 4, Period: 0.0894, Subint: 10}
	r, err := recipe.Resolve(args, in.Meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	program, err := All[0].New(r, flow.Shape{Tasks: 1000, TaskMemory: 256 << 20})
	if err != nil {
		t.Fatal(err)
	}
	for _, stage := range program.Stages() {
		if stage.Memory > 256<<20 {
			t.Errorf("%+v holds too much", stage)
		}
	}
	args.Definition = recipe.FirstDefinition
	if _, err := recipe.Resolve(args, in.Meta, nil); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "0.2.0") {
		t.Errorf("plain frames are no longer computed, and yet: %v", err)
	}
}
