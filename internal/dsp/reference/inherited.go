package reference

import (
	"context"
	"math"
	"runtime"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// compareCarried compares the stored weights of filtered or transformed power with its input's.
func (j *job) compareCarried(ctx context.Context) error {
	r, m := j.recipe, j.result.Meta
	if !r.CarriesWeights() {
		return nil
	}
	channels := int(max(1, maxChunk/m.Samples))
	for channel := 0; channel < m.NChan; channel += channels {
		for from := int64(0); from < m.Samples; from += maxChunk {
			box := signal.Box{Stream: channel * m.NPol, Streams: min(channels, m.NChan-channel) * m.NPol, From: from, To: min(from+maxChunk, m.Samples)}
			in, source := r.Stored(box)
			want := make([]complex128, box.Len()*int64(box.Streams/m.NPol))
			got := slices.Clone(want)
			if err := decode(ctx, j.input, in.Coding, in.WeightsOf(source), want); err != nil {
				return err
			}
			if err := decode(ctx, j.stored, m.Coding, m.WeightsOf(box), got); err != nil {
				return err
			}
			for i, w := range want {
				j.weightsWrong, j.weightsNorm = j.weightsWrong+math.Pow(real(got[i]-w), 2), j.weightsNorm+real(w)*real(w)
			}
		}
	}
	return nil
}

// lost is the gaps of one stream that lower its weights, each kind in order and apart.
type lost struct{ plain, swept []stretch }

func lostIn(gaps []signal.Gap, stream int) (l lost) {
	for _, g := range gaps {
		switch {
		case g.Weighed || !g.Touches(stream, 1):
		case g.Swept:
			l.swept = append(l.swept, stretch{g.From, g.To})
		default:
			l.plain = append(l.plain, stretch{g.From, g.To})
		}
	}
	return l
}

func holds(all []stretch, sample int64) bool { return len(touching(all, sample, sample+1)) > 0 }

// compareGaps tests the gaps of a result that stores no weights of its own making. At some times
// and frequencies in each gap, and in each of the input's, it asks both lists whether that was lost.
func (j *job) compareGaps(ctx context.Context) error {
	r, m := j.recipe, j.result.Meta
	if j.storedGaps == nil || j.result.Detection != nil || r.Args.Definition == recipe.FirstDefinition {
		return nil
	}
	listed, err := j.storedGaps(ctx, m.Range(-far, far))
	var inherited []signal.Gap
	if err == nil && r.Gaps != nil {
		inherited, err = r.Gaps(ctx, r.Input.Range(-far, far))
	}
	if err != nil || len(listed)+len(inherited)+len(j.leftOut) == 0 {
		return err
	}
	return parallel(ctx, m.Streams(), runtime.GOMAXPROCS(0), func(_ context.Context, stream int) error {
		in, out := lostIn(inherited, stream), lostIn(listed, stream)
		if j.filters() {
			in.plain = append(in.plain, j.leftOut[stream/m.NPol].blanks...)
		}
		wrong, asked := j.probe(stream/m.NPol, lost{union(j.counted(in.plain)), union(in.swept)}, lost{union(out.plain), union(out.swept)})
		j.mu.Lock()
		defer j.mu.Unlock()
		j.weightsWrong, j.weightsNorm = j.weightsWrong+wrong, j.weightsNorm+asked
		return nil
	})
}

// probe returns how often the gaps of a result's stream disagree with the input's, and how often they were asked.
func (j *job) probe(channel int, in, out lost) (wrong, asked float64) {
	const frequencies = 16
	r, first := j.recipe, j.result.First
	var sinceInput, sinceRecording arrivals
	if j.result.Meta.SweepsGaps() {
		sinceInput, sinceRecording = j.arrivals(channel, 0, r.Input.Dedispersed), j.arrivals(channel, 0, nil)
	}
	// A response's delays widen a gap, unless it keeps its sweep.
	delays, each := r.GapDelays(), []int64{0}
	delayed := !delays.None()
	if !r.KeepsSweeps(&j.result) {
		each = []int64{delays.Least, delays.Most}
	}
	for k := range frequencies * len(each) {
		// A frequency of the result's sample n is from the input's sample n + first + moved, and the recording's n + first + swept.
		u, delay := (float64(k%frequencies)+0.5)/frequencies-0.5, each[k/frequencies]
		moved, swept := sinceInput.whole+int64(math.Round(sinceInput.lag(u)))-delay, sinceRecording.whole+int64(math.Round(sinceRecording.lag(u)))-delay
		ask := func(gaps []stretch, offset int64) {
			for _, g := range gaps {
				for _, at := range [...]int64{g.from, (g.from + g.to) / 2, g.to - 1} {
					n := at - offset
					source := n + first + moved
					if r.Args.Edges == recipe.Wrap || delay != 0 {
						n, source = modulo(n, r.Length), modulo(source, r.Length)
					}
					if n < 0 || n >= j.result.Samples || source < 0 || source >= r.InputSamples() {
						continue
					}
					isLost, blank := holds(in.plain, source) || holds(in.swept, source+swept-moved), holds(out.plain, n)
					widened := blank && (delayed || len(r.Args.DMs) > 0 && r.Input.Dedispersed != nil)
					if asked++; isLost != (blank || holds(out.swept, n+swept)) && !widened {
						wrong++
					}
				}
			}
		}
		ask(in.plain, first+moved)
		ask(in.swept, first+swept)
		ask(out.plain, 0)
		ask(out.swept, swept)
	}
	return wrong, asked
}
