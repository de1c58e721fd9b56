package pulse

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// sky is two cells of noise, the bursts that have been put in it, and a source of more.
type sky struct {
	filterbank
	random *rand.Rand
	bursts []burst
}

// burst fills the band. Its time is that in the highest channel.
type burst struct{ at, dm, width float64 }

func newSky(t *testing.T, seed uint64) *sky {
	args := recipe.Args{DMRange: "0:60:1", Channels: 64, Average: 32, Searching: recipe.Searching{MaxWidth: 0.002, CoherentStep: 400}}
	return &sky{filterbank: noise(newSearch(t, args, 2*4096), seed), random: rand.New(rand.NewPCG(seed, 77))}
}

// between returns a number whose logarithm is uniform.
func (s *sky) between(least, most float64) float64 {
	return least * math.Pow(most/least, s.random.Float64())
}

func (s *sky) addBurst(b burst, snr float64) {
	s.shine(gaussian, b.at, b.dm, b.width, snr, 0, len(s.power))
	s.bursts = append(s.bursts, b)
}

func (s *sky) addTrain(from, period, width, snr float64, first, end int) {
	for at := from; at < float64(s.Samples); at += period {
		s.shine(gaussian, at, 0, width, snr, first, end)
	}
}

// outcome counts the bursts that have a row, those that lie in an unseen stretch instead, and the rows of no burst.
type outcome struct{ listed, unseen, spurious int }

func (s *sky) search(t *testing.T) (o outcome, unseen Stretches) {
	rows, _, unseen := searchAndUnseen(t, s.PulseSearch, s.levels(t, 4096), 8, dirty)
	for _, b := range s.bursts {
		at := b.at + b.dm*s.ReferenceDelay
		others := slices.DeleteFunc(slices.Clone(rows), func(p signal.Pulse) bool {
			return math.Abs((p.Time-s.Origin)/s.Interval-at) < 2*b.width && math.Abs(p.DM-b.dm)*s.BottomDelay < 4*b.width
		})
		switch {
		case len(others) < len(rows):
			o.listed++
		case len(recipe.Meeting(unseen, int64(at-b.width), int64(at+b.width))) > 0:
			o.unseen++
		}
		rows = others
	}
	o.spurious = len(rows)
	return o, unseen
}

func TestABurstThatCrossesANarrowSparkIsListed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, channels := newSky(t, seed), 1<<(seed%4)
		b, first := burst{3900, s.between(30, 55), s.between(4, 16)}, s.random.IntN(64-channels)
		s.addBurst(b, 20)
		s.shine(gaussian, b.at+b.dm*s.Delays[first+channels/2], 0, s.between(2, 12), s.between(60, 1000), first, first+channels)
		if got, _ := s.search(t); got != (outcome{listed: 1}) {
			t.Errorf("seed %d gives %+v", seed, got)
		}
		if seed < 4 {
			s.table(t)
		}
	}
}

func TestBurstsLikeTheTrainsAroundThemAreListedOrUnseen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSky(t, seed)
		for _, period := range []float64{313, 517, 734} {
			s.addTrain(period*s.random.Float64(), period, 16, 80, 0, 64)
		}
		for at := 400.0; at < 8000; at += s.between(700, 1000) {
			s.addBurst(burst{at, 8, 16}, 80)
		}
		if got, _ := s.search(t); got.listed+got.unseen < len(s.bursts) || got.listed < got.unseen || got.spurious > 0 {
			t.Errorf("seed %d: %d bursts give %+v", seed, len(s.bursts), got)
		}
	}
}

func TestTrainsInStepGiveNoRowAndHideNoBurstInSilence(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newSky(t, seed)
		trains, channels, width, period := 2+int(seed%3), 4+s.random.IntN(9), s.between(3, 16), s.between(300, 3000)
		first, at := s.random.IntN(64-trains*channels), 50.0
		for i := range trains {
			s.addTrain(at, period, width, s.between(40, 200), first+i*channels, first+(i+1)*channels)
			at += width * s.between(0.8, 2)
		}
		s.addBurst(burst{s.between(3000, 6000), 50, 8}, 20)
		if got, _ := s.search(t); got.listed+got.unseen != 1 || got.spurious > 0 {
			t.Errorf("seed %d gives %+v", seed, got)
		}
	}
}

func TestFaintTrainsInStepGiveNoRowWhereAFaintPulsarIsListed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		trains, pulsar := newSky(t, seed), newSky(t, seed)
		for i := range 3 {
			trains.addTrain(200+14*float64(i), 410, 10, 5, 4+20*i, 24+20*i)
		}
		if got := trains.table(t); len(got) > 0 {
			t.Errorf("seed %d: the trains give %+v", seed, got)
		}
		for at := 200.0; at < 8000; at += 410 {
			pulsar.addBurst(burst{at, 7, 10}, 15)
		}
		if got := pulsar.table(t); len(got) != len(pulsar.bursts) {
			t.Errorf("seed %d: %d pulses give %d rows", seed, len(pulsar.bursts), len(got))
		}
	}
}

func TestTrainsWhoseSpectraOverlapGiveNoRow(t *testing.T) {
	t.Parallel()
	square := func(x float64) float64 { return map[bool]float64{true: 1}[math.Abs(x) < 0.5] }
	for seed := range uint64(6) {
		s := newSky(t, seed)
		for i, period := range []float64{313, 517, 734} {
			for at := period * s.random.Float64(); at < float64(s.Samples); at += period {
				for c := range s.power {
					spectrum := gaussian(float64(c-10-22*i) / 24)
					s.shine([]shape{square, gaussian}[seed%2], at, 0, 30, spectrum*float64(3+4*seed), c, c+1)
				}
			}
		}
		if got := s.table(t); len(got) > 0 {
			t.Errorf("seed %d gives %+v", seed, got)
		}
	}
}

// Each impulse is listed at a DM that sweeps by a few samples.
func TestTrainsThatAreASampleApartGiveNoRow(t *testing.T) {
	t.Parallel()
	s := newSky(t, 1)
	s.train(200, 410, 2, 60, 10, 20)
	s.train(201, 410, 2, 60, 20, 30)
	var broken error
	if got, _ := s.search(t); got.spurious > 0 {
		broken = fmt.Errorf("found %d pulses", got.spurious)
	}
	knownbug.Expect(t, "Trains of impulses that keep in step can give a false pulse in a search", broken)
}

func TestAFaintBurstThatABrightOneExplainsIsUnseen(t *testing.T) {
	t.Parallel()
	for _, at := range []float64{2000, 4050} { // the second has its blocks sifted together
		s := newSky(t, 1)
		s.addBurst(burst{at + 100, 10, 8}, 100)
		s.addBurst(burst{at, 58, 8}, 16)
		if got, _ := s.search(t); got != (outcome{listed: 1, unseen: 1}) {
			t.Errorf("at %g they give %+v", at, got)
		}
	}
}

func TestBurstsInCleanNoiseLeaveNothingUnseen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSky(t, seed)
		for at := 500.0; at < 7000; at += 1500 {
			s.addBurst(burst{at, s.between(20, 55), s.between(2, 16)}, s.between(12, 40))
		}
		if got, unseen := s.search(t); got != (outcome{listed: len(s.bursts)}) || len(unseen) > 0 {
			t.Errorf("seed %d gives %+v, and leaves %v unseen", seed, got, unseen)
		}
	}
}

func TestACellWhoseNoiseIsSwollenIsUnseen(t *testing.T) {
	t.Parallel()
	s := newSky(t, 1)
	s.scale(func(_, t int) float64 {
		if t >= 4096 && s.random.IntN(20) == 0 {
			return 4
		}
		return 1
	})
	s.addBurst(burst{6000, 40, 8}, 12)
	if got, unseen := s.search(t); got != (outcome{unseen: 1}) || unseen[0].From < 4000 {
		t.Errorf("found %+v, with %v unseen", got, unseen)
	}
}

func TestCoarsenedStretchesCoverAllAndKeepTheWidestSpaces(t *testing.T) {
	all := Stretches{{From: 100, To: 110}, {From: 0, To: 5}, {From: 3, To: 9}, {From: 12, To: 20}, {From: 111, To: 112}, {From: 50, To: 60}}
	want := Stretches{{From: 0, To: 20}, {From: 50, To: 60}, {From: 100, To: 112}}
	if got := all.Coarsened(3); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
