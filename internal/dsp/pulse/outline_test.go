package pulse

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// step multiplies the power of the channels [first, end), from a sample on.
func (f filterbank) step(at int, gain float32, first, end int) {
	for _, p := range f.power[first:end] {
		for t := at; t < len(p.Values); t++ {
			p.Values[t] *= gain
		}
	}
}

// train adds undispersed impulses to the channels [first, end), from a sample on.
func (f filterbank) train(from, period, width int, snr float64, first, end int) {
	for at := from; at < int(f.Samples); at += period {
		f.add(at, 0, width, snr, first, end)
	}
}

// quiet is three cells of noise, across whose 64 channels a DM of 1 sweeps 6 samples.
func quiet(t *testing.T, dms string) filterbank {
	return noise(newSearch(t, recipe.Args{DMRange: dms, Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.008, CoherentStep: 400}}, 3*4096), 5)
}

func TestStepsAndTrainsLeaveAPulseItsBrightness(t *testing.T) {
	for name, spoil := range map[string]func(filterbank){
		"a step of 3%":            func(f filterbank) { f.step(5200, 1.03, 0, 64) },
		"a step of 70%":           func(f filterbank) { f.step(5200, 1.7, 0, 64) },
		"a fall to a 300th":       func(f filterbank) { f.step(4900, 1.0/300, 0, 64) },
		"a step amid its sweep":   func(f filterbank) { f.step(5090, 3, 0, 64) },
		"a step at a cell's edge": func(f filterbank) { f.step(4097, 0.5, 0, 64) },
		"a step in a sixth":       func(f filterbank) { f.step(5200, 1.7, 21, 32) },
		"up and soon down":        func(f filterbank) { f.step(5300, 2, 0, 64); f.step(5600, 0.5, 0, 64) },
		"a step in a gap":         func(f filterbank) { f.step(6000, 2, 0, 64); f.weigh(5400, 6800, 0, 0, 64) },
		"one train":               func(f filterbank) { f.train(0, 156, 2, 400, 0, 64) },
		"trains in three bands": func(f filterbank) {
			f.train(0, 156, 2, 200, 0, 21)
			f.train(9, 211, 9, 200, 21, 42)
			f.train(70, 133, 1, 200, 42, 64)
		},
		"trains in narrow bands": func(f filterbank) {
			for first := 0; first < 64; first += 8 {
				f.train(first, 150+first, 2, 100, first, first+4)
			}
		},
		"a step amid trains": func(f filterbank) {
			f.train(0, 156, 2, 300, 0, 32)
			f.train(70, 156, 2, 300, 32, 64)
			f.step(5200, 1.3, 0, 64)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dms := "0:60:2"
			if name == "one train" { // whose highest sweep is under the widest boxcar
				dms = "0:30:2"
			}
			f := quiet(t, dms)
			f.add(5000, 24, 16, 15, 0, 64)
			want, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
			spoil(f)
			got, _ := search(t, f.PulseSearch, f.levels(t, 1000), 8, dirty)
			if len(got) != 1 || got[0].DM != 24 || math.Abs(float64(got[0].SNR-want[0].SNR)) > 1 {
				t.Errorf("found %+v, want %+v", got, want)
			}
		})
	}
}

func TestPulsesAndDriftsAreNeitherStepsNorTrains(t *testing.T) {
	pulsar := func(dm float64, width int, snr float64) func(filterbank) {
		return func(f filterbank) {
			for at := -900; at < int(f.Samples); at += 300 {
				f.add(at, dm, width, snr, 0, 64)
			}
		}
	}
	for name, add := range map[string]func(filterbank){
		"a drift":                     func(f filterbank) { f.scale(func(_, t int) float64 { return 1 + 2e-5*float64(t) }) },
		"the widest pulse":            func(f filterbank) { f.add(5000, 56, 256, 200, 0, 64) },
		"a pulse four times as wide":  func(f filterbank) { f.add(5000, 160, 1000, 200, 0, 64) },
		"a giant with a short sweep":  func(f filterbank) { f.add(5000, 3, 16, 3000, 0, 64) },
		"a pulsar with a short sweep": pulsar(1, 4, 200),
		"a pulsar in an eighth of the band": func(f filterbank) {
			for at := 100.0; at < float64(f.Samples); at += 301.3 {
				f.shine(gaussian, at, 21, 16, 40, 18, 26)
			}
		},
		"a wide pulsar with a short sweep": func(f filterbank) {
			for at := 400.0; at < 11000; at += 700 {
				f.shine(gaussian, at, 2, 100, 600, 0, 64)
			}
		},
		"a pulsar of narrow giants": pulsar(160, 4, 1000),
	} {
		f := quiet(t, "0:400:8")
		add(f)
		if found := f.trouble(4096); len(found.Steps) > 0 || slices.Max(found.Blanks) > 0 {
			t.Errorf("%s has steps at %v, or blanks", name, found.Steps)
		}
	}
}

func TestWhereTheBaselineIsFarTooHighIsUnseen(t *testing.T) {
	f := quiet(t, "0:30:2")
	blind := func() Stretches {
		return searcher(Work{f.PulseSearch, f.Batches[0], 4096, 8192}, f.levels(t, 4096), dirty).Blind(4096)
	}
	if got := blind(); got != nil {
		t.Errorf("the stretches %v of noise are unseen", got)
	}
	f.scale(func(_, t int) float64 { return 1 + 0.1*math.Sin(float64(t)*math.Pi/64) })
	var troughs Stretches
	for at := int64(4096 + 64); at < 8192; at += 128 {
		troughs = append(troughs, recipe.Range[int64]{From: at, To: at + 64})
	}
	if got := blind(); !slices.Equal(got, troughs) {
		t.Errorf("the stretches %v are unseen, want the troughs", got)
	}
}

// shape returns a pulse's height at some widths from its time.
type shape func(x float64) float64

func gaussian(x float64) float64 { return math.Exp(-4 * math.Ln2 * x * x) }

func scattered(x float64) float64 { return max(0, min(1, 8*x+1)) * math.Exp(-x) }

// shine multiplies the power of the channels [first, end) by a smooth pulse of about some S/N.
func (f filterbank) shine(s shape, at, dm, width, snr float64, first, end int) {
	height := snr * math.Sqrt(float64(len(f.power))/width/f.Shape) / float64(end-first)
	for c := first; c < end; c++ {
		middle := at + dm*f.Delays[c]
		for t := max(0, int(middle-3*width)); t < min(int(middle+8*width), int(f.Samples)); t++ {
			f.power[c].Values[t] *= float32(1 + height*s((float64(t)-middle)/width))
		}
	}
}

// trains adds one to each of some parts of the band, which need not end where strips do.
func (f filterbank) trains(s shape, bands int, width, snr float64) {
	for i, n := 0, len(f.power); i < bands; i++ {
		for at := float64(i * 41 % 100); at < float64(f.Samples); at += 120.3 + float64(i*37%100) {
			f.shine(s, at, 0, width, snr, i*n/bands, (i+1)*n/bands)
		}
	}
}

func TestABrightPulsarWithAShortSweepIsNoTrain(t *testing.T) {
	for name, c := range map[string]struct {
		shape          shape
		dm, width, snr float64
		sparks         bool
	}{
		"a third of its width":   {gaussian, 1, 16, 400, false},
		"narrow":                 {scattered, 0.4, 4, 200, false},
		"wide and scattered":     {scattered, 1.6, 48, 400, false},
		"among as bright sparks": {gaussian, 1.5, 16, 400, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const pulses, period = 40, 301.3
			f := noise(newSearch(t, recipe.Args{DMs: []float64{0, c.dm, 2 * c.dm, 60}, Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.008, CoherentStep: 400}}, 3*4096), 5)
			for i := range pulses {
				f.shine(c.shape, 100+period*float64(i), c.dm, c.width, c.snr, 0, 64)
				if c.sparks {
					f.shine(c.shape, 250+period*float64(i), 0, c.width, c.snr, 0, 64)
				}
			}
			got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
			if len(got) != pulses || slices.ContainsFunc(got, func(p signal.Pulse) bool { return p.DM != c.dm }) {
				t.Errorf("found %d pulses, want %d at DM %g: %+v", len(got), pulses, c.dm, got)
			}
		})
	}
}

func TestABrightPulseKeepsItsMiddleBesideATrainOfSparks(t *testing.T) {
	f := quiet(t, "0:60:1")
	f.shine(gaussian, 5000, 2, 16, 150, 0, 64)
	want, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
	for at := 0; at < int(f.Samples); at += 40 {
		if at < 4900 || at > 5100 {
			f.add(at, 0, 1, 24, 0, 64) // too faint for an outline, so marks leave them out
		}
	}
	got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
	if len(got) != 1 || got[0].DM != 2 || got[0].SNR < want[0].SNR/2 {
		t.Errorf("found %+v, want %+v", got, want)
	}
}

func TestAGiantInAPartOfTheBandLosesOnlyWhatATrainCrosses(t *testing.T) {
	f := quiet(t, "0:200:40")
	for at := 700.0; at < 11000; at += 1900 {
		f.shine(gaussian, at, 160, 16, 400, 0, 20)
	}
	want, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
	f.trains(gaussian, 1, 4, 200)
	got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
	if len(want) != 6 || !slices.EqualFunc(got, want, func(a, b signal.Pulse) bool { return a.DM == b.DM && a.SNR > 0.7*b.SNR }) {
		t.Errorf("found %+v, want %+v", got, want)
	}
}

// Their tails last longer where they are brighter, so what a blank leaves of them seems to sweep.
func TestSparksThatDecayAndSlopeGiveNoRow(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:4:0.05", Channels: 32, Average: 4, Searching: recipe.Searching{MaxWidth: 0.0005, CoherentStep: 400}}, 3*4096), 5)
	for i := range 30 {
		for c := range f.power {
			f.shine(scattered, float64(100+400*i), 0, 16, float64(2+i%7)*math.Pow(100, float64(c)/32)/12, c, c+1)
		}
	}
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) > 0 {
		t.Errorf("found %d pulses: %+v", len(got), got)
	}
}

func TestManyTrainsAtOnceGiveNoRow(t *testing.T) {
	for name, spoil := range map[string]func(filterbank){
		"one in each strip": func(f filterbank) {
			for first := 0; first < 64; first += 4 {
				f.train(first, 120+first*37%100, 2, 100, first, first+4)
			}
		},
		"three wide ones": func(f filterbank) { f.trains(gaussian, 3, 20, 200) },
		"two that keep in step": func(f filterbank) {
			for at := 50.0; at < float64(f.Samples); at += 210 {
				f.shine(gaussian, at, 0, 9, 200, 0, 22)
				f.shine(gaussian, at+8, 0, 9, 200, 22, 44)
			}
		},
		"nine with long tails": func(f filterbank) { f.trains(scattered, 9, 8, 100) },
		"five":                 func(f filterbank) { f.trains(gaussian, 5, 9, 200) },
		"seven":                func(f filterbank) { f.trains(gaussian, 7, 4, 100) },
		"thirteen":             func(f filterbank) { f.trains(gaussian, 13, 3, 200) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := quiet(t, "0:400:4")
			spoil(f)
			f.add(5000, 100, 16, 20, 0, 64)
			if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || got[0].DM != 100 {
				t.Errorf("found %d pulses, want only the burst: %+v", len(got), got)
			}
		})
	}
}

func TestNarrowTrainsThatKeepInStepGiveNoRow(t *testing.T) {
	f := quiet(t, "0:400:4")
	f.train(0, 150, 3, 100, 20, 24)
	f.train(2, 150, 3, 100, 24, 28)
	if got := f.table(t); len(got) > 0 {
		t.Errorf("found %d pulses", len(got))
	}
}
