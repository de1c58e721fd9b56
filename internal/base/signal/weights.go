package signal

// A filterbank or profile stores its weights as further float32 streams, one for
// each channel, after those of its samples. Where none are stored they are 1. Its spectrum
// keeps them for the way back, as complex streams that have each weight in both parts.

// HoldsWeights reports whether the signal has those streams.
func (m Meta) HoldsWeights() bool {
	return m.Kind.Detected() || m.Kind == Spectrum && Kind(m.Header[DetectedKey]).Detected()
}

// StoredStreams returns the number of streams, those of stored weights included.
func (m Meta) StoredStreams() int {
	if m.HoldsWeights() {
		return m.Streams() + m.NChan
	}
	return m.Streams()
}

// WeightsOf returns the box in which the weights of a box's channels are stored.
func (m Meta) WeightsOf(b Box) Box {
	first, end := b.Stream/m.NPol, (b.Stream+b.Streams+m.NPol-1)/m.NPol
	b.Stream, b.Streams = m.Streams()+first, end-first
	return b
}

// SamplesIn returns a stored box without its streams of weights. It may have none left.
func (m Meta) SamplesIn(b Box) Box {
	first, end := b.SharedStreams(m.Range(0, 0))
	b.Stream, b.Streams = first, end-first
	return b
}

// Seconds returns how long the signal lasts.
func (m Meta) Seconds() float64 { return m.SecondsBefore(m.Samples) }

// SecondsBefore returns the time from the start to a sample. A profile's last
// sub-integration has all its bins, but ends with the data that was folded.
func (m Meta) SecondsBefore(sample int64) float64 {
	if m.Kind != Profile || !(m.Folded > 0) {
		return float64(sample) / m.Rate
	} else if sample == m.Samples && m.Folded <= (float64(sample)+MostOverrun*float64(m.Bins))/m.Rate {
		return m.Folded
	}
	return min(float64(sample)/m.Rate, m.Folded)
}

// MostOverrun is the share by which a profile's last sub-integration may be longer than the others.
const MostOverrun = 0.05

// FillOnes gives some samples their whole weight.
func FillOnes(weights []float32) {
	for i := range weights {
		weights[i] = 1
	}
}

// CoveredBy returns an error unless some stored boxes hold each sample exactly once.
func (m Meta) CoveredBy(stored []Box) error {
	var boxes []Box
	for _, b := range stored {
		if b.Stream+b.Streams <= m.StoredStreams() {
			b = m.SamplesIn(b)
		}
		if b.Streams != 0 {
			boxes = append(boxes, b)
		}
	}
	return Tiles(boxes, m.Range(0, m.Samples))
}
