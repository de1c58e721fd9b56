package format

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Limits on what a header may claim. They keep sizes far from overflow.
const (
	maxChannels = 1 << 16
	maxSamples  = 1 << 42
	// maxLostBytes is how far lost data may exceed recorded data. More than that
	// is a wrong time stamp, or two observations, and would fill disks with zeros.
	maxLostBytes = 64 << 20
	// maxSkippedSeconds is how long after its observation began a recording may start: about thirty years.
	maxSkippedSeconds = 1e9
	// maxLostRatio is how many lost bytes each recorded byte may add to that.
	maxLostRatio = 10
	// maxPipeLookAhead is how much of a pipe may be held, to see that enough follows a gap.
	maxPipeLookAhead = 1 << 30
)

// Overrides supply what a recording lacks, or replace what it says. Zero values
// leave it alone.
type Overrides struct {
	FreqMHz float64
	BWMHz   float64
	Rate    float64
	Start   string // ISO 8601
	Layout  string
	NPol    int
	Threads []int
	Kind    string
	Header  map[string]string
}

// Flags binds the overrides to the options that this package's errors name, but for --header.
func (o *Overrides) Flags(f *pflag.FlagSet) {
	f.Float64Var(&o.FreqMHz, "freq", 0, "centre of the whole band in `MHz`")
	f.Float64Var(&o.BWMHz, "bw", 0, "width of the whole band in `MHz`, negative for lower sideband")
	f.Float64Var(&o.Rate, "sample-rate", 0, "samples a second in one channel, in `Hz`")
	f.StringVar(&o.Start, "start", "", "UTC `time` of the first sample, as in 2013-07-02T01:39:20.25Z")
	f.StringVar(&o.Layout, "layout", "", "sample order: for DADA "+dadaLayoutNames()+"; for GUPPI under 8 bits breakthrough or dspsr; for VDIF channel-pol")
	f.IntVar(&o.NPol, "npol", 0, "VDIF: 2 if neighbouring threads, or a lone thread's channels, are two polarisations; 1 if all are sub-bands")
	f.IntSliceVar(&o.Threads, "threads", nil, "VDIF: the thread `ids` to take, in order of sub-band and polarisation; one that was lost is a gap")
	f.StringVar(&o.Kind, "kind", "", ".npy: voltage or spectrum")
}

// allow refuses the format-specific options that are set but not named, since
// ignoring one would read the file otherwise than the user believes.
func (o Overrides) allow(format string, names ...string) error {
	set := map[string]bool{"--layout": o.Layout != "", "--npol": o.NPol != 0, "--threads": o.Threads != nil, "--kind": o.Kind != ""}
	for _, name := range slices.Sorted(maps.Keys(set)) {
		if set[name] && !slices.Contains(names, name) {
			return errs.Invalid.Errorf("%s does not apply to %s files; leave it out", name, format)
		}
	}
	return nil
}

// header returns the overriding header keys, in upper case.
func (o Overrides) header() map[string]string {
	keys := map[string]string{}
	for key, value := range o.Header {
		keys[strings.ToUpper(key)] = value
	}
	return keys
}

// apply replaces m's band, rate and start with those given, and checks them. A
// value that is still zero is unknown.
func (o Overrides) apply(m *signal.Meta) error {
	m.FreqMHz, m.BWMHz, m.Rate = cmp.Or(o.FreqMHz, m.FreqMHz), cmp.Or(o.BWMHz, m.BWMHz), cmp.Or(o.Rate, m.Rate)
	within := func(v, low, high float64) bool { return v == 0 || low <= v && v <= high }
	switch {
	case !within(m.FreqMHz, 1e-6, 1e9):
		return errs.Invalid.Errorf("a centre frequency of %g MHz is impossible; give --freq MHZ", m.FreqMHz)
	case !within(math.Abs(m.BWMHz), 1e-9, 1e7):
		return errs.Invalid.Errorf("a bandwidth of %g MHz is impossible; give --bw MHZ", m.BWMHz)
	case !within(m.Rate, 1e-3, 1e14):
		return errs.Invalid.Errorf("a sample rate of %g Hz is impossible; give --sample-rate HZ", m.Rate)
	}
	if o.Start != "" {
		if err := m.Start.UnmarshalText([]byte(o.Start)); err != nil {
			return errs.Invalid.Errorf("--start: %w", err)
		}
	}
	return nil
}

// applyHeader gives m a header with the overriding keys. One with no value is removed, and so is what it had set. Call it once m has its band.
func (o Overrides) applyHeader(m *signal.Meta) {
	given := &fields{values: o.header()}
	header := given.descriptive(nil)
	for key, value := range m.Header {
		if _, replaced := given.values[strings.ToUpper(key)]; !replaced {
			header[key] = value
		}
	}
	m.Header = header
	given.undoDedispersion(m)
}

// undoDedispersion takes from m whatever of its dedispersion has a key with no value.
func (f *fields) undoDedispersion(m *signal.Meta) {
	removed := func(key string) bool { _, named := f.values[key]; return named && !f.has(key) }
	if m.Dedispersed == nil || removed(keyDM) {
		m.Dedispersed = nil
		return
	}
	d, usual := *m.Dedispersed, usualDedispersion(*m)
	if removed(keyReference) {
		d.ReferenceMHz = usual.ReferenceMHz
	}
	if removed(keyConstant) {
		d.Constant = usual.Constant
	}
	m.Dedispersed = &d
}

// RateNote says how a signal's channels are not critically sampled, or is empty if they are.
func RateNote(m signal.Meta) string {
	if critical := criticalRate(m); math.Abs(m.Rate/critical-1) > 1e-6 {
		return fmt.Sprintf("the sample rate is %.10g Hz, but channels %.10g MHz wide imply %.10g Hz", m.Rate, math.Abs(m.ChannelBW()), critical)
	}
	return ""
}

// criticalRate returns the rate at which m's channels are sampled with nothing
// lost and nothing to spare.
func criticalRate(m signal.Meta) float64 {
	return math.Abs(m.BWMHz) * 1e6 / float64(m.NChan) * 2 / float64(m.Coding.Values())
}

// requireValues names, all at once, the options that a telescope recording needs
// and still lacks.
func (r *Recording) requireValues() error {
	m := r.Meta
	var lacks, options []string
	need := func(value float64, what, option string) {
		if value == 0 {
			lacks, options = append(lacks, what), append(options, option)
		}
	}
	need(m.FreqMHz, "centre frequency", "--freq MHZ")
	need(m.BWMHz, "bandwidth", "--bw MHZ (of the whole band, negative for lower sideband)")
	need(m.Rate, "sample rate", "--sample-rate HZ (of one channel)")
	if lacks != nil {
		return r.inputs[0].errorf("the file does not give its %s; give %s", strings.Join(lacks, " or "), strings.Join(options, " and "))
	}
	return nil
}

// requireBand is requireValues, with a note if the channels are not critically sampled.
func (r *Recording) requireBand() error {
	if err := r.requireValues(); err != nil {
		return err
	}
	if note := RateNote(r.Meta); note != "" {
		r.notef("%s; if one is wrong, ingest again with --bw or --sample-rate", note)
	}
	return nil
}

// checkLost refuses gaps of some bytes that are implausible beside all the bytes recorded,
// before them or after. A pipe is read ahead for those. The cause completes the refusal.
func (r *Recording) checkLost(lost float64, in *input, cause string, args ...any) error {
	needed, remedy := (lost-maxLostBytes)/maxLostRatio, "ingest the parts as separate signals"
	if needed <= 0 {
		return nil
	}
	if r.Pipe && needed > float64(in.size+maxPipeLookAhead) {
		remedy += ", or if much more follows, save the pipe to a file and ingest that"
	} else if _, err := in.reach(int64(min(math.Ceil(needed), 1<<62))); err != nil {
		return err
	}
	for _, in := range r.inputs {
		needed -= float64(in.size)
	}
	if needed > 0 {
		return in.errorf("%s; %s", fmt.Sprintf(cause, args...), remedy)
	}
	return nil
}
