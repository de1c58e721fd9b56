package recipe

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// The values of Args.Edges.
const (
	Trim = "trim" // drop the samples that the ends pollute
	Pad  = "pad"  // take the input as zero outside
	Wrap = "wrap" // take the input as periodic
)

// The values of Args.Reference, other than a frequency.
const (
	Band    = "band"    // the centre of the whole band
	Channel = "channel" // each channel's own centre
)

// Limits on a request.
const (
	MaxDMs    = 1024    // in one job
	MaxDM     = 1e5     // in size, pc/cm^3
	MaxLength = 1 << 42 // of a transform

	minReferenceMHz, maxReferenceMHz = 1e-3, 1e12
)

// settle checks what can be checked without the input, and fills in defaults.
func (a Args) settle() (_ Args, err error) {
	if a.Definition, err = a.settleDefinition(); err != nil {
		return a, err
	}
	if a.Op == Search {
		return a.settleSearch()
	}
	if a.Searching != (Searching{}) {
		return a, errs.Invalid.Errorf("--max-width, --sigma, --coherent-step, --most, --zero-dm and --keep-interference are options of search: leave them out")
	}
	if a, err = a.settleEphemeris(); err != nil {
		return a, err
	}
	if a, err = a.settleDMs(); err != nil {
		return a, err
	}
	switch a.Op {
	case Dedisperse:
		if len(a.DMs) == 0 {
			return a, errs.Invalid.Errorf("dedisperse needs a dispersion measure: give --dm")
		}
		a.Edges = cmp.Or(a.Edges, Trim)
	case Filter:
		if len(a.DMs) > 0 && a.Definition > FirstDefinition {
			a.Edges = cmp.Or(a.Edges, Trim)
		}
		a.Edges = cmp.Or(a.Edges, Wrap)
	case FFT, IFFT:
		if a.Edges = cmp.Or(a.Edges, Wrap); len(a.DMs) > 0 || a.Edges != Wrap {
			return a, errs.Invalid.Errorf("%s transforms the whole signal as it is: leave out --dm and --edges", a.Op)
		}
	default:
		return a, errs.Invalid.Errorf("unknown operation %q: use dedisperse, search, filter, fft or ifft", a.Op)
	}
	if a.Edges != Trim && a.Edges != Pad && a.Edges != Wrap {
		return a, errs.Invalid.Errorf("unknown edges %q: use trim, pad or wrap", a.Edges)
	}
	if len(a.DMs) > 0 {
		a.Reference = cmp.Or(a.Reference, Band)
	} else if a.Reference != "" {
		return a, errs.Invalid.Errorf("a reference frequency means nothing without a DM: give --dm, or leave out --reference")
	}
	return a.settleOutput()
}

// Canonical returns the arguments in one spelling, with the defaults that don't
// depend on the input filled in. Invalid ones stay invalid.
func (a Args) Canonical() Args {
	if each := a.EachPulsar(); len(each) == 1 {
		a = each[0]
	}
	a, _ = a.settle()
	if len(a.DMs) == 0 {
		a.DMs = nil
	}
	if mhz, err := strconv.ParseFloat(a.Reference, 64); err == nil {
		a.Reference = strconv.FormatFloat(mhz, 'g', -1, 64)
	}
	if a.Form() == packed.Default {
		a.Bits = 0
	}
	if a.Output.Detected() {
		a.Products = cmp.Or(a.Products, 1)
	}
	return a
}

// settleOutput refuses options that the chosen output would silently ignore.
func (a Args) settleOutput() (Args, error) {
	plain := signal.Voltage
	if a.Op == FFT {
		plain = signal.Spectrum
	}
	a.Output = cmp.Or(a.Output, plain)
	detected := a.Output.Detected()
	switch {
	case a.Output != plain && (a.Op == FFT || a.Op == IFFT):
		return a, errs.Invalid.Errorf("%s can only make a %s: leave out --output", a.Op, plain)
	case a.Output != plain && !detected:
		return a, errs.Invalid.Errorf("unknown output %q: use voltage, filterbank or profile", a.Output)
	case !detected && (a.Channels != 0 || a.Products != 0):
		return a, errs.Invalid.Errorf("--channels and --products describe detected power: add --output filterbank or --output profile")
	case a.Output != signal.Filterbank && a.Average != 0:
		return a, errs.Invalid.Errorf("--average describes a filterbank: use --output filterbank, or leave it out")
	case a.Output != signal.Profile && (a.Bins != 0 || a.Period != 0 || a.predicted() || a.Par != "" || a.Subint != 0 || a.Turns != 0):
		return a, errs.Invalid.Errorf("--bins, --period, --polyco, --predictor, --par, --subint and --turns describe a folded profile: use --output profile, or leave them out")
	case !a.predicted() && a.Par == "" && (a.Pulsar != "" || a.Site != ""):
		return a, errs.Invalid.Errorf("--pulsar and --site choose among predictions of the phase: give --par, --predictor or --polyco, or leave them out")
	}
	return a, nil
}

// referenceMHz returns the frequency to which a signal is to be aligned, or 0
// for each channel's own centre.
func (a Args) referenceMHz(input signal.Meta) (float64, error) {
	switch a.Reference {
	case Band:
		return input.FreqMHz, nil
	case Channel:
		return 0, nil
	}
	mhz, err := strconv.ParseFloat(a.Reference, 64)
	if err != nil || !(mhz >= minReferenceMHz && mhz <= maxReferenceMHz) {
		return 0, errs.Invalid.Errorf("the reference is %q: use band, channel, or a frequency from %g to %g MHz", a.Reference, minReferenceMHz, maxReferenceMHz)
	}
	return mhz, nil
}

// defaultTarget names result i of a job on the signal input (NAME or
// NAME@VERSION), as in B1937+21.dm71.02.voltage.USER. The args are a Recipe's.
func defaultTarget(input string, args Args, i int, user string, veil Veil) string {
	name, _, _ := strings.Cut(input, "@")
	if len(args.DMs) > 0 {
		name += dmSuffix(args.DMs[i], veil)
	}
	if args.Op == Filter {
		name += ".filtered"
	}
	return name + "." + string(args.Output) + "." + user
}

// Target names result i of a job whose user may have chosen the name into.
// With several DMs, that name gains each DM.
func Target(into, input string, args Args, i int, user string, veil Veil) string {
	if args.Op == Search { // all its DMs make one result
		args.DMs = nil
	}
	switch {
	case into == "":
		return defaultTarget(input, args, i, user, veil)
	case len(args.DMs) > 1:
		return into + dmSuffix(args.DMs[i], veil)
	}
	return into
}

func dmSuffix(dm float64, veil Veil) string {
	return "." + veil.cover("dm", "dm"+strconv.FormatFloat(dm, 'g', -1, 64))
}

// Veil gives the code that stands for a DM or a pulsar in the name of a private result. That of a public one is nil.
type Veil func(string) string

func (v Veil) cover(kind, word string) string {
	if v == nil {
		return word
	}
	return kind + "_" + v(word)
}
