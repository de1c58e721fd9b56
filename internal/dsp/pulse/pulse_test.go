package pulse

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft/ffttest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

func TestKernelsAreCurrent(t *testing.T) { ffttest.Current(t) }
func TestOtherWidths(t *testing.T)       { ffttest.OtherWidths(t, "Interference|Sifter") }

// filterbank is made-up power for a search, by channel. Weights are nil where all are 1.
type filterbank struct {
	*recipe.PulseSearch
	power []Power
}

// newSearch returns a search of so many samples, in 64 MHz at 1400 MHz unless the input is changed.
func newSearch(t testing.TB, args recipe.Args, samples int64, change ...func(*signal.Meta)) *recipe.PulseSearch {
	t.Helper()
	args.Op = recipe.Search
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples * int64(args.Channels*args.Average), NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 64, Rate: 64e6}
	for _, change := range change {
		change(&m)
	}
	r, err := recipe.Resolve(args, m, nil)
	if err != nil {
		t.Fatal(err)
	}
	return r.Search
}

// noise returns independent samples of the search's own gamma distribution.
func noise(s *recipe.PulseSearch, seed uint64) filterbank {
	s.Correlation = 0
	f, gamma := filterbank{s, make([]Power, len(s.Delays))}, distuv.Gamma{Alpha: s.Shape, Beta: math.Sqrt(s.Shape), Src: rand.NewPCG(seed, 1)}
	for c := range f.power {
		f.power[c].Values = make([]float32, s.Samples)
		for t := range f.power[c].Values {
			f.power[c].Values[t] = float32(gamma.Rand())
		}
	}
	return f
}

// add puts a square pulse of some S/N in the channels [first, end).
func (f filterbank) add(start int, dm float64, width int, snr float64, first, end int) {
	height := float32(snr * math.Sqrt(float64(len(f.power))/float64(width)) / float64(end-first))
	for c := first; c < end; c++ {
		from := start + int(dm*f.Delays[c]+0.5)
		for t := max(0, from); t < min(from+width, int(f.Samples)); t++ {
			f.power[c].Values[t] += height
		}
	}
}

// weigh gives some samples of the channels [first, end) a weight.
func (f filterbank) weigh(from, to int, weight float32, first, end int) {
	for c := first; c < end; c++ {
		p := &f.power[c]
		if p.Weights == nil {
			p.Weights = slices.Repeat([]float32{1}, len(p.Values))
		}
		for t := from; t < to; t++ {
			if p.Weights[t] = weight; weight == 0 {
				p.Values[t] = 0
			}
		}
	}
}

func (f filterbank) scale(gain func(channel, t int) float64) {
	for c, p := range f.power {
		for t := range p.Values {
			p.Values[t] *= float32(gain(c, t))
		}
	}
}

// levels makes them so many samples at a time.
func (f filterbank) levels(t testing.TB, each int64) reference.Levels {
	l := reference.Levels{Undispersed: make([]int32, f.Samples), Lost: make([]uint32, f.Samples)}
	for range f.power {
		l.Channels = append(l.Channels, make([]int16, f.Samples))
	}
	f.fillLevels(t, l, each)
	return l
}

func (f filterbank) fillLevels(t testing.TB, l reference.Levels, each int64) {
	g, first, marks := f.measured(each)
	channels := make([]Channel, len(f.power))
	for c := range channels {
		channels[c].Cells = slices.Clone(first[c].Cells)
	}
	for cell, samples := range g.Cells {
		disturbed := Disturbed(g, first, cell)
		if len(disturbed) > 0 {
			Mark(f.PulseSearch, first, disturbed, cell, samples.From, marks[samples.From:samples.To])
		}
		for c := range f.power {
			if first[c].Silent(g, cell) {
				channels[c].Cells[cell] = Moments{}
			} else if slices.Contains(disturbed, c) {
				var quiet Quiet
				all := inParts(samples, each, func(from, to int64) Moments {
					all, part := first[c].Remeasure(g, from, from, marks[from:to])
					quiet.Add(part)
					return all
				})
				channels[c].Cells[cell] = quiet.Noise(all)
			}
		}
	}
	for from := int64(0); from < f.Samples; from += each {
		to := min(from+each, f.Samples)
		for c := range channels {
			channels[c].Power, channels[c].Levels = first[c].Part(from, to), l.Channels[c][from:to]
		}
		if err := MakeLevels(g, channels, from, marks[from:to], l.Undispersed[from:to]); err != nil {
			t.Fatal(err)
		}
		for t, loss := range Losses(g, channels, from, marks[from:to]) {
			l.Lost[from+int64(t)] = uint32(loss)
		}
	}
}

// inParts measures a cell in parts of at most each samples.
func inParts(c Cell, each int64, part func(from, to int64) Moments) (all Moments) {
	for from := c.From; from < c.To; from += each {
		all.Add(part(from, min(c.To, from+each)))
	}
	return all
}

func (f filterbank) measure(g Grid, blanks []uint16, each int64) []Channel {
	channels := make([]Channel, len(f.power))
	for c, p := range f.power {
		channels[c].Power = p
	}
	Blank(f.PulseSearch, channels, blanks)
	for i := range channels {
		c := &channels[i]
		for _, cell := range g.Cells {
			c.Cells = append(c.Cells, inParts(cell, each, func(from, to int64) Moments { return Measure(c.Part(from, to), from) }))
		}
	}
	return channels
}

// trouble returns that of all the cells together. No coherent DM has spread these filterbanks' impulses.
func (f filterbank) trouble(each int64) Trouble {
	s, all := f.PulseSearch, Trouble{Blanks: make([]uint16, f.Samples), Marks: make([]byte, f.Samples)}
	regular := Cut(s, 0, f.Samples, nil)
	channels := f.measure(regular, nil, each)
	for cell := range f.Cells() {
		from, to := OutlineSamples(s, cell)
		o := Outline(slices.Collect(slices.Chunk(make([]Point, Strips(s)*int(to-from)), int(to-from))))
		o.Draw(regular, channels, int(cell), from)
		found, _ := FindTrouble(s, cell, 0, func(strip int, points []Point) error { copy(points, o[strip]); return nil })
		all.Steps = append(all.Steps, found.Steps...)
		copy(all.Blanks[regular.Cells[cell].From:], found.Blanks)
		copy(all.Marks[regular.Cells[cell].From:], found.Marks)
	}
	return all
}

// measured returns the cells, the channels as they are first measured in those, and the first marks.
func (f filterbank) measured(each int64) (Grid, []Channel, []byte) {
	found := f.trouble(each)
	g := Cut(f.PulseSearch, 0, f.Samples, found.Steps)
	return g, f.measure(g, found.Blanks, each), found.Marks
}

func dirty(bytes int) []byte { return fft.AlignedCopy(slices.Repeat([]byte{0x55}, bytes)) }

// searcher has only the levels that its work says it needs.
func searcher(w Work, l reference.Levels, scratch func(int) []byte) *Searcher {
	s := NewSearcher(w, scratch)
	for i := range s.groups {
		from, to := w.Needs(i)
		from, to = min(max(from, 0), w.Samples), min(max(to, 0), w.Samples)
		first, end := GroupChannels(w.PulseSearch, i)
		for c, z := range l.Channels[first:end] {
			g := &s.groups[i]
			copyShared(g.from(c, g.first), g.first, z[from:to], from)
		}
	}
	losses := make([]Loss, len(l.Lost))
	for t, lost := range l.Lost {
		losses[t] = Loss(lost)
	}
	s.SetUndispersed(0, l.Undispersed, losses)
	return s
}

// search makes the table with so many blocks in each piece of work. With several, it joins all the batches.
func search(t testing.TB, s *recipe.PulseSearch, l reference.Levels, blocks int64, scratch func(int) []byte) ([]signal.Pulse, recipe.Unlisted) {
	rows, unlisted, _ := searchAndUnseen(t, s, l, blocks, scratch)
	return rows, unlisted
}

func searchAndUnseen(t testing.TB, s *recipe.PulseSearch, l reference.Levels, blocks int64, scratch func(int) []byte) (_ []signal.Pulse, unlisted recipe.Unlisted, unseen Stretches) {
	sifter, each := NewSifter(s), blocks*recipe.SearchBlock
	for from := -s.Lead; from < s.Samples; from += each {
		w := searcher(Work{s, recipe.Batch{To: len(s.DMs)}, from, from + each}, l, scratch)
		for block := from; block < min(from+each, s.Samples); block += recipe.SearchBlock {
			for _, batch := range s.Batches {
				if blocks == 1 {
					w = searcher(Work{s, batch, from, from + each}, l, scratch)
				}
				found, err := w.Search(batch, block)
				if err != nil {
					t.Fatal(err)
				}
				sifter.Add(found.Pulses, from)
				unseen = slices.Concat(unseen, found.Unseen, w.Blind(block))
				if unlisted.Rejected += int64(found.Rejected); found.Crowded {
					unlisted.CrowdedBlocks++
				}
			}
		}
	}
	rows, full := sifter.Table()
	unlisted.Full = full
	return rows, unlisted, recipe.Joined(append(unseen, sifter.TakeUnseen()...), 0)
}

// awkward returns filterbanks with every kind of trouble, by name.
func awkward(t *testing.T) map[string]filterbank {
	troubled := func(args recipe.Args, samples int64, change ...func(*signal.Meta)) filterbank {
		f := noise(newSearch(t, args, samples, change...), uint64(samples))
		n, end := len(f.power), int(samples)
		low, high := f.DMs[len(f.DMs)/3], f.DMs[len(f.DMs)-1]
		f.add(end/3, low, 1, 14, 0, n)
		f.add(end/12, low, 4, 20, 0, n)
		f.add(min(recipe.SearchBlock, end/2)-3, high, 8, 25, 0, n)
		f.add(2*end/3, low, 40, 300, n/2, n)
		f.add(-2, high, 6, 20, 0, n)
		f.add(end-20, high, 6, 40, 0, n)
		f.add(end/5, 0, 2, 60, 0, (n+1)/2)
		f.add(end/7, 0, 30, 12, n/3, n/3+1)
		f.add(end/9, 0, 20, 15, n/2, n/2+n/30)
		f.LeastMean = 0 // as for floats, since only they can give such powers
		f.scale(func(c, t int) float64 {
			return math.Pow(10, float64(c%7*9-30)) * (1 + float64(t)*float64(f.Cells()-1)*4e-6)
		})
		f.weigh(end/2+30, end/2+90, 0.3, 0, n)
		f.weigh(end/2+90, end/2+130, 0, 0, n)
		f.weigh(0, end, 0, n/8, n/4)
		f.weigh(end/4, 3*end/4, 0, 0, n/8)
		return f
	}
	recorded := func(channels int) func(*signal.Meta) {
		return func(m *signal.Meta) {
			m.NChan, m.Samples, m.Rate, m.BWMHz = channels, m.Samples/int64(channels), m.Rate/float64(channels), -m.BWMHz
		}
	}
	crowded := troubled(recipe.Args{DMRange: "20:30:2", Channels: 16, Average: 64, Searching: recipe.Searching{MaxWidth: 4e-5, Most: 50, Sigma: 5}}, 9000)
	for start := 100; start < 4000; start += 40 {
		for c, p := range crowded.power {
			p.Values[start+int(24*crowded.Delays[c]+0.5)] *= 3
		}
	}
	sparks := troubled(recipe.Args{DMRange: "0:200:2", Channels: 64, Average: 64, Searching: recipe.Searching{MaxWidth: 0.001}}, 21000, func(m *signal.Meta) { m.Coding = signal.Complex64 })
	sparks.scale(func(c, t int) float64 {
		switch {
		case t > 3500 && t < 8300:
			return 1e-12
		case t < 12000 && t%300 < 3, t%2500 < 3, t > 17000 && t%1900 < 9 && c > 40:
			return 20
		}
		return 1
	})
	stepped := troubled(recipe.Args{DMRange: "0:200:4", Channels: 64, Average: 64, Searching: recipe.Searching{MaxWidth: 0.001, ZeroDM: true}}, 17000)
	stepped.step(4090, 1.5, 0, 64)
	stepped.step(4400, 0.8, 0, 64)
	stepped.step(10000, 1.2, 40, 56)
	stepped.train(12000, 170, 2, 200, 16, 35)
	stepped.train(11000, 230, 5, 200, 44, 48)
	pulsar := noise(newSearch(t, recipe.Args{DMRange: "0:60:1", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 9000), 7)
	for at := 100.0; at < 9000; at += 301.3 {
		pulsar.shine(gaussian, at, 1, 12, 20+at/20, 0, 64)
	}
	overlapping := noise(newSearch(t, recipe.Args{DMRange: "0:60:4", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 9000), 8)
	overlapping.trains(scattered, 7, 4, 100)
	overlapping.shine(gaussian, 3000, 8, 6, 200, 0, 64)
	return map[string]filterbank{
		"a short sweep":          pulsar,
		"trains that overlap":    overlapping,
		"steps and trains":       stepped,
		"sparks and a dropout":   sparks,
		"plain":                  troubled(recipe.Args{DMRange: "0:200:2", Channels: 64, Average: 64, Searching: recipe.Searching{MaxWidth: 0.004}}, 13000),
		"zero DM":                troubled(recipe.Args{DMRange: "0:60:1.5", Channels: 128, Average: 16, Searching: recipe.Searching{MaxWidth: 0.001, ZeroDM: true}}, 8301),
		"batches":                troubled(recipe.Args{DMRange: "5:40:0.03", Channels: 16, Average: 16, Searching: recipe.Searching{MaxWidth: 1e-5, CoherentStep: 20}}, 4500),
		"sweep past the end":     troubled(recipe.Args{DMRange: "0:300:7", Channels: 32, Average: 4, Searching: recipe.Searching{MaxWidth: 1e-3, CoherentStep: 300}}, 12000),
		"a short last group":     troubled(recipe.Args{DMs: []float64{90, 3, 41.5}, Channels: 25, Average: 8, Searching: recipe.Searching{KeepInterference: true}}, 10000, recorded(25)),
		"one channel":            troubled(recipe.Args{DMs: []float64{10, 11}, Channels: 1, Average: 64, Searching: recipe.Searching{Sigma: 4}}, 5000),
		"many channels, briefly": troubled(recipe.Args{DMRange: "0:400:10", Channels: 1024, Average: 4}, 700),
		"crowded":                crowded,
	}
}

func TestLevelsAreTheRoundedOnesOfFloat64(t *testing.T) {
	for name, f := range awkward(t) {
		f.ZeroDM = false
		got, outliner := f.levels(t, 1000), reference.NewOutliner(f.PulseSearch, 0)
		each := func(take func(c int, power, weights []float64)) {
			for c, p := range f.power {
				power, weights := make([]float64, f.Samples), slices.Repeat([]float64{1}, int(f.Samples))
				for i, v := range p.Values {
					if power[i] = float64(v); p.Weights != nil {
						weights[i] = float64(p.Weights[i])
					}
				}
				take(c, power, weights)
			}
		}
		each(outliner.Add)
		outliner.Find()
		marker := reference.NewMarker(outliner)
		each(marker.Measure)
		if marker.Disturbed() {
			each(marker.Add)
		}
		marker.Mark()
		if !slices.EqualFunc(got.Lost, marker.Lost(), func(a, b uint32) bool { return uint32(Loss(a).strips()) == b }) {
			t.Errorf("%s: other samples are lost than the reference's", name)
		}
		each(func(c int, power, weights []float64) {
			want, _ := marker.UnroundedLevels(c, power, weights)
			for i, z := range got.Channels[c] {
				if math.Abs(float64(z)-want[i]) > 0.501 {
					t.Fatalf("%s: level %d of channel %d is %d, want %g", name, i, c, z, want[i])
				}
			}
		})
	}
}

func TestSeriesAndPulsesEqualTheReferencesHoweverTheyAreCut(t *testing.T) {
	for name, f := range awkward(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, definition := f.levels(t, 777), reference.NewSearch(f.PulseSearch)
			for coherent := range f.Filterbank.Results {
				if err := definition.Add(t.Context(), coherent, l); err != nil {
					t.Fatal(err)
				}
			}
			want, wantUnlisted := definition.Table()
			if crowded := name == "crowded"; len(want) == 0 || wantUnlisted.Full != crowded || crowded && wantUnlisted.CrowdedBlocks == 0 {
				t.Errorf("the case gives %d pulses and %+v, and so does not test what it should", len(want), wantUnlisted)
			}
			same := func(a, b signal.Pulse) bool {
				return math.Abs(a.Time-b.Time) < 1e-12 && math.Abs(a.Width-b.Width) < 1e-15 && a.DM == b.DM && a.SNR == b.SNR && a.Crowded == b.Crowded
			}
			for _, blocks := range []int64{1, 2, 8} {
				if got, unlisted := search(t, f.PulseSearch, l, blocks, dirty); !slices.EqualFunc(got, want, same) || unlisted != wantUnlisted {
					t.Errorf("%d blocks at a time give\n%+v and %+v, want\n%+v and %+v", blocks, got, unlisted, want, wantUnlisted)
				}
			}
			block := (f.Samples - 1) / recipe.SearchBlock / 2 * recipe.SearchBlock
			for _, batch := range f.Batches {
				err := searcher(Work{f.PulseSearch, batch, block, block + recipe.SearchBlock}, l, dirty).Series(batch, block, func(trial int, got []int32) {
					want := definition.Series(l, trial, int(block), recipe.SearchBlock+f.Widest)
					if !slices.EqualFunc(got[:len(want)], want, func(a int32, b int) bool { return int(a) == b }) {
						t.Fatalf("the series of trial %d differs", trial)
					}
				})
				if err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// Equal levels make every kind of tie, and the greatest sums.
func TestTiesAndSaturatedLevels(t *testing.T) {
	for _, level := range []int16{recipe.MostLevel, -recipe.MostLevel} {
		s := newSearch(t, recipe.Args{DMRange: "0:2:1", Channels: 4096, Average: 1, Searching: recipe.Searching{MaxWidth: 1024 * 64e-6, KeepInterference: true}}, 2100)
		l := reference.Levels{Channels: slices.Repeat([][]int16{slices.Repeat([]int16{level}, 2100)}, 4096), Undispersed: make([]int32, 2100)}
		definition := reference.NewSearch(s)
		if err := definition.Add(t.Context(), 0, l); err != nil {
			t.Fatal(err)
		}
		want, _ := definition.Table()
		got, _ := search(t, s, l, 1, dirty)
		if len(want) > 0 != (level > 0) || !slices.EqualFunc(got, want, func(a, b signal.Pulse) bool { return a.SNR == b.SNR && a.DM == b.DM && math.Abs(a.Time-b.Time) < 1e-12 }) {
			t.Errorf("levels of %d give %+v, want %+v", level, got, want)
		}
	}
}

func TestNoDelayIsOutByMoreThanASampleAndAQuarter(t *testing.T) {
	s := newSearch(t, recipe.Args{DMRange: "0:2000:1.7", Channels: 4096, Average: 8}, 1000, func(m *signal.Meta) { m.BWMHz, m.Rate = 400, 400e6 })
	for _, dm := range s.DMs {
		for group := range Groups(s) {
			u := delaysOf(s, group)
			offset, slope := u.line(dm)
			for c := range u {
				if delay := offset + u.along(slope, c); math.Abs(float64(delay)-dm*u[c]) > 1.25 || delay < 0 {
					t.Fatalf("at DM %g a delay of %g is taken as %d", dm, dm*u[c], delay)
				}
			}
		}
	}
}

func TestTheSelfCheckFindsAWrongDelay(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:200:10", Channels: 64, Average: 64}, 5000), 1)
	f.add(1000, 200, 2, 30, 0, 64)
	l := f.levels(t, 5000)
	// The first row is in the trial that this block checks whole, and the last is in the pulse's.
	for _, last := range []bool{false, true} {
		s := searcher(Work{f.PulseSearch, f.Batches[len(f.Batches)-1], 0, recipe.SearchBlock}, l, dirty)
		rows := s.groups[3].rows
		if last {
			rows = rows[len(rows)-1:]
		}
		rows[0].steps[6] -= 2
		if _, err := s.Search(s.Batch, 0); !errors.Is(err, errs.Corrupt) {
			t.Errorf("with a wrong delay (last: %t) the search gave %v", last, err)
		}
	}
}

func TestInterferenceGivesNoPulseAndHidesNone(t *testing.T) {
	const channels, samples = 256, 16384
	for name, spoil := range map[string]func(filterbank){
		"none": func(filterbank) {},
		"impulses": func(f filterbank) {
			for i := range 20 {
				f.add(300+800*i, 0, 1+i*i/4, float64(6+5*i), 0, channels)
			}
		},
		"impulses in half the band": func(f filterbank) {
			for i := range 20 {
				f.add(300+800*i, 0, 1+i, float64(101-5*i), 0, channels/2)
			}
		},
		"flickering channels": func(f filterbank) {
			for i := range 20 {
				f.add(800*i, 0, 1+i*i, 30, 50+i%3*70, 51+i%3*70+i%2)
			}
		},
		"a flickering band": func(f filterbank) {
			for i := range 30 {
				f.add(200+500*i, 0, 150, float64(9+i%3*10), 100, 108)
			}
		},
		"a step in gain": func(f filterbank) { f.scale(func(_, t int) float64 { return 1 + 0.05*float64(t/13000) }) },
		"a ripple in gain": func(f filterbank) {
			f.scale(func(_, t int) float64 { return 1 + 0.02*math.Sin(float64(t)/1000) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := noise(newSearch(t, recipe.Args{DMRange: "0:300:1", Channels: channels, Average: 4, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 300}}, samples), 5)
			spoil(f)
			f.add(3000, 200, 8, 15, 0, channels)
			got, unlisted := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
			if len(got) != 1 || got[0].DM != 200 || got[0].SNR < 10 || unlisted.CrowdedBlocks > 0 || unlisted.Rejected > 0 == (name == "none" || name == "a step in gain") {
				t.Errorf("found %+v and %+v, want only the burst", got, unlisted)
			}
		})
	}
}

func TestARippleInGainHidesNoNarrowPulseAndExcusesNoSpark(t *testing.T) {
	const channels, pulses = 256, 8
	f := noise(newSearch(t, recipe.Args{DMRange: "0:100:1", Channels: channels, Average: 4, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 300}}, 16384), 5)
	f.scale(func(_, t int) float64 { return 1 + 0.02*math.Sin(float64(t)/300) })
	for i := range pulses {
		f.add(300+1700*i, 80, 4, 15, 0, channels)
		f.add(1000+1700*i, 0, 2, 15, 0, channels)
	}
	got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty)
	if len(got) != pulses || slices.ContainsFunc(got, func(p signal.Pulse) bool { return p.DM != 80 }) {
		t.Errorf("found %+v, want %d pulses at DM 80", got, pulses)
	}
}

// What transforms leave amid zeros is rounding, which depends on how the job is cut.
func TestADropoutOfZerosHasNoLevels(t *testing.T) {
	for _, coding := range []signal.Coding{signal.ComplexInt8, signal.Complex64} {
		t.Run(fmt.Sprint(coding.Bits), func(t *testing.T) {
			args := recipe.Args{DMRange: "0:10:1", Channels: 64, Average: 4, Searching: recipe.Searching{MaxWidth: 0.0005}}
			f := noise(newSearch(t, args, 5*4096, func(m *signal.Meta) { m.Coding = coding }), 5)
			f.scale(func(_, t int) float64 { return map[bool]float64{true: 1e-12, false: 1}[t >= 4000 && t < 17000] })
			if slices.ContainsFunc(f.levels(t, 4096).Channels[7][4000:17000], func(level int16) bool { return level != 0 }) {
				t.Error("the dropout has levels")
			}
		})
	}
}

func TestANarrowBandIsListedIfItIsDispersed(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:300:1", Channels: 256, Average: 4, Searching: recipe.Searching{MaxWidth: 0.001, CoherentStep: 300}}, 8192), 5)
	f.add(3000, 200, 8, 15, 100, 110)
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) == 0 || math.Abs(got[0].DM-200) > 30 {
		t.Errorf("found %+v", got)
	}
}

func TestStrongOrLongInterferenceLeavesOnlyTheBurst(t *testing.T) {
	const channels = 256
	every := func(step, width int, snr float64, first, end int) func(filterbank) {
		return func(f filterbank) {
			for start := 200 % step; start < 8000; start += step {
				f.add(start, 0, width, snr, first, end)
			}
		}
	}
	for name, spoil := range map[string]func(filterbank){
		"a train of impulses":          every(156, 2, 400, 0, channels),
		"a train in half the band":     every(156, 2, 400, 0, channels/2),
		"a weaker train":               every(156, 2, 40, 0, channels),
		"one bright spark":             func(f filterbank) { f.add(1000, 0, 16, 3000, 0, channels) },
		"a spark across the burst":     func(f filterbank) { f.add(3500, 0, 16, 3000, 0, channels) },
		"a spark in half the band":     func(f filterbank) { f.add(1000, 0, 16, 3000, 0, channels/2) },
		"long, in a tenth of the band": every(500, 150, 9, 100, 126),
		"long, in a fifth of the band": every(500, 150, 9, 100, 151),
		"long, in a third of the band": every(500, 150, 9, 100, 185),
		"long, in half of the band":    every(500, 150, 9, 100, 228),
		"long, in two bands":           func(f filterbank) { every(500, 150, 9, 20, 40)(f); every(700, 100, 9, 200, 220)(f) },
		"sparks in different bands":    func(f filterbank) { f.add(500, 0, 16, 3000, 0, 100); f.add(1500, 0, 4, 3000, 80, channels) },
		"a dropout": func(f filterbank) {
			f.scale(func(_, t int) float64 { return map[bool]float64{true: 1e-12, false: 1}[t/300 == 4] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := noise(newSearch(t, recipe.Args{DMRange: "0:300:1", Channels: channels, Average: 4, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 300}}, 8192), 5)
			spoil(f)
			f.add(3000, 200, 8, 15, 0, channels)
			if got, unlisted := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || got[0].DM != 200 {
				t.Errorf("found %d: %+v and %+v, want only the burst", len(got), got, unlisted)
			}
		})
	}
}

func TestBrightNeighboursHideNoFaintPulse(t *testing.T) {
	for name, spoil := range map[string]func(filterbank){
		"trains of impulses in different bands": func(f filterbank) {
			for start := 0; start < 8000; start += 156 {
				f.add(start, 0, 2, 400, 0, 32)
				f.add(start+70, 0, 2, 400, 32, 64)
			}
		},
		"a step in gain": func(f filterbank) {
			f.scale(func(_, t int) float64 { return map[bool]float64{true: 1.7, false: 1}[t > 3100] })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := noise(newSearch(t, recipe.Args{DMRange: "0:300:2", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 8192), 5)
			spoil(f)
			f.add(3000, 200, 8, 15, 0, 64)
			if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); !slices.ContainsFunc(got, func(p signal.Pulse) bool { return p.DM == 200 && p.SNR < 20 }) {
				t.Errorf("found %+v, without the faint burst", got)
			}
		})
	}
}

// A pulse that saturates its channels gives a candidate on every track that crosses it, and each is summed again over all channels.
func TestAGiantPulseLeavesFewCandidatesToJudge(t *testing.T) {
	judged := func(snr float64) int64 {
		s := newSearch(t, recipe.Args{DMRange: "0:1000:1", Channels: 256, Average: 16}, 1<<14)
		f := noise(s, 1)
		f.add(6000, 300, 4, snr, 0, 256)
		rows, unlisted := search(t, s, f.levels(t, 2048), 8, dirty)
		if len(rows) != 1 {
			t.Fatalf("a pulse of S/N %g gave %+v", snr, rows)
		}
		return 1 + unlisted.Rejected
	}
	const few = 100
	if n := judged(30); n > few {
		t.Errorf("an ordinary pulse has %d candidates judged", n)
	}
	var broken error
	if n := judged(3000); n > few {
		broken = fmt.Errorf("a giant has %d candidates judged", n)
	}
	knownbug.Expect(t, "Very bright pulses slow a search", broken)
}

func TestAGiantPulseHidesNoFaintOneInItsCell(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:300:2", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 8192), 5)
	f.add(1000, 200, 16, 3000, 0, 64)
	f.add(2500, 200, 8, 15, 0, 64)
	if got, _ := search(t, f.PulseSearch, f.levels(t, 1000), 8, dirty); len(got) != 2 || got[0].DM != 200 || got[1].DM != 200 || got[1].SNR < 12 {
		t.Errorf("found %+v, want both", got)
	}
}

func TestAGiantPulseHidesNoFaintOneDuringItsSweep(t *testing.T) {
	for _, start := range []int{2600, 2900, 3300} {
		f := noise(newSearch(t, recipe.Args{DMRange: "0:300:2", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 8192), 5)
		f.add(start, 200, 16, 3000, 0, 64)
		f.add(3000, 200, 8, 15, 0, 64)
		if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 2 || got[0].DM != 200 || got[1].DM != 200 {
			t.Errorf("with a giant at %d, found %+v", start, got)
		}
	}
}

func TestAWidePulseInANarrowBandIsListedIfItIsTilted(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:300:1", Channels: 256, Average: 4, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 300}}, 8192), 5)
	for width := 30; width < 400; width += 30 { // with no sharp edges, it loses little when it is straightened
		f.add(3000-width/2, 20, width, 3, 100, 164)
	}
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || got[0].DM == 0 {
		t.Errorf("found %+v", got)
	}
}

func TestATrainOfSparksIsListedIfInterferenceIsKept(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:30:10", Channels: 64, Average: 16, Searching: recipe.Searching{MaxWidth: 0.001, KeepInterference: true}}, 4096), 5)
	for i := range 12 {
		f.add(100+300*i, 0, 2, 400, 0, 64)
	}
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 12 {
		t.Errorf("found %+v", got)
	}
}

func TestABrightPulseWithAShortSweepIsNotTakenForASpark(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:30:1", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 4096), 5)
	f.add(1000, 5, 45, 600, 0, 64)
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || got[0].DM != 5 {
		t.Errorf("found %+v", got)
	}
}

func TestAPulseWiderThanTheWidestBoxcarIsListedOnce(t *testing.T) {
	const channels = 128
	for _, c := range []struct {
		start, width int
		snr          float64
	}{{3000, 200, 300}, {4000, 200, 300}, {3000, 400, 40}, {3900, 400, 3000}} {
		f := noise(newSearch(t, recipe.Args{DMRange: "0:600:4", Channels: channels, Average: 32, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 600}}, 8192), 5)
		f.add(c.start, 300, c.width, c.snr, 0, channels)
		if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 {
			t.Errorf("%+v gives %+v, want one row", c, got)
		}
	}
}

func TestAPulseCutByTheStartIsListedAtItsDM(t *testing.T) {
	const channels = 128
	for _, start := range []int{-10, -100, -500} {
		f := noise(newSearch(t, recipe.Args{DMRange: "0:600:4", Channels: channels, Average: 32, Searching: recipe.Searching{MaxWidth: 0.004, CoherentStep: 600}}, 4096), 5)
		f.add(start, 300, 16, 100, 0, channels)
		if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || got[0].DM != 300 {
			t.Errorf("a pulse from sample %d gives %+v, want DM 300", start, got)
		}
	}
}

func TestASifterGivesWhatSiftingAllAtOnceDoes(t *testing.T) {
	s := newSearch(t, recipe.Args{DMRange: "0:100:1", Channels: 64, Average: 64, Searching: recipe.Searching{MaxWidth: 0.002, Most: 150}}, 100_000)
	random := rand.New(rand.NewPCG(3, 4))
	var hits []Hit
	for time := int64(0); time < s.Samples; time += 1 + random.Int64N(60) {
		hits = append(hits, Hit{Time: time, SNR: float64(7 + random.IntN(30)), Trial: random.Int32N(101), Width: 1 + random.Int32N(32)})
	}
	var kept []Hit
	for _, h := range slices.SortedFunc(slices.Values(hits), brighter) {
		if !slices.ContainsFunc(kept, func(b Hit) bool { return explains(s, b, h) }) {
			kept = append(kept, h)
		}
	}
	for _, s.Most = range []int{150, len(kept)} {
		sifter, held := NewSifter(s), 0
		for some := range slices.Chunk(hits, 7) {
			sifter.Add(some, some[len(some)-1].Time)
			held = max(held, len(sifter.undecided))
		}
		got, full := sifter.Table()
		if len(got) != s.Most || full != (s.Most < len(kept)) || held > len(hits)/10 {
			t.Fatalf("listed %d of %d, with full %t, and held %d of %d at once", len(got), len(kept), full, held, len(hits))
		}
		for _, h := range kept[:s.Most] {
			if !slices.Contains(got, h.row(s)) {
				t.Fatalf("%+v is missing", h)
			}
		}
	}
}

func TestABurstThatOutshinesItsWholeCellIsListed(t *testing.T) {
	f := noise(newSearch(t, recipe.Args{DMRange: "0:300:2", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002}}, 8192), 5)
	f.add(1000, 60, 16, 1e8, 0, 64)
	for width := 20; width < 100; width += 20 {
		f.add(1008-width/2, 60, width, 1e8/float64(width*width), 0, 64)
	}
	if got, _ := search(t, f.PulseSearch, f.levels(t, 4096), 8, dirty); len(got) != 1 || math.Abs(got[0].DM-60) > 10 {
		t.Errorf("found %+v", got)
	}
}
