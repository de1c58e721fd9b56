package format

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Amend returns the description, and its derivation, that a recording would have had it been ingested with the overrides'
// band, rate, start and header keys. It refuses if that ingest would have stored other rows, or if d does not say enough to tell.
func (o Overrides) Amend(was signal.Meta, d api.Derivation) (signal.Meta, api.Derivation, error) {
	m, changes := was, o.header()
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if err := checkAmendable(key, changes[key], was, d); err != nil {
			return m, d, err
		}
	}
	if err := o.apply(&m); err != nil {
		return m, d, err
	}
	o.applyHeader(&m)
	if err := cmp.Or(checkReference(changes, was, m), TakeDedispersion(&m), o.amendRate(&m, was, d)); err != nil {
		return m, d, err
	}
	d.RateGiven = d.RateGiven || o.Rate != 0
	if o.Start != "" {
		d.Epoch, d.Skipped = signal.Time{}, 0
		return m, d, nil
	}
	err := amendStart(&m, was, d)
	return m, d, err
}

// checkAmendable refuses a change of a key that an ingest would act on, and that would only be text in a stored header.
func checkAmendable(key, value string, was signal.Meta, d api.Derivation) error {
	stored, present := was.Header[key]
	switch {
	case key == "" || strings.ContainsFunc(key, unicode.IsSpace):
		return errs.Invalid.Errorf("%.40q is not a header's key: give one word", key)
	case slices.Contains(dedispersionKeys, key), key == "STATE" && was.FromDetected():
		return nil
	case key == api.ProjectKey || key == api.PublicFromKey || key == api.ClusterKey:
		if value != "" || !present {
			return errs.Invalid.Errorf("the key %s is read only at ingest: change who may read a signal with `chirpdb set`", key)
		}
	case antennaKey.MatchString(key) && value != stored && (d.MayBe(api.DADA) || d.MayBe(api.GUPPI)):
		f := fields{values: map[string]string{key: value}}
		if f.requireOneAntenna(was); f.err != nil {
			return errs.Invalid.Errorf("%s=%.40s says that the file had several antennas or beams, and it was read as one: ingest it again with that key", key, value)
		}
	case guppiNames[key] != "" && d.MayBe(api.GUPPI) && (value != "" || !present):
		return errs.Invalid.Errorf("GUPPI's %s is kept as %s: amend that", key, guppiNames[key])
	case (dadaStructure[key] || guppiStructure[key]) && (value != "" || !present), // no reader keeps one that it has read
		value != stored && d.MayBe(api.GUPPI) && (key == "PKTSTART" || key == "STTVALID"),
		value != stored && d.MayBe(api.DADA) && (key == "UDP_NSAMP" || key == "INSTRUMENT" && layoutOf(value) != layoutOf(stored)):
		return errs.Invalid.Errorf("the key %s is read only at ingest; amend the band or times with --freq, --bw, --sample-rate or --start, "+
			"or ingest the file again to read its samples another way", key)
	}
	return nil
}

// layoutOf returns the sample order that an instrument's name implies, or "".
func layoutOf(instrument string) string { return instrumentLayouts[strings.ToUpper(instrument)] }

// checkReference refuses to guess whether a dedispersion was referred to a frequency, or to whichever is the band's centre.
func checkReference(changes map[string]string, was, m signal.Meta) error {
	_, given := changes[keyReference]
	switch {
	case m.Dedispersed == nil && changes[keyDM] == "" && changes[keyReference]+changes[keyConstant] != "":
		return errs.Invalid.Errorf("the recording is not dedispersed, so %s and %s mean nothing without %s", keyReference, keyConstant, keyDM)
	case m.Dedispersed != nil && !given && m.FreqMHz != was.FreqMHz && m.Dedispersed.ReferenceMHz == was.FreqMHz:
		return errs.Invalid.Errorf("the recording was dedispersed to its old centre, %g MHz: give --header %s=MHZ too, with that or the new centre", was.FreqMHz, keyReference)
	}
	return nil
}

// amendRate gives m the rate that follows from its band, if the ingest's did.
func (o Overrides) amendRate(m *signal.Meta, was signal.Meta, d api.Derivation) error {
	implied := func(m signal.Meta) float64 { return criticalRate(m) * signal.Oversampling(m.Header) }
	near := func(a, b, share float64) bool { return math.Abs(a-b) <= share*a }
	switch {
	case o.Rate != 0 || d.RateGiven || implied(*m) == implied(was):
	case d.Format == api.Array:
		m.Rate = arrayRate(*m)
	case !near(m.Rate, implied(*m), floatNoise):
		return errs.Invalid.Errorf("channels %.10g MHz wide imply %.10g samples a second, and the recording has %.10g: give the true rate too, with --sample-rate HZ",
			math.Abs(m.ChannelBW()), implied(*m), m.Rate)
	}
	switch {
	case m.Rate != was.Rate && d.Format == api.VDIF:
		return errs.Invalid.Errorf("VDIF's frames were placed by the old sample rate: ingest the files again with --sample-rate")
	case m.Rate != was.Rate && d.Bridged:
		return errs.Invalid.Errorf("the recording's appends were placed by the old sample rate: ingest its parts again with --sample-rate")
	case d.Format == api.GUPPI && (m.NChan == 1 || !m.Coding.Complex) && !near(m.Rate/criticalRate(*m), was.Rate/criticalRate(was), 0.01):
		return errs.Invalid.Errorf("the ratio of this GUPPI file's sample rate to its bandwidth told whether its samples are real: keep that ratio, or ingest the file again")
	}
	return nil
}

// amendStart gives m the start that follows from its rate.
func amendStart(m *signal.Meta, was signal.Meta, d api.Derivation) error {
	if m.Rate == was.Rate || was.Start == (signal.Time{}) || d.Known() && d.Skipped == 0 {
		return nil
	}
	inRange := math.Abs(float64(d.Skipped))/min(m.Rate, was.Rate) <= maxSkippedSeconds
	if !d.Known() || !inRange || d.Epoch.AddSamples(d.Skipped, was.Rate) != was.Start {
		return errs.Invalid.Errorf("the recording's start, %s, may have been worked out from its old sample rate, as from a DADA file's OBS_OFFSET: give the true start too, with --start TIME", was.Start)
	}
	m.Start = d.Epoch.AddSamples(d.Skipped, m.Rate)
	return nil
}
