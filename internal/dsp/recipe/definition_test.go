package recipe

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func plainArray(bins int64) *signal.Meta {
	return &signal.Meta{Kind: signal.Voltage, Samples: bins, NChan: 1, NPol: 1}
}

func refused(err error, text string) bool {
	return errors.Is(err, errs.Invalid) && strings.Contains(err.Error(), text)
}

func TestFilterWithADMTrims(t *testing.T) {
	in := voltages(1400, 16, 1, 100_003)
	want := mustResolve(t, Args{Op: Dedisperse, DMs: []float64{10}}, in)
	for _, bins := range []int64{in.Samples, want.Length} {
		r, err := Resolve(Args{Op: Filter, DMs: []float64{10}}, in, plainArray(bins))
		if err != nil || r.Length != bins || !reflect.DeepEqual(r.Results, want.Results) {
			t.Errorf("a response of %d bins: %+v, %v", bins, r, err)
		}
	}
	if _, err := Resolve(Args{Op: Filter, DMs: []float64{1000}}, in, plainArray(in.Samples)); !refused(err, "--edges wrap") {
		t.Errorf("with nothing left: %v", err)
	}
	old, err := Resolve(Args{Op: Filter, DMs: []float64{10}, Definition: FirstDefinition}, in, plainArray(in.Samples))
	if err != nil || old.Results[0].Samples != in.Samples {
		t.Errorf("by the first definition: %+v, %v", old, err)
	}
	if _, err := Resolve(Args{Op: FFT, Definition: Definition + 1}, in, nil); !refused(err, "definition") {
		t.Errorf("by a later definition: %v", err)
	}
}

func TestAResponseIsOfTheSignalsBand(t *testing.T) {
	in := voltages(1400, 16, 4, 1000)
	for _, c := range []struct {
		kind     signal.Kind
		freq, bw float64
		nchan    int
		refusal  string
	}{
		{signal.Spectrum, 1400, 16, 4, ""}, {signal.Spectrum, 1394, 4, 1, ""}, {signal.Spectrum, 1400, 4, 1, ""}, {signal.Voltage, 0, 0, 1, ""},
		{signal.Voltage, 1400, 16, 4, "not a spectrum"}, {signal.Filterbank, 1400, 16, 4, "not a spectrum"},
		{signal.Spectrum, 1400, -16, 4, "another band"}, {signal.Spectrum, 1404, 16, 4, "another band"},
		{signal.Spectrum, 1400, 16, 1, "another band"}, {signal.Spectrum, 600, 4, 1, "another band"},
	} {
		h := voltages(c.freq, c.bw, c.nchan, 1000)
		h.Kind = c.kind
		if _, err := Resolve(Args{Op: Filter}, in, &h); c.refusal == "" && err != nil || c.refusal != "" && !refused(err, c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheFourthProductHasTheSkysSign(t *testing.T) {
	for _, bw := range []float64{16, -16} {
		for _, definition := range []int{FirstDefinition, Definition} {
			args := Args{Op: Dedisperse, DMs: []float64{0}, Output: signal.Filterbank, Products: 4, Definition: definition}
			result, sky := mustResolve(t, args, voltages(1400, bw, 1, 4096)).Results[0], definition > FirstDefinition
			if result.Detection.Conjugate != (sky && bw < 0) || (result.Meta.Header[signal.SkySignKey] == "1") != sky {
				t.Errorf("%g MHz by definition %d: %+v", bw, definition, result)
			}
		}
	}
}

func TestOnlyTheWayBackGivesPowerAgain(t *testing.T) {
	in := voltages(1400, 16, 1, 1000)
	in.Kind, in.Coding, in.Bins, in.Header = signal.Profile, signal.Float32, 10, map[string]string{"SOURCE": "x"}
	after := func(ops ...Op) signal.Meta {
		m := in
		for _, op := range ops {
			m = mustResolve(t, Args{Op: op}, m).Results[0].Meta
		}
		return m
	}
	if back := after(FFT, IFFT); !reflect.DeepEqual(back, in) {
		t.Errorf("%+v came back as %+v", in, back)
	}
	for _, m := range []signal.Meta{after(FFT, FFT, IFFT), after(IFFT)} {
		if !m.Coding.Complex || !m.FromDetected() {
			t.Errorf("%+v has lost its imaginary part, or its origin", m)
		}
	}
}

// Polycos of one pulsar at any frequency, infinite too, put a pulse in one place.
func TestAPolycosFrequencyDoesNotMoveThePulse(t *testing.T) {
	const dm, spin, receding = 71, 600, -0.713e-4
	for _, mhz := range []float64{1400, 728, 0} {
		var late float64 // in the barycentre's frame, where the pulsar spins at its own rate
		if mhz != 0 {
			late = DispersionConstant * dm / (mhz * mhz * (1 + receding) * (1 + receding))
		}
		text := fmt.Sprintf("a b c 58244.0 71 -0.713 -6\n%.9f %d 7 60 2 %g\n0 %.15g\n", 1000-spin*late, spin, mhz, 60*(spin/(1+receding)-spin))
		args := Args{Op: Dedisperse, DMs: []float64{dm}, Edges: Wrap, Output: signal.Profile, Polyco: text}
		phase, _, _ := mustResolve(t, args, voltages(1400, 16, 1, 1<<20)).Results[0].Detection.Fold.Piece(0)
		want := -spin * DispersionConstant * dm / (1400 * 1400 * (1 + receding) * (1 + receding))
		if off := math.Remainder(float64(phase)/(1<<64)-want, 1); math.Abs(off) > 1e-8 {
			t.Errorf("a polyco at %g MHz is off by %g turns", mhz, off)
		}
	}
}

func TestGapsAreNotWeighedThroughAComplexResponse(t *testing.T) {
	in := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 4096, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6}
	for _, c := range []struct {
		response signal.Coding
		output   signal.Kind
		refused  bool
	}{{signal.Complex64, signal.Filterbank, true}, {signal.Float32, signal.Filterbank, false}, {signal.Complex64, signal.Voltage, false}} {
		response := plainArray(in.Samples)
		response.Coding = c.response
		r, err := Resolve(Args{Op: Filter, Output: c.output}, in, response)
		if err != nil {
			t.Fatal(err)
		}
		err = r.SetGaps(func(context.Context, signal.Box) ([]signal.Gap, error) { return nil, nil })
		if refused(err, "real response") != c.refused || !c.refused && err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheSpectrumOfRealSamplesIsNoResponseForComplexOnes(t *testing.T) {
	in := voltages(1400, 16, 1, 1024)
	response := in
	response.Kind, response.Coding, response.Rate = signal.Spectrum, signal.Complex64, 2*in.Rate
	if _, err := Resolve(Args{Op: Filter}, in, &response); !refused(err, "sampled alike") {
		t.Errorf("got %v", err)
	}
}

func TestAPartOfASpectrumsChannelIsRefused(t *testing.T) {
	spectrum := mustResolve(t, Args{Op: FFT}, voltages(1400, 16, 2, 1024)).Results[0].Meta
	mustResolve(t, Args{Op: IFFT, Selection: Selection{Band: "1392:1400"}}, spectrum)
	if _, err := Resolve(Args{Op: IFFT, Selection: Selection{Band: "1393:1395"}}, spectrum, nil); !refused(err, "whole channels") {
		t.Errorf("got %v", err)
	}
}
