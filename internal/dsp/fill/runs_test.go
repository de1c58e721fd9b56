package fill

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow/flowtest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// noiseWithRun returns 8-bit noise, whose samples [from, to) have one value.
func noiseWithRun(samples, from, to int64, value int8) flowtest.Signal {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: samples, NChan: 1, NPol: 1}
	values, random := make([]int8, 2*samples), rand.New(rand.NewPCG(1, 2))
	for i := range values {
		values[i] = int8(1 + random.IntN(100))
	}
	copy(values[2*from:], slices.Repeat([]int8{value}, int(2*(to-from))))
	return flowtest.Signal{Meta: m, Data: signal.As[byte](values)}
}

func TestFillIsSuspectedAndClearedWhereverABoxCutsIt(t *testing.T) {
	const samples, from = 1000, 400
	for length, isFill := range map[int64]bool{7: false, 64: true, 300: true} {
		s := noiseWithRun(samples, from, from+length, -128)
		want := s.Data
		if isFill {
			want = noiseWithRun(samples, from, from+length, 0).Data
		}
		for cut := int64(1); cut < samples; cut++ {
			suspected, got := false, make([]byte, len(want))
			for _, box := range []signal.Box{s.Meta.Range(0, cut), s.Meta.Range(cut, samples)} {
				suspect, _ := Suspect(t.Context(), recipe.FillRuleOf(s.Meta), s.Meta.Coding, nil, box, s.Data[2*box.From:2*box.To])
				suspected = suspected || suspect
				if err := Cleared(s.Read, s.Meta)(t.Context(), box, got[2*box.From:2*box.To]); err != nil {
					t.Fatal(err)
				}
			}
			if suspected != isFill || !bytes.Equal(got, want) {
				t.Fatalf("a run of %d samples, cut at %d: suspected is %v, and rightly cleared is %v", length, cut, suspected, bytes.Equal(got, want))
			}
		}
	}
}

func TestAStoredGapIsNotSuspected(t *testing.T) {
	s := noiseWithRun(1000, 100, 900, 0)
	for _, box := range []signal.Box{s.Meta.Range(50, 950), {Streams: 1, To: 1000, Stride: 64, Run: 16}} {
		for end, want := range map[int64]bool{900: false, 700: true} {
			gaps := func(context.Context, signal.Box) ([]signal.Gap, error) {
				return []signal.Gap{{Streams: 1, From: 100, To: end}}, nil
			}
			samples := make([]byte, 2*box.Len())
			if err := s.Read(t.Context(), box, samples); err != nil {
				t.Fatal(err)
			}
			if got, _ := Suspect(t.Context(), recipe.FillRuleOf(s.Meta), s.Meta.Coding, gaps, box, samples); got != want {
				t.Errorf("in %+v, with a gap up to %d, suspected is %v", box, end, got)
			}
		}
	}
}

func BenchmarkSuspect(b *testing.B) {
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 20, NChan: 1, NPol: 1}
	values := make([]int8, 2*m.Samples)
	for i := range values {
		values[i] = int8(16 * rand.NormFloat64())
	}
	b.SetBytes(int64(len(values)))
	for b.Loop() {
		_, _ = Suspect(b.Context(), recipe.FillRuleOf(m), m.Coding, nil, m.Range(0, m.Samples), signal.As[byte](values))
	}
}

func TestAShortRunThatManyChannelsShareIsSuspected(t *testing.T) {
	const samples, length = 300, recipe.ShortestFill / 2
	for from := int64(20); from < 120; from++ {
		s, suspected := noiseWithRun(samples, from, from+length, -128), false
		for stream := 0; stream < 8; stream += 2 {
			box := signal.Box{Stream: stream, Streams: 1, From: int64(stream), To: samples}
			suspect, _ := Suspect(t.Context(), recipe.FillRuleOf(s.Meta), s.Meta.Coding, nil, box, s.Data[2*box.From:])
			suspected = suspected || suspect
		}
		if !suspected {
			t.Errorf("a run from sample %d was missed", from)
		}
	}
}
