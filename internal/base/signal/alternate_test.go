package signal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

const markedStreams, markedSamples = 12, 4

// marked returns a byte for each sample, which is 0 if it is in a gap, and how many times a sample was.
func marked(gaps []Gap) (samples []byte, times int) {
	samples = bytes.Repeat([]byte{1}, markedStreams*markedSamples)
	for _, g := range gaps {
		for i := range g.Streams {
			for at := g.From; at < g.To && (!g.Alternate || i%2 == 0); at++ {
				samples[(g.Stream+i)*markedSamples+int(at)] = 0
				times++
			}
		}
	}
	return samples, times
}

func TestAnAlternateGapIsOnlyEverInItsOwnPolarisation(t *testing.T) {
	r, whole := rand.New(rand.NewPCG(26, 0)), Box{Streams: markedStreams, To: markedSamples}
	draw := func(streams int) (g Gap) {
		g.Stream, g.From = r.IntN(streams), r.Int64N(markedSamples)
		g.Streams, g.To = 1+r.IntN(streams-g.Stream), g.From+1+r.Int64N(markedSamples-g.From)
		return g
	}
	for range 5000 {
		gaps := make([]Gap, r.IntN(8))
		for i := range gaps {
			if gaps[i] = draw(markedStreams); r.IntN(4) > 0 {
				gaps[i] = draw(markedStreams / 2).InPol(r.IntN(2))
			}
		}
		want, _ := marked(gaps)
		lost, spread, merged := bytes.Count(want, []byte{0}), slices.Collect(Spread(gaps)), MergeGaps(slices.Clone(gaps))
		apart, err := Apart(slices.Clone(merged))
		if _, times := marked(apart); err != nil || times != lost || Covered(gaps) != int64(lost) {
			t.Fatalf("%v cover %d samples, but %d are counted, and %d are apart (%v)", gaps, lost, Covered(gaps), times, err)
		}
		if AnyAlternate(spread) || len(spread) != SpreadCount(gaps) {
			t.Fatalf("%v are spread as %v, and counted as %d", gaps, spread, SpreadCount(gaps))
		}
		for name, form := range map[string][]Gap{"spread": spread, "merged": merged, "apart": apart} {
			if got, _ := marked(form); !bytes.Equal(got, want) || !SameGaps(form, gaps) {
				t.Fatalf("%v are %s as %v", gaps, name, form)
			}
		}

		box := draw(markedStreams).Box()
		got, _ := marked(ClipGaps(nil, gaps, box))
		if inBox, _ := marked(ClipGaps(nil, spread, box)); !bytes.Equal(got, inBox) {
			t.Fatalf("%v are clipped to %v as %v", gaps, box, ClipGaps(nil, gaps, box))
		}
		if same := SameGaps(gaps, ClipGaps(nil, gaps, box)); same != bytes.Equal(got, want) {
			t.Fatalf("that %v are all in %v is taken for %t", gaps, box, same)
		}
		box.From, box.To = whole.From, whole.To
		rows := bytes.Repeat([]byte{1}, box.Streams*markedSamples)
		for _, g := range gaps {
			g.Clear(rows, box, 1)
		}
		if !bytes.Equal(rows, want[box.Stream*markedSamples:][:len(rows)]) {
			t.Fatalf("%v clear %v to %v", gaps, box, rows)
		}
	}
}
