package signal

import (
	"math"
	"strconv"
	"strings"
)

// Oversampling reads a header's OS_FACTOR, a fraction such as 32/27. It is 1 if there is none.
func Oversampling(header map[string]string) float64 {
	above, below, _ := strings.Cut(header["OS_FACTOR"], "/")
	a, _ := strconv.Atoi(above)
	b, _ := strconv.Atoi(below)
	if a <= 0 || b <= 0 {
		return 1
	}
	return float64(a) / float64(b)
}

// Mirrored reports whether a complex signal was made from real samples at their
// own rate, which is twice a channel's width. Frequency 0 is then the edge at which
// each channel begins, and the negative frequencies hold the channel's mirror image.
// Channels that the header says are oversampled by 2 have that rate too.
func (m Meta) Mirrored() bool {
	twice := func(ratio float64) bool { return math.Abs(ratio/2-1) < 0.01 }
	return m.Coding.Complex && !m.FromDetected() && twice(m.Rate/(1e6*math.Abs(m.ChannelBW()))) && !twice(Oversampling(m.Header))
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
