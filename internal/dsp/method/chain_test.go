package method_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// These tests judge chains of jobs by physics: noise stays level, a job that moves
// nothing changes no weight, and a pulse is where its label says.

// link is a signal in a chain, as it would be stored.
type link struct {
	flowtest.Signal
	gaps []signal.Gap
}

// scan is noise of power 2 in channels of 1 MHz at 400 MHz, across each of which a DM of 1 sweeps 130 samples.
func scan(nchan int, samples int64, gaps ...signal.Gap) link {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.Complex64, Samples: samples, NChan: nchan, NPol: 1, FreqMHz: 400, BWMHz: float64(nchan), Rate: 1e6}
	random, values := rand.New(rand.NewPCG(1, 2)), make([]float32, 2*samples*int64(nchan))
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	for _, g := range gaps {
		g.Clear(signal.As[byte](values), m.Range(0, samples), 8)
	}
	return link{flowtest.Signal{Meta: m, Data: signal.As[byte](values)}, gaps}
}

func (l link) readGaps(_ context.Context, box signal.Box) ([]signal.Gap, error) {
	return signal.MergeGaps(signal.ClipGaps(nil, l.gaps, box)), nil
}

func (l link) values() []float32 {
	return signal.As[float32](l.Data[:l.Meta.Coding.BoxBytes(l.Meta.Range(0, l.Meta.Samples))])
}

func (l link) storedWeights() []float32 { return signal.As[float32](l.Data)[len(l.values()):] }

func (l link) weights(t *testing.T) []float32 {
	all := slices.Clone(l.storedWeights())
	if len(all) == 0 {
		all = slices.Repeat([]float32{1}, l.Meta.NChan*int(l.Meta.Samples))
	}
	if err := weight.Apply(t.Context(), l.Meta, l.readGaps, l.Meta.Range(0, l.Meta.Samples), all); err != nil {
		t.Fatal(err)
	}
	return all
}

// step is a job on a link. A filter's response is all ones.
type step struct {
	*recipe.Recipe
	inputs []flowtest.Signal
}

func (l link) resolve(args recipe.Args) (s step, err error) {
	var response *signal.Meta
	if s.inputs = []flowtest.Signal{l.Signal}; args.Op == recipe.Filter {
		response = &signal.Meta{Kind: signal.Voltage, Coding: signal.Float32, Samples: l.Meta.Samples, NChan: 1, NPol: 1}
		s.inputs = append(s.inputs, flowtest.Signal{Meta: *response, Data: signal.As[byte](slices.Repeat([]float32{1}, int(l.Meta.Samples)))})
	}
	if s.Recipe, err = recipe.Resolve(args, l.Meta, response); err == nil && len(l.gaps) > 0 {
		err = s.SetGaps(l.readGaps)
	}
	if err == nil && len(l.storedWeights()) > 0 {
		err = s.SetWeights()
	}
	if err == nil && s.NeedsDelays() {
		err = s.SetDelays(recipe.Delays{})
	}
	return s, err
}

func (s step) verify(t *testing.T, made link) error {
	report, err := reference.VerifyWithGaps(t.Context(), s.Recipe, 0, s.inputs[0].Read, s.inputs[len(s.inputs)-1].Read, made.Read, made.readGaps)
	if err != nil {
		t.Fatal(err)
	}
	return report.Err()
}

func (s step) run(t *testing.T) link { return s.runBy(t, &method.All[1], 3) }

// runBy returns the first result, by a method and about so many tasks.
func (s step) runBy(t *testing.T, m *method.Method, tasks int) link {
	t.Helper()
	shape := flow.Shape{Tasks: tasks, TaskMemory: 1 << 28}
	for _, in := range s.inputs {
		shape.Stored = append(shape.Stored, in.Boxes(50_000))
	}
	program, err := m.Program(s.Recipe, shape)
	if err != nil {
		t.Fatal(err)
	}
	var results []signal.Meta
	for _, result := range s.Results {
		results = append(results, result.Meta)
	}
	if s.Convolution != nil {
		program = declaring{program}
	}
	out, err := flowtest.Run(program, s.inputs, results, flowtest.Tamper{})
	if err != nil {
		t.Fatal(err)
	}
	l := link{Signal: out.Results[0]}
	for _, box := range out.Boxes[0] {
		gaps, err := weight.Inherited(t.Context(), s.Recipe, 0, box)
		if err != nil {
			t.Fatal(err)
		}
		l.gaps = signal.MergeGaps(append(l.gaps, gaps...))
	}
	return l
}

// then runs some jobs in turn, and verifies each.
func (l link) then(t *testing.T, jobs ...recipe.Args) link {
	t.Helper()
	for _, args := range jobs {
		s, err := l.resolve(args)
		if err != nil {
			t.Fatal(err)
		}
		l = s.run(t)
		if err := s.verify(t, l); err != nil {
			t.Fatalf("%+v, with gaps %+v: %v", args, l.gaps, err)
		}
	}
	return l
}

// expectLevel requires that a filterbank of noise has no sample further from 2 than its weight explains.
func (l link) expectLevel(t *testing.T) {
	t.Helper()
	averaged := 1e6 / l.Meta.Rate * l.Meta.ChannelBW()
	for i, w := range l.weights(t) {
		if v := float64(l.values()[i]); w > 0 && math.Abs(v/2-1) > 5/math.Sqrt(averaged*float64(w)) {
			t.Fatalf("noise of 2 is %.2f in sample %d, whose weight is %.2f; the gaps are %+v", v, i, w, l.gaps)
		}
	}
}

func dedisperse(dm float64, edges string) recipe.Args {
	return recipe.Args{Op: recipe.Dedisperse, DMs: []float64{dm}, Edges: edges}
}

var (
	byOnes       = recipe.Args{Op: recipe.Filter}
	thereAndBack = []recipe.Args{{Op: recipe.FFT}, {Op: recipe.IFFT}}
	detected     = recipe.Args{Op: recipe.Filter, Output: signal.Filterbank, Average: 2048}
)

const chained = 1 << 17

func TestAJobThatMovesNothingChangesNoWeight(t *testing.T) {
	raw := scan(2, chained, signal.Gap{Streams: 2, From: chained - 22_000, To: chained - 12_000}, signal.Gap{Streams: 1, From: 8000, To: 9000})
	filterbank, profile := dedisperse(100, recipe.Trim), dedisperse(100, recipe.Trim)
	filterbank.Output, filterbank.Channels, filterbank.Average = signal.Filterbank, 8, 16
	profile.Output, profile.Period, profile.Bins, profile.Subint = signal.Profile, 1e-3, 32, 0.01
	for _, first := range []recipe.Args{dedisperse(100, recipe.Trim), dedisperse(100, recipe.Wrap), filterbank, profile} {
		before := raw.then(t, first)
		routes := [][]recipe.Args{{byOnes}, thereAndBack}
		if !first.Output.Detected() {
			routes = append(routes, []recipe.Args{dedisperse(100, recipe.Wrap)})
		}
		for _, route := range routes {
			if after := before.then(t, route...); !slices.Equal(before.weights(t), after.weights(t)) || !first.Output.Detected() && !slices.Equal(before.gaps, after.gaps) {
				t.Errorf("a %s changed its weights by %s: its gaps %+v became %+v", before.Meta.Kind, route[0].Op, before.gaps, after.gaps)
			}
		}
	}
}

func TestAPartOfAProfileKeepsItsWeightsAndItsTime(t *testing.T) {
	fold := dedisperse(0, recipe.Pad)
	fold.Output, fold.Period, fold.Bins, fold.Subint = signal.Profile, 1e-3, 8, 0.01
	whole := scan(2, 95_000, signal.Gap{Stream: 1, Streams: 1, From: 75_000, To: 88_000}).then(t, fold)
	part := whole.then(t, recipe.Args{Op: recipe.FFT, Selection: recipe.Selection{From: "0.07", Band: "400:401"}}, recipe.Args{Op: recipe.IFFT})
	if want := whole.weights(t)[80+56:]; !slices.Equal(part.weights(t), want) || math.Abs(part.Meta.Folded-0.025) > 1e-9 {
		t.Errorf("its last 0.025 s has %g s, and weights %v for %v", part.Meta.Folded, part.weights(t), want)
	}
}

func TestWeightsThatCannotBeKeptAreRefused(t *testing.T) {
	power := scan(1, chained, signal.Gap{Streams: 1, From: 5000, To: 9000}).then(t, detected)
	if _, err := power.then(t, recipe.Args{Op: recipe.FFT}).resolve(recipe.Args{Op: recipe.FFT}); !errors.Is(err, errs.Invalid) {
		t.Errorf("the spectrum of a spectrum: got %v", err)
	}
	r, err := recipe.Resolve(byOnes, power.Meta, &signal.Meta{Coding: signal.Complex64, Samples: power.Meta.Samples, NChan: 1, NPol: 1})
	if err != nil || !errors.Is(r.SetWeights(), errs.Invalid) {
		t.Errorf("a complex response was not refused: %v", err)
	}
}

func TestNoiseStaysLevelThroughAnyChain(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for i := range 24 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			from := []int64{0, 9000, chained / 2, chained - 21_000, chained - 12_000}[random.IntN(5)]
			l := scan(1, chained, signal.Gap{Streams: 1, From: from, To: from + 12_000})
			for k := range 3 {
				l = l.then(t, dedisperse(float64(50*random.IntN(5)), []string{recipe.Trim, recipe.Wrap, recipe.Wrap}[random.IntN(3)]))
				if k == 0 && random.IntN(2) == 0 { // a gap that is not swept, as --zap-time leaves
					blank := signal.Gap{Streams: 1, From: l.Meta.Samples - 5000, To: l.Meta.Samples - 1000, Inherited: true}
					blank.Clear(l.Data, l.Meta.Range(0, l.Meta.Samples), 8)
					l.gaps = append(l.gaps, blank)
				}
			}
			l.then(t, detected).expectLevel(t)
		})
	}
}

func TestWrappingThereAndBackLosesOnlyTheGap(t *testing.T) {
	raw := scan(1, chained, signal.Gap{Streams: 1, From: 2000, To: 9000})
	if back := raw.then(t, dedisperse(200, recipe.Wrap), dedisperse(0, recipe.Wrap)); !slices.Equal(back.weights(t), raw.weights(t)) {
		t.Errorf("the gaps became %+v", back.gaps)
	}
}

func TestOtherChannelsOfVoltagesThatAreReferredToEachChannel(t *testing.T) {
	const nchan, n, dm, arrival = 4, 1 << 15, 20, 0.016
	own := dedisperse(dm, recipe.Trim)
	own.Reference = recipe.Channel
	fewer := detected
	fewer.Channels, fewer.Average = 1, 512
	scan(nchan, n, signal.Gap{Streams: nchan, From: 12_000, To: 17_000}).then(t, own, fewer).expectLevel(t)

	pulse, late := scan(nchan, n), func(mhz float64) float64 { return dm / 2.41e-4 * (1/(mhz*mhz) - 1.0/(400*400)) }
	for channel := range nchan {
		bins := make([]complex128, n)
		for k := range bins {
			f := pulse.Meta.ChannelFreq(channel) + float64((k+n/2)%n-n/2)/n
			bins[k] = cmplx.Rect(1.0/n, -2e6*math.Pi*(f*(arrival-dm/2.41e-4/(400*400))-dm/2.41e-4/f))
		}
		for i, x := range fourier.NewCmplxFFT(n).Sequence(nil, bins) {
			signal.As[complex64](pulse.Data)[channel*n+i] = complex64(x)
		}
	}
	more := pulse.then(t, own, recipe.Args{Op: recipe.Filter, Output: signal.Filterbank, Channels: 32, Average: 1})
	for channel, m := 0, more.Meta; channel < m.NChan; channel++ {
		row := more.values()[int64(channel)*m.Samples:][:m.Samples]
		labelled := (arrival + late(m.ChannelFreq(channel)) - m.Start.Sub(pulse.Meta.Start)) * m.Rate
		if seen := slices.Index(row, slices.Max(row)); m.Dedispersed.ReferenceMHz != 0 || math.Abs(float64(seen)+0.5-labelled) > 1 {
			t.Fatalf("in channel %d the pulse is at sample %d, and %+v puts it at %.1f", channel, seen, m.Dedispersed, labelled)
		}
	}
}

func TestVerifyFindsWrongGapsAndWeights(t *testing.T) {
	voltages := scan(1, chained, signal.Gap{Streams: 1, From: chained - 22_000, To: chained - 12_000}).then(t, dedisperse(100, recipe.Trim))
	for name, c := range map[string]struct {
		input link
		spoil func(*link)
	}{
		"a gap that is left out": {voltages, func(l *link) { l.gaps = nil }},
		"a gap at the other end too": {voltages, func(l *link) {
			g := l.gaps[0]
			g.From, g.To = g.From-l.Meta.Samples, g.To-l.Meta.Samples
			l.gaps = append(l.gaps, g)
		}},
		"weights that are thrown away": {voltages.then(t, detected), func(l *link) { signal.FillOnes(l.storedWeights()) }},
	} {
		made := c.input.then(t, byOnes)
		c.spoil(&made)
		if s, err := c.input.resolve(byOnes); err != nil || s.verify(t, made) == nil {
			t.Errorf("%s passes: %v", name, err)
		}
	}
}

func TestSamplesTooSmallForFloat32AreRefusedBehindABandOrANotch(t *testing.T) {
	in := scan(1, 1<<14)
	for i := range in.values() {
		in.values()[i] *= 1e-44
	}
	for _, args := range []recipe.Args{{Selection: recipe.Selection{Band: "399.9:400"}}, {Interference: recipe.Interference{ZapBand: "400.1:400.2"}}} {
		args.Op, args.DMs = recipe.Dedisperse, []float64{1}
		s, err := in.resolve(args)
		if err != nil {
			t.Fatal(err)
		}
		program, err := method.All[0].Program(s.Recipe, flow.Shape{Tasks: 1, TaskMemory: 1 << 28})
		if err == nil {
			_, err = flowtest.Run(program, s.inputs, []signal.Meta{s.Results[0].Meta}, flowtest.Tamper{})
		}
		if !errors.Is(err, errs.Invalid) {
			t.Errorf("%+v: got %v", args, err)
		}
	}
}

func TestValuesInAnInheritedGapDoNotOutliveADedispersion(t *testing.T) {
	l := scan(1, 1<<15)
	l.gaps = []signal.Gap{{Streams: 1, From: 10_000, To: 20_000, Inherited: true}}
	l.then(t, dedisperse(30, recipe.Trim), detected).expectLevel(t)
}

func TestAStopBandThatComesAndGoesLeavesAWideChannelLevel(t *testing.T) {
	const cell = 1 << 18
	l := scan(1, 2*cell)
	x := signal.As[complex64](l.Data)
	for i := len(x) - 1; i > 0; i-- { // a bandpass that is highest at a quarter of a cycle a sample
		x[i] += 0.9i * x[i-1]
	}
	for i := range x[:cell] {
		for _, cycles := range []float64{0.2, 0.23, 0.26, 0.29} {
			x[i] += complex64(cmplx.Rect(0.7, 2*math.Pi*cycles*float64(i)))
		}
	}
	args := dedisperse(0, recipe.Trim)
	args.Output, args.Average, args.SK = signal.Filterbank, cell, true
	if levels := l.then(t, args).values(); math.Abs(float64(levels[0]/levels[1])-1) > 0.015 {
		t.Errorf("the level is %g while carriers are left out, and then %g", levels[0], levels[1])
	}
}
