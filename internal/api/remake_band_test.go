package api

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAnOldResultOfABandIsNotRemadeFromOtherChannels(t *testing.T) {
	input := Signal{Name: "raw", Version: 1, Checksum: "a"}
	input.Meta = signal.Meta{Kind: signal.Voltage, Coding: signal.Int8, Samples: 100000, NChan: 4, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 8e6}
	made := &Provenance{Release: "0.3.0", Input: input.Ref(), InputChecksum: input.Checksum, RecordingStart: input.RecordingStart()}
	made.Request.Op, made.Request.DMs, made.Request.Band = recipe.Dedisperse, []float64{3}, "1400:1404"
	r, err := recipe.Resolve(made.Args(), input.Meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	result := Signal{Name: "x", Version: 1, Meta: r.Results[0].Meta, Made: made}
	describe := func(signal.Ref) (Signal, error) { return input, nil }
	if _, err := result.RemakeRequest(describe); err != nil {
		t.Fatal(err)
	}
	input.FreqMHz, input.Created = input.FreqMHz+input.ChannelBW(), result.Created.Add(time.Hour)
	if _, err := result.RemakeRequest(describe); !errors.Is(err, errs.Conflict) {
		t.Errorf("it would be remade from the next channel: %v", err)
	}
}

func TestAResultKnowsWhatItsOwnDescriptionHidesOfItsInputs(t *testing.T) {
	raw := Signal{Name: "raw", Version: 1}
	raw.Meta = signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 100000, NChan: 4, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 4e6}
	join := raw
	join.Members = []Member{{Checksum: "a", NChan: 2}, {Checksum: "b", Channel: 2, NChan: 2}}
	for name, c := range map[string]struct {
		input Signal
		args  recipe.Args
		amend func(*Signal)
	}{
		"a centre": {raw, recipe.Args{Selection: recipe.Selection{Band: "1400:1404"}}, func(s *Signal) { s.FreqMHz += s.ChannelBW() }},
		"a DM": {raw, recipe.Args{}, func(s *Signal) {
			s.Dedispersed = &signal.Dedispersion{DM: 0.5, ReferenceMHz: 1400, Constant: recipe.DispersionConstant}
		}},
		"a rate": {raw, recipe.Args{Output: signal.Profile, Period: 0.001, Bins: 8, Subint: 0.01}, func(s *Signal) { s.Rate *= 1.0001 }},
		"bands":  {join, recipe.Args{}, func(s *Signal) { s.Members[0].Checksum, s.Members[1].Checksum = "b", "a" }},
	} {
		made := &Provenance{Release: Release}
		c.args.Op, c.args.DMs, c.args.Edges, c.args.Definition = recipe.Dedisperse, []float64{3}, recipe.Pad, recipe.Definition
		made.Request.Args = c.args
		made.InputDigest = HiddenDigest(made.Request.Args, &c.input, nil)
		r, err := recipe.Resolve(made.Args(), c.input.Meta, nil)
		if err != nil {
			t.Fatal(err)
		}
		result := Signal{Meta: r.Results[0].Meta, Made: made}
		if err := result.CheckDescription(&c.input, nil); err != nil {
			t.Fatal(err)
		}
		if c.amend(&c.input); !errors.Is(result.CheckDescription(&c.input, nil), errs.Conflict) {
			t.Errorf("a change of %s is not noticed", name)
		}
	}
}
