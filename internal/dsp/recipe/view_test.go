package recipe

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestABurstComesOutOfAnHour(t *testing.T) {
	in := voltages(1400, 400, 1, 3600*400e6)
	in.Start = signal.FromMJD(60000, 43200)
	for _, from := range []string{"2160", "2023-02-25T12:36:00Z", "2023-02-25T12:36:00+00:00", "mjd:60000.525"} {
		r := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{71}, Selection: Selection{From: from, Duration: 0.05}}, in)
		got, read := r.Results[0].Meta, r.Reads()
		if got.Samples != 20e6 || got.Start != signal.FromMJD(60000, 45360) || read.Len() > 57e6 || read.From > 2160*400e6 || read.To < 2160.05*400e6 {
			t.Errorf("from %s: %d samples at %s, made from %+v", from, got.Samples, got.Start, read)
		}
	}
}

func TestRangesOfDMs(t *testing.T) {
	for text, want := range map[string][]float64{"349.5:349.8:0.1": {349.5, 349.6, 349.7, 349.8}, "-1:0.5:1": {-1, 0}, "2:2:1": {2}} {
		if got, err := expandDMs(text, MaxDMs); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
	if got, err := expandDMs("0:102.3:0.1", MaxDMs); err != nil || len(got) != MaxDMs {
		t.Errorf("the longest range gave %d DMs, %v", len(got), err)
	}
	for _, text := range []string{"1:2", "2:1:1", "1:2:0", "1:2:3:4", "0:102.4:0.1", "0:inf:1", "0:1:1e-300", "a:b:c"} {
		if _, err := expandDMs(text, MaxDMs); !errors.Is(err, errs.Invalid) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func FuzzSelection(f *testing.F) {
	f.Add("0.01", 0.02, "1399:1401", "1:3:1")
	f.Add("mjd:58244.0000001", 0.0, "1392:1393.5", "0:0:1")
	f.Add("1970-01-01T00:00:00.01Z", 1e300, "-inf:inf", "1e-9:2:0.5")
	f.Fuzz(func(t *testing.T, from string, duration float64, band, dms string) {
		for _, nchan := range []int{1, 8} {
			in := voltages(1400, -16, nchan, 1<<22)
			r, err := Resolve(Args{Op: Dedisperse, DMRange: dms, Selection: Selection{from, duration, band}}, in, nil)
			if err != nil {
				if !errors.Is(err, errs.Invalid) {
					t.Fatal(err)
				}
				continue
			}
			if read := r.Reads(); read.Len() < 1 || read.Overlap(in.Range(0, in.Samples)) != read.Len()*int64(read.Streams) {
				t.Fatalf("the job reads %+v", read)
			}
		}
	})
}
