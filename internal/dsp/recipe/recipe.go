// Package recipe says what a job computes, whatever the method: it turns a
// request and its input's description into a Recipe.
package recipe

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Op is the kind of a job.
type Op string

// The operations.
const (
	Dedisperse Op = "dedisperse"
	Filter     Op = "filter"
	FFT        Op = "fft"
	IFFT       Op = "ifft"
	Search     Op = "search"
)

// Args is what a user asks for. Empty fields take their defaults. A field with
// help is an option of the command and of SQL: see api.Option.
type Args struct {
	Op  Op        `json:"op"`
	DMs []float64 `json:"dm,omitempty" for:"dedisperse filter search" help:"dispersion [measures] in pc/cm^3, as a list or as LO:HI:STEP; each makes a signal" search:"the dispersion [measures] to try, in pc/cm^3, as LO:HI:STEP or a list"`
	// DMRange is LO:HI:STEP, in place of DMs. Users give it as the same option.
	DMRange   string `json:"dm_range,omitempty"`
	Edges     string `json:"edges,omitempty" for:"dedisperse filter" help:"[how] to treat the ends: trim, pad or wrap (default trim, and wrap without a DM)"`
	Reference string `json:"reference,omitempty" for:"dedisperse filter search" help:"the [frequency] that is not delayed: band (the default), channel, or MHz" search:"time the pulses at this [frequency]: band (its centre, the default), or MHz"`

	// Taps names the job's second input, as a request's Response otherwise does. A recipe asks only whether it is set.
	Taps string `json:"taps,omitempty" for:"filter" help:"in place of a response, the [signal] that holds an impulse response; tap 0 has no delay"`

	Selection
	Interference
	Searching
	Polarimetry

	Output   signal.Kind `json:"output,omitempty" for:"dedisperse filter search" help:"[what] to store: voltage (the default), filterbank or profile" search:"[what] to store: pulses (the default), or series for the time series at each DM"`
	Bits     int         `json:"bits,omitempty" for:"dedisperse filter ifft" help:"store voltages at this many [bits] a number: 24 (the default), or 16 or 8 with a wider tolerance"`
	Channels int         `json:"channels,omitempty" for:"dedisperse filter search" help:"channels of a filterbank or profile, over the whole band" search:"channels in which to search, over the whole band (default: up to 4096, none under 62.5 kHz)"`
	Average  int         `json:"average,omitempty" for:"dedisperse filter search" help:"spectra averaged into each sample of a filterbank"`
	Products int         `json:"products,omitempty" for:"dedisperse filter" help:"1 for total power (the default), or 4 for all polarisation products"`

	Bins      int     `json:"bins,omitempty" for:"dedisperse filter" help:"phase bins of a profile"`
	Period    float64 `json:"period,omitempty" for:"dedisperse filter" help:"fold at this period in [seconds]; repeat it, or the next four options, for several pulsars"`
	Polyco    string  `json:"polyco,omitempty" for:"dedisperse filter" as:"file" help:"fold by this polyco [file]"`
	Predictor string  `json:"predictor,omitempty" for:"dedisperse filter" as:"file" help:"fold by this tempo2 predictor [file]"`
	Par       string  `json:"par,omitempty" for:"dedisperse filter" as:"file" help:"fold by this ephemeris [file], using tempo2; its DM is the default"`
	Pulsar    string  `json:"pulsar,omitempty" for:"dedisperse filter" help:"fold by the predictions for the pulsar of this [name] (default: the signal's SOURCE)"`
	Site      string  `json:"site,omitempty" for:"dedisperse filter" help:"fold by the predictions for the site of this [code] (default: the signal's TELESCOPE)"`
	Subint    float64 `json:"subint,omitempty" for:"dedisperse filter" help:"[seconds] in each sub-integration (default: one in all)"`
	Turns     int     `json:"turns,omitempty" for:"dedisperse filter" help:"whole [turns] of the pulsar in each sub-integration"`
	// OtherPulsars are folded besides. Users give them by repeating the options above.
	OtherPulsars []Folding `json:"other_pulsars,omitempty"`

	AxisDMs    []float64 `json:"axis_dm,omitempty" for:"dedisperse filter" help:"give all results the one time axis that a range over these [DMs] would"`
	Length     int64     `json:"transform_length,omitempty" for:"dedisperse filter" help:"transform this many [samples] (default: the fewest that serve)"`
	Definition int       `json:"definition,omitempty" help:"make the result as this [number] of the definition did (default: the latest)"`
	// Delays are those of the response, if it can move or echo any gaps. The job's driver measures them, whatever a request says.
	Delays *Delays `json:"response_delays,omitempty"`
	// PredictedDM says that the DM was left to the ephemeris, and is the predictor's for the scan and not the file's own line.
	PredictedDM bool `json:"predicted_dm,omitempty"`
	// HasFill says that a task has met a recorder's fill: see FindsFill. The job's driver sets it, unless the request has.
	HasFill bool `json:"has_fill,omitempty"`

	searched bool // see Recipe.FeedsSearch
}

// Recipe fixes a job's answer. For each stream of Input, padded with zeros to
// Length, and for each Result:
//
//	y = ifft(fft(x) * H)[First : First+Samples]
//
// where H is the result's Chirp for the stream's channel, times the stored
// response if there is one. FFT and IFFT do only their half.
//
// Real input is complex input with no imaginary part, unless it is Halved.
// Halved input is padded to 2*Length. Bins [0, Length) of its transform,
// rotated by Length/2 to centre the band, stand for fft(x); all counts below
// are then in complex samples at half the recorded rate, and Length is even.
type Recipe struct {
	Args Args // with defaults filled in
	// Input describes the stored signal or, if a part of that is selected, the View.
	Input signal.Meta
	View  *View
	// Derotation, unless it is nil, comes before the View, which takes its output for the stored signal.
	Derotation *Derotation
	// Convolution does likewise, and there is never both.
	Convolution *Convolution
	Response    *signal.Meta // of Length samples, for a Filter with no Convolution
	Length      int64
	Results     []Result // one for each DM and pulsar
	// Search is nil unless the job is one. Its only result then has only a Meta, and all the rest is there.
	Search *PulseSearch
	// Realigned says that the request had no DM, and Args has the input's: see keepReference.
	Realigned bool
	// Gaps finds the gaps of the input. It is nil if there are none: see SetGaps.
	Gaps signal.GapReader
	// StoredGaps finds the stored signal's own gaps, without its fill. It is nil until SetGaps is called.
	StoredGaps signal.GapReader
	// Emptied finds the stored signal's gaps, if the job must set them to zero. An inherited gap may hold values, and one that is swept must not.
	Emptied signal.GapReader
	// InputWeights says that the input may store weights: see SetWeights.
	InputWeights bool
	// Zap is nil unless interference or dropouts are to be left out. What those turn out to be is known only
	// while a job runs, when package zap sets Notches to find those within a box. Blanks are among
	// them if frames are dropped, and otherwise among the Gaps.
	Zap     *Zap
	Notches func(context.Context, signal.Box) ([]Notch, error)

	// pulsars has the arguments of each, if there are several. Args then has the first one's, with the DMs of all.
	pulsars   []Args
	alignment *alignment // of every result's Chirps; nil until the first is made
	losesEnds bool       // the samples that a short filter spoils at the ends are gaps
	stretch   [2]int64   // of y, outside which nothing is kept
	// whole is the recipe of which this is one step, if it is: see Whole.
	whole       *Recipe
	firstResult int
	derived     *derived
}

// Halved reports whether the input is real and is to be dedispersed.
func (r *Recipe) Halved() bool { return !r.Input.Coding.Complex && len(r.Args.DMs) > 0 }

// ResponseStream returns the stream of the stored response that multiplies a
// stream of the input. Its samples, real or complex, are bins in natural order.
func (r *Recipe) ResponseStream(stream int) int { return sharedStream(*r.Response, r.Input, stream) }

// SecondInput describes the job's stored response or taps. It is nil if there are neither.
func (r *Recipe) SecondInput() *signal.Meta {
	if r.Convolution != nil {
		return &r.Convolution.Taps
	}
	return r.Response
}

// Result is one signal that a job makes.
type Result struct {
	// Meta describes what is stored: y itself, or what is detected from it.
	Meta signal.Meta
	// With a reference outside the band, First may lie beyond either end of y, which repeats. In a trimmed profile
	// Samples may be more than Length too, and each channel uses only its own Frames. So methods take Recipe.Voltages.
	First, Samples int64
	// Chirps is nil if there is no DM. Fine channels have their own: see ChirpOf.
	Chirps *Chirps
	// Sweeps stands for Chirps in the weights of the input's swept gaps. It is nil
	// unless the input is dedispersed, and has gaps.
	Sweeps *Chirps
	// Detection is nil if y itself is stored.
	Detection *Detection
	// Pulsar is its number among the job's, and Repeats says that it differs from the result before only in its pulsar.
	Pulsar  int
	Repeats bool

	// ragged is the input's clean samples if each channel keeps its own frames, and is otherwise empty.
	ragged Range[int64]
	kept   []Range[int64] // see tabulateFrames
	moved  int64          // see Recipe.trims
	// trial is the number of its DM among its pulsar's, if there are several pulsars.
	trial int
	// filtered says that Chirps have been applied already: see Channelling.
	filtered bool
}

// Chirp is the response of one channel. At u cycles a sample, -1/2 <= u < 1/2,
// it is exp(2 pi i turns), with
//
//	turns = A u^2 / (1 + B u) + Phase + (Delay + Shift) u
//
// The first term is the channel's own dispersion. The others align it with the
// reference frequency. Shift is whole samples, so a method may apply it as an
// index, y[n] = z[(n + Shift) mod Length]; as a phase it must be reduced
// modulo Length in integers.
type Chirp struct {
	A, B  float64
	Phase float64 // |Phase| <= 1/2
	Delay float64 // |Delay| <= 1/2
	Shift int64
	// Without Shift, z[n] depends on x[n-Head : n+Tail+1], apart from the
	// ringing of the band edge.
	Head, Tail int64
}
