package search_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/search"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// drop writes zeros over some seconds of the streams [first, end), and declares no gap.
func (r *recording) drop(from, to float64, first, end int) *recording {
	whole := r.Meta.Range(0, r.Meta.Samples)
	if g, ok := (signal.Gap{Stream: first, Streams: end - first, From: int64(from * r.Meta.Rate), To: int64(to * r.Meta.Rate)}).Clip(whole); ok {
		g.Clear(r.Data, whole, r.Meta.Coding.Bytes(1))
	}
	return r
}

// withSecondPol adds one that has noise of some amplitude.
func (r *recording) withSecondPol(amplitude float64) *recording {
	random, first := rand.New(rand.NewPCG(3, 4)), r.Data
	r.Meta.NPol, r.Data = 2, nil
	for row := range slices.Chunk(first, int(2*r.Meta.Samples)) {
		r.Data = append(r.Data, row...)
		for range row {
			r.Data = append(r.Data, byte(int8(math.Round(amplitude*random.NormFloat64()))))
		}
	}
	return r
}

func TestDropoutsNeitherAddAPulseNorHideOne(t *testing.T) {
	bright := burst{0.2621, 71, 1e-3, 1}
	for name, spoil := range map[string]func(*recipe.Args) *recording{
		"packets of a part of the band": func(*recipe.Args) *recording {
			r, random := record(64, 2, bright), rand.New(rand.NewPCG(2, 22))
			for range 400 {
				at, first := seconds*random.Float64(), 16*random.IntN(4)
				r.drop(at, at+1e-3, first, first+16)
			}
			return r
		},
		"a triggered dump": func(*recipe.Args) *recording {
			r := record(64, 2, bright)
			for c := range 64 {
				at := bright.time + bright.dm/2.41e-4*(math.Pow(r.Meta.ChannelFreq(c), -2)-1.0/(400*400))
				r.drop(0, at-0.012, c, c+1).drop(at+0.012, 1, c, c+1)
			}
			return r
		},
		"one polarisation": func(*recipe.Args) *recording {
			return record(4, 2, bright).withSecondPol(10).drop(0.05, 0.09, 1, 2).drop(0.1, 0.13, 5, 6).drop(0.2, 0.25, 3, 4)
		},
		"packets of one polarisation": func(*recipe.Args) *recording {
			r, random := record(4, 2, bright).withSecondPol(10), rand.New(rand.NewPCG(2, 23))
			for range 200 {
				at, stream := seconds*random.Float64(), random.IntN(8)
				r.drop(at, at+1e-3, stream, stream+1)
			}
			return r
		},
		"a polarisation that is off": func(*recipe.Args) *recording {
			r := record(4, 2, bright).withSecondPol(10)
			for stream := 1; stream < 8; stream += 2 {
				r.drop(0.001, 1, stream, stream+1)
			}
			return r
		},
		"a weak polarisation": func(*recipe.Args) *recording { return record(4, 2, bright).withSecondPol(0.15) },
		"a dead polarisation": func(*recipe.Args) *recording { return record(4, 2, bright).withSecondPol(0) },
		"dropped frames": func(a *recipe.Args) *recording {
			a.SK, a.ZapBy = true, recipe.ByFrames
			return record(4, 2, bright).drop(0.05, 0.1, 0, 1).drop(0.15, 0.25, 2, 4)
		},
		"one narrowed channel": func(a *recipe.Args) *recording {
			*a = recipe.Args{DMRange: "70:72:1", Channels: 1, Average: 64, Selection: recipe.Selection{Band: "399.5:400.5"}}
			return record(1, 2, bright).drop(0.02, 0.15, 0, 1).drop(0.3, 0.45, 0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			args := usual(func(a *recipe.Args) { a.DMRange = "40:80:1" })
			r := spoil(&args)
			job := r.resolve(t, args)
			table := r.run(t, job, usualShape).Results[0]
			r.expect(t, table, bright)
			check(t, r.verify(t, job, table))
		})
	}
}

func TestASearchOfAStretchWithDropoutsVerifies(t *testing.T) {
	r := record(1, 2, bursts[2])
	r.lose(0.33, 0.36)
	r = r.floats()
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange, a.From = "48:52:1", "0.3" }))
	table := r.run(t, job, usualShape).Results[0]
	r.expect(t, table, bursts[2])
	check(t, r.verify(t, job, table))
}

func TestAWildSampleDoesNotRingThroughAFilter(t *testing.T) {
	r := record(4, 2, bursts[1]).floats()
	for channel := range 4 { // in the burst's cell, and on either side of the end of a cell of the survey
		signal.As[complex64](r.Data)[int64(channel)*r.Meta.Samples+1<<17-2+int64(channel)+20_000*int64(channel/3)] = 1e9
	}
	for name, change := range map[string]func(*recipe.Args){
		"a stop band":     func(a *recipe.Args) { a.ZapBand, a.ZapBy, a.From = "400.1:400.11,400.6:400.61", recipe.ByFilter, "0.2" },
		"a narrowed band": func(a *recipe.Args) { a.Band, a.Channels = "400.1:400.4", 8 },
		"and both at once": func(a *recipe.Args) {
			a.Band, a.Channels, a.ZapBand, a.ZapBy = "399.6:399.9", 8, "399.7:399.71", recipe.ByFilter
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange, a.Output = "70:72:2", signal.Series; change(a) }))
			check(t, r.verify(t, job, r.run(t, job, flow.Shape{Tasks: 16, TaskMemory: 64 << 20, Seed: 2}).Results[0]))
		})
	}
}

func TestWildSamplesHideNoBurst(t *testing.T) {
	// The first two are in the burst's own cell. The last, in the cell before, are too many to be taken for dropouts.
	for at, n := range map[int]int{1_400_000: 1, 1_450_000: 128, 20_000: 5000} {
		r := record(1, 2, bursts[2]).floats()
		copy(signal.As[float32](r.Data)[at:], slices.Repeat([]float32{3e4}, n))
		job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange = "40:60:0.25" }))
		table := r.run(t, job, usualShape).Results[0]
		r.expect(t, table, bursts[2])
		check(t, r.verify(t, job, table))
	}
}

func TestATableSaysWhereItsSearchSawNothing(t *testing.T) {
	r := record(4, 2).drop(0.35, 0.4, 0, 4).drop(0.45, 0.5, 0, 2)
	r.lose(0.2, 0.3)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.From, a.DMRange = "0.1", "0:100:10" }))
	unlisted, err := search.Report(job, r.run(t, job, usualShape).Proofs)
	check(t, err)
	got := make([]float64, 4)
	_, err = fmt.Sscanf(unlisted.Unseen+"\n", "%f:%f,%f:%f\n", &got[0], &got[1], &got[2], &got[3])
	if err != nil || !floats.EqualApprox(got, []float64{0.1, 0.2, 0.25, 0.3}, 0.003) {
		t.Errorf("the search did not see %q: %v", unlisted.Unseen, err)
	}
}

func TestASeriesHasAGapWhereNoChannelHasData(t *testing.T) {
	r := record(4, 2)
	r.lose(0.2, 0.3)
	r.lose(0.4, 0.401)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Output, a.DMRange = signal.Series, "0:100:100" }))
	m := job.Results[0].Meta
	gaps, err := weight.Inherited(t.Context(), job, 0, m.Range(0, m.Samples))
	check(t, err)
	var lost [2]float64
	for _, g := range gaps {
		for trial := range g.Streams {
			lost[g.Stream+trial] += float64(g.To-g.From) / m.Rate
		}
	}
	const sweep = 0.0255
	if math.Abs(lost[0]-0.101) > 2e-4 || math.Abs(lost[1]-(0.1-sweep)) > 2e-4 {
		t.Errorf("the series lack %v s, in %+v", lost, gaps)
	}
}

func TestEveryImpulseOfALongTrainLiesInAnUnseenStretch(t *testing.T) {
	const period, length = 0.0017, 64e-6
	r := record(4, 2).floats()
	for at := 0.001; at < 0.52; at += period {
		r.amplify(at, at+length, 9, 0, 4)
	}
	job := r.resolve(t, usual(func(a *recipe.Args) { a.DMRange = "0:2:0.25" }))
	unlisted, err := search.Report(job, r.run(t, job, flow.Shape{Tasks: 16, TaskMemory: 64 << 20}).Proofs)
	check(t, err)
	var stretches []recipe.Range[float64]
	var listed float64
	for text := range strings.SplitSeq(unlisted.Unseen, ",") {
		var one recipe.Range[float64]
		_, err := fmt.Sscanf(text, "%f:%f", &one.From, &one.To)
		check(t, err)
		stretches, listed = append(stretches, one), listed+one.To-one.From
	}
	for at := 0.001 + length/2; at < 0.52; at += period {
		if !slices.ContainsFunc(stretches, func(s recipe.Range[float64]) bool { return s.From < at && at < s.To }) {
			t.Fatalf("%.4f s is not in %s", at, unlisted.Unseen)
		}
	}
	if got := unlisted.UnseenSeconds; len(stretches) != 256 || got < seconds*length/period || got >= listed {
		t.Errorf("%d stretches of %.3f s are listed, and %.3f s are unseen", len(stretches), listed, got)
	}
}

func TestABurstThatCrossesANarrowSparkIsListedAndVerified(t *testing.T) {
	faint := burst{0.2621, 71, 1e-3, 0.5}
	r := record(32, 2, faint).floats()
	r.amplify(0.2615, 0.2625, 6, 15, 17)
	job := r.resolve(t, usual(func(a *recipe.Args) { a.Channels, a.Average, a.DMRange, a.CoherentStep = 32, 4, "0:100:1", 200 }))
	table := r.run(t, job, usualShape).Results[0]
	r.expect(t, table, faint)
	check(t, r.verify(t, job, table))
}
