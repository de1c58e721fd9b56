// Package signal describes signals: their shape, sample coding, frequency and
// time, and the boxes of samples in which they are stored and read.
package signal

// Kind says what a signal's samples mean.
type Kind string

// The kinds of signal.
const (
	Voltage    Kind = "voltage"    // real or complex voltages against time
	Spectrum   Kind = "spectrum"   // complex bins in natural order
	Filterbank Kind = "filterbank" // detected power against time
	Profile    Kind = "profile"    // folded power: Bins phase bins for each sub-integration
	Pulses     Kind = "pulses"     // what a search found: a table, whose samples are rows
	Series     Kind = "series"     // a search's sums over the band against time, with a channel for each DM
)

// Meta is everything about a signal but its samples and their placement.
// Stream number channel*NPol + pol holds one polarisation (or product) of one
// channel.
type Meta struct {
	Kind    Kind   `json:"kind"`
	Coding  Coding `json:"coding"`
	Samples int64  `json:"samples"` // in each stream
	NChan   int    `json:"nchan"`
	NPol    int    `json:"npol"`

	FreqMHz float64 `json:"freq_mhz"`       // centre of the whole band
	BWMHz   float64 `json:"bw_mhz"`         // whole band; negative for lower sideband
	Rate    float64 `json:"sample_rate_hz"` // samples a second in each stream
	Start   Time    `json:"start"`          // of sample 0

	// Dedispersed is nil until dispersion has been removed.
	Dedispersed *Dedispersion `json:"dedispersed,omitempty"`
	// Bins is the number of phase bins of a Profile.
	Bins int `json:"bins,omitempty"`
	// Folded is how many seconds a Profile covers, or 0 if that was not recorded.
	Folded float64 `json:"folded_seconds,omitempty"`
	// Header keeps descriptive keys under their DADA names: SOURCE, TELESCOPE,
	// RA, DEC and any others that the recording had.
	Header map[string]string `json:"header,omitempty"`
}

// Dedispersion records the filter that a signal has been through.
type Dedispersion struct {
	DM float64 `json:"dm"`
	// ReferenceMHz is 0 when each channel was referred to its own centre.
	ReferenceMHz float64 `json:"reference_mhz"`
	Constant     float64 `json:"constant"` // s MHz^2
}

// Streams returns the number of streams.
func (m Meta) Streams() int { return m.NChan * m.NPol }

// ChannelBW returns the signed width of one channel in MHz.
func (m Meta) ChannelBW() float64 { return m.BWMHz / float64(m.NChan) }

// ChannelFreq returns the centre of channel c in MHz. Each of a search's series has the whole band.
func (m Meta) ChannelFreq(c int) float64 {
	if m.Kind == Series {
		return m.FreqMHz
	}
	return m.FreqMHz + (float64(c)+0.5-float64(m.NChan)/2)*m.ChannelBW()
}

// Range returns the box of samples [from, to) of every stream.
func (m Meta) Range(from, to int64) Box { return Box{Streams: m.Streams(), From: from, To: to} }
