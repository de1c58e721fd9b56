package search_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/search"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/zap"
)

func usual(change func(*recipe.Args)) recipe.Args {
	args := recipe.Args{DMRange: "0:100:0.25", Channels: 64, Average: 1, Searching: recipe.Searching{MaxWidth: 0.002, CoherentStep: 40}}
	if change != nil {
		change(&args)
	}
	return args
}

func TestASearchFindsItsBurstsAndAgreesWithFloat64(t *testing.T) {
	gapped := record(1, 2, bursts...)
	gapped.lose(0, 0.02)
	gapped.lose(0.15, 0.22)
	gapped.lose(0.45, 0.4501)
	dropped, early := record(1, 2, bursts...), burst{-0.002, 70, 256e-6, 6}
	dropped.lose(0.12, 0.385)
	stepped, trains := record(4, 2, bursts...).floats(), record(4, 2, bursts...).floats()
	stepped.amplify(0.101, 0.263, 1.5, 0, 4)
	stepped.amplify(0.402, 0.41, 2, 0, 4)
	for at := 0.0; at < 0.5; at += 0.007 {
		trains.amplify(at, at+1e-4, 9, 0, 1)
		trains.amplify(at+0.002, at+0.0021, 9, 1, 4)
	}
	for name, c := range map[string]struct {
		*recording
		change func(*recipe.Args)
		want   []burst
	}{
		"fine channels":              {record(1, 2, bursts...), nil, bursts},
		"a lower sideband":           {record(4, -2, bursts...), func(a *recipe.Args) { a.ZeroDM = true }, bursts},
		"recorded channels":          {record(64, 2, bursts...), nil, bursts},
		"groups of those":            {record(64, -2, bursts[:2]...), func(a *recipe.Args) { a.Channels = 32 }, bursts[:2]},
		"coherent trials only":       {record(1, 2, bursts[2]), func(a *recipe.Args) { *a = recipe.Args{DMRange: "49:51:1", Channels: 1, Average: 64} }, bursts[2:]},
		"gaps and a zap":             {gapped, func(a *recipe.Args) { a.ZapBand, a.ZeroDM = "399.2:399.5", true }, bursts},
		"dropped frames":             {gapped, func(a *recipe.Args) { a.ZapTime, a.ZapBy = "0.3:0.33", recipe.ByFrames }, bursts},
		"a moment":                   {record(1, 2, bursts...), func(a *recipe.Args) { a.From, a.Duration = "0.3995", 0.001 }, bursts[2:]},
		"a part of the band":         {record(4, 2, bursts...), func(a *recipe.Args) { a.Band, a.Channels = "399.5:400.5", 32 }, bursts},
		"sparks":                     {record(4, 2, slices.Concat(bursts, sparks)...), nil, bursts},
		"zeros in floats":            {dropped.floats(), nil, []burst{bursts[0], bursts[2]}},
		"a sweep that began earlier": {record(1, 2, early), nil, []burst{early}},
		"steps in gain":              {stepped, nil, bursts},
		"trains in two bands":        {trains, nil, bursts},
		"noise":                      {record(1, 2), nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := c.resolve(t, usual(c.change))
			table := c.run(t, job, usualShape).Results[0]
			c.expect(t, table, c.want...)
			again := c.resolve(t, job.ArgsOf(0))
			if !reflect.DeepEqual(again.Args, job.Args) || !reflect.DeepEqual(again.Search.Batches, job.Search.Batches) || again.Search.Widest != job.Search.Widest {
				t.Errorf("the recorded arguments %+v give another search, %+v", job.Args, again.Args)
			}
			check(t, c.verify(t, again, table))
		})
	}
}

func TestInterferenceAndEndsGiveNoPulseByDefault(t *testing.T) {
	impulses := []burst{{0.03, 0, 1e-4, 30}, {0.105, 0, 2e-3, 1}, {0.2, 0, 1e-5, 50}, {0.33, 0, 5e-4, 0.4}, {seconds, 0, 1e-3, 3}}
	r := record(1, 2, slices.Concat(bursts, impulses)...)
	for i := range int(0.02 * r.Meta.Rate) { // a carrier that comes and goes
		r.Data[2*(int(0.45*r.Meta.Rate)+i)] += byte(int8(math.Round(8 * math.Cos(float64(i)))))
	}
	r.lose(0.15, 0.1999)
	args := recipe.Args{DMRange: "0:100:0.25"}
	job := r.resolve(t, args)
	out := r.run(t, job, usualShape)
	r.expect(t, out.Results[0], bursts...)
	if unlisted, err := search.Report(job, out.Proofs); err != nil || unlisted.Rejected < 5 || unlisted.Warning != "" {
		t.Errorf("the search reports %+v and %v", unlisted, err)
	}
	args.KeepInterference = true
	if rows := rowsOf(t, r.run(t, r.resolve(t, args), usualShape).Results[0]); len(rows) < len(bursts)+len(impulses) {
		t.Errorf("with the interference kept, the table is only %+v", rows)
	}
}

func TestASaturatedPulseThatRunsOffTheEndIsListedOnce(t *testing.T) {
	r := record(1, 2, burst{seconds + 0.004, 50, 8e-6, 3000})
	job := r.resolve(t, usual(func(a *recipe.Args) { a.CoherentStep = 10 }))
	if rows := rowsOf(t, r.run(t, job, usualShape).Results[0]); len(rows) != 1 || math.Abs(rows[0].DM-50) > 1 {
		t.Errorf("found %+v", rows)
	}
}

func TestAFullTableKeepsTheBrightestAndSaysSo(t *testing.T) {
	r := record(1, 2, bursts...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Most = 1 }))
	out := r.run(t, job, usualShape)
	r.expect(t, out.Results[0], bursts[2])
	if unlisted, err := search.Report(job, out.Proofs); err != nil || !unlisted.Full || !strings.Contains(unlisted.Warning, "--most") {
		t.Errorf("the search reports %+v and %v", unlisted, err)
	}
	check(t, r.verify(t, job, out.Results[0]))
}

func TestTheTableIsTheSameHoweverTheJobIsCut(t *testing.T) {
	for _, channels := range []int{1, 64} {
		r := record(channels, 2, slices.Concat(bursts, sparks)...)
		r.lose(0.15, 0.16)
		job := r.resolve(t, usual(func(a *recipe.Args) { a.Sigma, a.Most, a.DMRange = 4.2, 1000, "0:60:0.05" }))
		want := rowsOf(t, r.run(t, job, usualShape).Results[0])
		shape := flow.Shape{Tasks: 64, TaskMemory: int64(5+channels/4) << 20, Seed: 2}
		cut := r.run(t, job, shape).Results[0]
		same := func(a, b signal.Pulse) bool {
			return a.Time == b.Time && a.DM == b.DM && a.Width == b.Width && math.Abs(float64(a.SNR-b.SNR)) <= 0.01
		}
		if got := rowsOf(t, cut); len(want) < 10 || !slices.EqualFunc(got, want, same) {
			t.Errorf("small tasks give\n%+v, and large ones\n%+v", got, want)
		}
		p := program(t, job, shape)
		last := len(p.Stages()) - 1
		shape.Passes, shape.Twice = []flow.Pass{{Stage: last - 1, Sections: 3}, {Stage: last, Sections: 1}}, true
		out, err := flowtest.RunSections(p, shape, []flowtest.Signal{r.Signal}, []signal.Meta{cut.Meta})
		if check(t, err); !bytes.Equal(out.Results[0].Data, cut.Data) {
			t.Error("sections give other bytes than the whole job")
		}
	}
}

func TestStepsAndTrainsAreFoundHoweverTheJobIsCut(t *testing.T) {
	r := record(4, 2, bursts...).floats()
	r.amplify(0.13, 0.39, 1.5, 0, 4)
	for at := 0.2; at < 0.5; at += 0.007 {
		r.amplify(at, at+1e-4, 9, 1, 3)
	}
	job := r.resolve(t, usual(nil))
	table := r.run(t, job, flow.Shape{Tasks: 64, TaskMemory: 6 << 20, Seed: 2}).Results[0]
	r.expect(t, table, bursts...)
	check(t, r.verify(t, job, table))
}

func TestAnOutlineThatDoesNotFitIsReadAFewStripsAtATime(t *testing.T) {
	wide := bursts[:2]
	r := record(4, 2, wide...).floats()
	r.amplify(0.13001, 0.39003, 10, 0, 4)
	r.amplify(0.2, 0.39003, 0.1, 0, 4)
	for at := 0.2; at < 0.5; at += 0.007 {
		r.amplify(at, at+1e-4, 9, 1, 3)
	}
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Channels, a.MaxWidth, a.DMRange, a.CoherentStep = 16, 0.008, "20:80:1", 30 }))
	for _, memory := range []int64{64 << 20, 6 << 20} {
		table := r.run(t, job, flow.Shape{Tasks: 2, TaskMemory: memory, Seed: 2}).Results[0]
		r.expect(t, table, wide...)
		check(t, r.verify(t, job, table))
	}
}

func TestABrightPulsarWithAShortSweepIsListedHoweverTheJobIsCut(t *testing.T) {
	var pulses []burst
	for at := 0.01; at < 0.5; at += 0.0203 {
		pulses = append(pulses, burst{at, 1.5, 1e-3, 8})
	}
	r := record(4, 2, pulses...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Channels, a.Average, a.DMRange = 16, 8, "0:30:0.5" }))
	table := r.run(t, job, flow.Shape{Tasks: 64, TaskMemory: 6 << 20, Seed: 2}).Results[0]
	r.expect(t, table, pulses...)
	check(t, r.verify(t, job, table))
}

// Each of 32 channels is nearly one period after the last, so different pulses line up.
func TestAFastPulsarWhosePulsesLineUpAcrossChannelsIsNoTrain(t *testing.T) {
	const dm, period = 120, 0.00098
	var pulses []burst
	for at := 0.14; at < 0.18; at += period {
		pulses = append(pulses, burst{at, dm, 64e-6, 40})
	}
	r := record(32, 2, pulses...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Channels, a.Average, a.DMRange = 32, 1, "110:130:10" }))
	table := r.run(t, job, usualShape).Results[0]
	r.expect(t, table, pulses...)
	check(t, r.verify(t, job, table))
}

func TestAFewSparksThatACoherentDMSpreadsHideNoBurst(t *testing.T) {
	faint := burst{0.2621, 71, 1e-3, 0.3}
	r := record(4, 2, faint).floats()
	for at := 0.01; at < 0.5; at += 0.045 {
		r.amplify(at, at+1e-4, 30, 0, 4)
	}
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Channels, a.Average, a.DMRange = 16, 8, "60:80:0.5" }))
	table := r.run(t, job, usualShape).Results[0]
	r.expect(t, table, faint)
	check(t, r.verify(t, job, table))
}

func TestASearchWarnsIfSKMayHaveTakenAPulse(t *testing.T) {
	r := record(64, 2, burst{0.25, 71, 1e-3, 100})
	for _, zapping := range []recipe.Interference{{SK: true}, {ZapBand: "399.2:399.3"}} {
		job := r.resolve(t, usual(func(a *recipe.Args) { a.Interference, a.DMRange = zapping, "70:72:1" }))
		out := r.run(t, job, usualShape)
		rows, left := rowsOf(t, out.Results[0]), zap.Report(job, out.Proofs)[0]
		if warned := strings.Contains(left.Warning, "without --sk"); warned != zapping.SK || !warned && len(rows) != 1 {
			t.Errorf("%+v gives %+v and %+v", zapping, rows, left)
		}
	}
}

func TestADamagedTileFailsTheJob(t *testing.T) {
	r := record(1, 2, bursts...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange = "29:31:1" }))
	p := program(t, job, usualShape)
	for stage := range len(p.Stages()) - 1 {
		_, err := flowtest.Run(p, []flowtest.Signal{r.Signal}, []signal.Meta{job.Results[0].Meta}, flowtest.Tamper{Kept: func(task flow.Task, tiles [][]byte) {
			if task == (flow.Task{Stage: stage}) {
				tiles[0][len(tiles[0])-1] ^= 1
			}
		}})
		if !errors.Is(err, errs.Corrupt) {
			t.Errorf("damage in stage %s gave %v", p.Stages()[stage].Name, err)
		}
	}
}

func TestVerifyFindsAWrongTable(t *testing.T) {
	r := record(1, 2, bursts...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange, a.CoherentStep = "30:71:1", 50 }))
	table := r.run(t, job, usualShape).Results[0]
	right := rowsOf(t, table)
	for name, spoil := range map[string]func([]signal.Pulse) []signal.Pulse{
		"a missing pulse":  func(p []signal.Pulse) []signal.Pulse { return p[1:] },
		"a repeated pulse": func(p []signal.Pulse) []signal.Pulse { return append(p, p[len(p)-1]) },
		"a wrong S/N":      func(p []signal.Pulse) []signal.Pulse { p[0].SNR += 0.05; return p },
		"a wrong DM":       func(p []signal.Pulse) []signal.Pulse { p[0].DM++; return p },
		"a sample late":    func(p []signal.Pulse) []signal.Pulse { p[0].Time += job.Search.Interval; return p },
	} {
		signal.EncodePulses(signal.As[float32](table.Data), spoil(slices.Clone(right)))
		if err := r.verify(t, job, table); !errors.Is(err, errs.Corrupt) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestSeriesHoldTheBurstAtItsTimeInTheHighestChannel(t *testing.T) {
	r := record(1, 2, bursts...)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Output, a.DMRange, a.From = signal.Series, "10:90:10", "0.3" }))
	series := r.run(t, job, flow.Shape{Tasks: 16, TaskMemory: 64 << 20}).Results[0]
	check(t, r.verify(t, job, series))
	m := series.Meta
	row := signal.As[float32](series.Data)[4*m.Samples:][:m.Samples]
	const top = 401 - 1.0/64
	got, want := m.Start.Sub(r.Meta.Start)+(float64(slices.Index(row, slices.Max(row)))+0.5)/m.Rate, 0.4+50/2.41e-4*(1/(top*top)-1.0/(400*400))
	if math.Abs(got-want) > 32e-6 {
		t.Errorf("the peak is at %.6f s, want %.6f", got, want)
	}
	row[7] += 10
	if err := r.verify(t, job, series); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a wrong sample gave %v", err)
	}
}

// The threshold rests on the variance of a boxcar, which is worked out from the channels' window.
func TestSeriesOfNoiseHaveTheVarianceThatTheRecipeStates(t *testing.T) {
	for _, c := range []struct{ recorded, channels, average int }{{1, 8, 1}, {1, 4, 4}, {4, 4, 2}} {
		r := record(c.recorded, 2)
		job := r.resolve(t, recipe.Args{DMs: []float64{0}, Output: signal.Series, Channels: c.channels, Average: c.average})
		series := signal.As[float32](r.run(t, job, usualShape).Results[0].Data)
		for _, width := range []int{1, 8} {
			sums := make([]float64, len(series)/width)
			for i, v := range series {
				sums[i/width] += float64(v)
			}
			if got, want := stat.Variance(sums, nil), float64(width)+2*job.Search.Correlation*float64(width-1); math.Abs(got/want-1) > 0.04 {
				t.Errorf("%+v: boxcars of %d have a variance of %.3f, want %.3f", c, width, got, want)
			}
			if got, want := stat.Skew(sums, nil), 2/math.Sqrt(job.Search.Shape*float64(c.channels)); width == 1 && math.Abs(got/want-1) > 0.2 {
				t.Errorf("%+v: the skewness is %.3f, want %.3f", c, got, want)
			}
		}
	}
}

func TestALongerSearchTakesMoreSectionsAndNoMoreMemory(t *testing.T) {
	plan := func(seconds int64) (memory int64, work float64, passes []flow.Pass) {
		r := recording{Signal: flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: seconds * 400e6, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 400, Rate: 400e6}}}
		p := program(t, r.resolve(t, recipe.Args{DMRange: "0:2000:0.25", Channels: 4096, Average: 8}), flow.Shape{Tasks: 4096, TaskMemory: 256 << 20})
		for _, s := range p.Stages() {
			memory, work = max(memory, s.Memory), work+s.Seconds
		}
		passes = flow.Passes(p, int(2*seconds), 0) // as on a few cores
		if len(passes) != 3 || p.Stages()[passes[0].Stage].Name != "survey" || p.Stages()[passes[1].Stage].Name != "search" {
			t.Fatalf("%d s are cut as %+v, which saves more than dropouts and pulses", seconds, passes)
		}
		return memory, work, passes[1:]
	}
	plan(30)
	_, work, passes := plan(360)
	memory, moreWork, morePasses := plan(3600)
	if memory > 256<<20 || moreWork > 10.5*work || morePasses[0].Sections < 5*passes[0].Sections {
		t.Errorf("ten times the length has tasks of %d bytes, %.1f times the work, and %+v for %+v", memory, moreWork/work, morePasses, passes)
	}
}

// Each shape has the least MiB in which its tasks fitted in commit 7ae9a93a, to 5%.
func TestSearchesFitTheMemoryThatTheyFittedWhenReleased(t *testing.T) {
	for _, c := range []struct {
		coding                    signal.Coding
		channels, average, widest int
		memory                    int64
	}{
		{signal.ComplexInt8, 16, 1, 4096, 24},
		{signal.ComplexInt8, 16, 1, 16384, 24},
		{signal.ComplexInt8, 256, 16, 16384, 75},
		{signal.ComplexInt8, 1024, 1, 256, 38},
		{signal.ComplexInt8, 4096, 1, 256, 148},
		{signal.ComplexInt8, 16384, 1, 256, 609},
		{signal.ComplexInt8, 16384, 16, 256, 501},
		{signal.Complex64, 256, 1, 256, 27},
		{signal.Complex64, 1024, 1, 256, 54},
	} {
		r := recording{Signal: flowtest.Signal{Meta: signal.Meta{Kind: signal.Voltage, Coding: c.coding, Samples: 60 * 64e6, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 64, Rate: 64e6}}}
		options := recipe.Searching{MaxWidth: float64(c.widest*c.channels*c.average) / 64e6, CoherentStep: 100}
		job := r.resolve(t, recipe.Args{DMRange: "0:20:1", Channels: c.channels, Average: c.average, Searching: options})
		if _, err := method.All[0].Program(job, flow.Shape{Tasks: 16, TaskMemory: c.memory << 20, Frugal: true}); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestBadSearchesAreRefusedWithTheCause(t *testing.T) {
	for want, change := range map[string]func(*recipe.Args, *signal.Meta){
		"give --dm":           func(a *recipe.Args, _ *signal.Meta) { a.DMRange = "" },
		"takes 0 to":          func(a *recipe.Args, _ *signal.Meta) { a.DMRange = "-1:5:1" },
		"65536 DMs":           func(a *recipe.Args, _ *signal.Meta) { a.DMRange = "0:1000:1e-9" },
		"finite":              func(a *recipe.Args, _ *signal.Meta) { a.DMRange, a.DMs = "", []float64{math.NaN()} },
		"--coherent-step or":  func(a *recipe.Args, _ *signal.Meta) { a.DMRange, a.CoherentStep = "0:100:0.05", 1e-300 },
		"--sigma is":          func(a *recipe.Args, _ *signal.Meta) { a.Sigma = 1 },
		"--most is":           func(a *recipe.Args, _ *signal.Meta) { a.Most = 1 << 30 },
		"--max-width is":      func(a *recipe.Args, _ *signal.Meta) { a.MaxWidth = 1e300 },
		"must be positive":    func(a *recipe.Args, _ *signal.Meta) { a.MaxWidth = -1 },
		"measure the noise":   func(a *recipe.Args, _ *signal.Meta) { a.Average = 100 },
		"does not fold":       func(a *recipe.Args, _ *signal.Meta) { a.Period = 1 },
		"pulses or series":    func(a *recipe.Args, _ *signal.Meta) { a.Output = signal.Filterbank },
		"describe a table":    func(a *recipe.Args, _ *signal.Meta) { a.Output, a.Sigma = signal.Series, 8 },
		"options of search":   func(a *recipe.Args, _ *signal.Meta) { a.Op = recipe.Dedisperse },
		"already dedispersed": func(_ *recipe.Args, m *signal.Meta) { m.Dedispersed = &signal.Dedispersion{DM: 3} },
		"detected power":      func(_ *recipe.Args, m *signal.Meta) { m.Kind = signal.Filterbank },
		"no job takes":        func(_ *recipe.Args, m *signal.Meta) { m.Kind = signal.Pulses },
	} {
		args, m := usual(nil), signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 20, NChan: 1, NPol: 1, FreqMHz: 400, BWMHz: 2, Rate: 2e6}
		args.Op = recipe.Search
		change(&args, &m)
		if _, err := recipe.Resolve(args, m, nil); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
}

func TestGiantPulsesGiveTheSameTableHoweverTheJobIsCut(t *testing.T) {
	r := record(1, 2, slices.Concat(bursts, []burst{{0.18, 40, 64e-6, 3000}, {0.33, 90, 8e-6, 20000}})...)
	job := r.resolve(t, usual(nil))
	want := rowsOf(t, r.run(t, job, usualShape).Results[0])
	cut := r.run(t, job, flow.Shape{Tasks: 64, TaskMemory: 5 << 20, Seed: 2}).Results[0]
	same := func(a, b signal.Pulse) bool {
		return a.Time == b.Time && a.DM == b.DM && a.Width == b.Width && math.Abs(float64(a.SNR-b.SNR)) <= job.Args.Tolerance()
	}
	giant := func(p signal.Pulse) bool { return p.SNR > 250 }
	if got := rowsOf(t, cut); !slices.ContainsFunc(want, giant) || !slices.EqualFunc(got, want, same) {
		t.Errorf("small tasks give\n%+v, and large ones\n%+v", got, want)
	}
	check(t, r.verify(t, job, cut))
}

func TestAStretchListsThePulsesThatLieBeyondTheEnds(t *testing.T) {
	early, late := burst{-0.002, 70, 256e-6, 6}, burst{seconds + 0.002, 70, 256e-6, 6}
	r := record(1, 2, early, late)
	for stretch, want := range map[recipe.Selection]burst{
		{Duration: 0.1}: early, {From: "-0.1", Duration: 0.2}: early, {From: "-0.1", Duration: 0.099}: early, {From: "0.4"}: late, {From: "0.525", Duration: 1}: late,
	} {
		job := r.resolve(t, usual(func(a *recipe.Args) { a.Selection, a.DMRange = stretch, "60:80:0.25" }))
		r.expect(t, r.run(t, job, usualShape).Results[0], want)
	}
}
