package signal

import "math"

// Mirrored reports whether a complex signal was made from real samples at their
// own rate, which is twice a channel's width. Frequency 0 is then the edge at which
// each channel begins, and the negative frequencies hold the channel's mirror image.
func (m Meta) Mirrored() bool {
	return m.Coding.Complex && !m.FromDetected() && math.Abs(m.Rate/(2e6*math.Abs(m.ChannelBW()))-1) < 0.01
}

// BinHz returns the frequency of bin k of a Spectrum, as numpy.fft.fftfreq does.
func (m Meta) BinHz(k int64) float64 {
	if 2*k >= m.Samples {
		k -= m.Samples
	}
	return float64(k) * m.Rate / float64(m.Samples)
}

// SkyMHz returns the sky frequency of sample k of a channel. Only the bins of a
// spectrum of voltages differ from the channel's centre.
func (m Meta) SkyMHz(channel int, k int64) float64 {
	centre, sideband := m.ChannelFreq(channel), math.Copysign(1, m.BWMHz)
	switch {
	case m.Kind != Spectrum || m.FromDetected():
		return centre
	case m.Mirrored():
		return centre - m.ChannelBW()/2 + sideband*math.Abs(m.BinHz(k))/1e6
	}
	return centre + sideband*m.BinHz(k)/1e6
}
