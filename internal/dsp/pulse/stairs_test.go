package pulse

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// table searches a filterbank, and demands that the reference lists the same.
func (f filterbank) table(t *testing.T) []signal.Pulse {
	t.Helper()
	levels := f.levels(t, 4096)
	got, unlisted := search(t, f.PulseSearch, levels, 8, dirty)
	slow := reference.NewSearch(f.PulseSearch)
	if err := slow.Add(t.Context(), 0, levels); err != nil {
		t.Fatal(err)
	}
	want, others := slow.Table()
	if !slices.EqualFunc(got, want, func(a, b signal.Pulse) bool { return a.DM == b.DM && a.SNR == b.SNR }) || unlisted != others {
		t.Errorf("found %+v and %+v, and the reference %+v and %+v", got, unlisted, want, others)
	}
	return got
}

func TestTrainsThatMakeAStairGiveNoRow(t *testing.T) {
	t.Parallel()
	f := quiet(t, "0:12:1")
	for at := 50.0; at < 4000; at += 310 {
		for i := range 3 {
			f.shine(gaussian, at+5*float64(i), 0, 4, 160, 21+6*i, 27+6*i)
		}
	}
	for _, f.Thorough = range []bool{false, true} {
		if got := f.table(t); len(got) > 0 {
			t.Errorf("thorough %t: found %d pulses: %+v", f.Thorough, len(got), got)
		}
	}
}

func TestABurstThatDriftsDownTheBandIsNoStair(t *testing.T) {
	t.Parallel()
	f := quiet(t, "0:12:1")
	for at := 2000.0; at < float64(f.Samples); at += 4096 {
		for i := range 3 {
			f.shine(gaussian, at+12*float64(i), 2, 8, 100, 10+14*i, 30+14*i)
		}
	}
	for _, f.Thorough = range []bool{false, true} {
		if got := f.table(t); len(got) != 3 {
			t.Errorf("thorough %t: of three bursts it found %+v", f.Thorough, got)
		}
	}
}

func TestAFewSparksInAPartOfTheBandHideNoBurst(t *testing.T) {
	t.Parallel()
	f := quiet(t, "0:80:10")
	f.shine(gaussian, 5000, 60, 3, 17, 0, 64)
	for at := 5040; at < 5300; at += 70 {
		f.add(at, 0, 6, 600, 16, 40)
	}
	if got := f.table(t); len(got) != 1 || got[0].DM != 60 || got[0].SNR > 20 {
		t.Errorf("found %+v, want only the burst", got)
	}
}
