// Package recipe says what a job computes, whatever the method: it turns a
// request and its input's description into a Recipe.
package recipe

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// Op is the kind of a job.
type Op string

// The operations.
const (
	Dedisperse Op = "dedisperse"
	Filter     Op = "filter"
	FFT        Op = "fft"
	IFFT       Op = "ifft"
)

// Args is what a user asks for. Empty fields take their defaults.
type Args struct {
	Op        Op        `json:"op"`
	DMs       []float64 `json:"dm,omitempty"`
	Edges     string    `json:"edges,omitempty"`     // trim, pad or wrap
	Reference string    `json:"reference,omitempty"` // band, channel, or a frequency in MHz

	Output   signal.Kind `json:"output,omitempty"`   // voltage, filterbank or profile
	Channels int         `json:"channels,omitempty"` // of a detected output, over the whole band
	Average  int         `json:"average,omitempty"`  // spectra averaged into one filterbank sample
	Products int         `json:"products,omitempty"` // 1 for total power; 4 for PP, QQ, Re and Im of conj(P) Q
	Bins     int         `json:"bins,omitempty"`     // phase bins of a profile
	Period   float64     `json:"period,omitempty"`   // seconds
	Polyco   string      `json:"polyco,omitempty"`   // the text of a polyco file
	Subint   float64     `json:"subint,omitempty"`   // seconds in a sub-integration; 0 for one in all

	Length     int64 `json:"transform_length,omitempty"` // 0 for the shortest that serves
	Definition int   `json:"definition,omitempty"`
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
	Args     Args // with defaults filled in
	Input    signal.Meta
	Response *signal.Meta // of Length samples, for Filter
	Length   int64
	Results  []Result // one for each DM
}

// Halved reports whether the input is real and is to be dedispersed.
func (r *Recipe) Halved() bool { return !r.Input.Coding.Complex && len(r.Args.DMs) > 0 }

// ResponseStream returns the stream of the stored response that multiplies a
// stream of the input. Its samples, real or complex, are bins in natural order.
func (r *Recipe) ResponseStream(stream int) int {
	channel, pol := stream/r.Input.NPol, stream%r.Input.NPol
	return channel%r.Response.NChan*r.Response.NPol + pol%r.Response.NPol
}

// Result is one signal that a job makes.
type Result struct {
	// Meta describes what is stored: y itself, or what is detected from it.
	Meta           signal.Meta
	First, Samples int64
	// Chirps has one entry for each channel, or is nil if there is no DM.
	Chirps []Chirp
	// Detection is nil if y itself is stored.
	Detection *Detection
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
