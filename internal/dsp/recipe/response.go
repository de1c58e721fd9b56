package recipe

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// shares reports whether a response or some taps have a signal's channels or one for all, and likewise its polarisations.
func shares(h, in signal.Meta) bool {
	return (h.NChan == 1 || h.NChan == in.NChan) && (h.NPol == 1 || h.NPol == in.NPol)
}

// sharedStream returns their stream for one of the signal's.
func sharedStream(h, in signal.Meta, stream int) int {
	return stream/in.NPol%h.NChan*h.NPol + stream%in.NPol%h.NPol
}

func (r *Recipe) checkResponse() error {
	h, in := r.Response, r.Input
	switch {
	case r.Args.Op != Filter && h != nil:
		return errs.Invalid.Errorf("%s takes no stored response: use filter", r.Args.Op)
	case r.Args.Op != Filter, r.Convolution != nil:
		return nil
	case h == nil:
		return errs.Invalid.Errorf("filter needs a frequency response or taps: ingest either, and name it with --response or --taps")
	case h.Samples != r.Length:
		return errs.Invalid.Errorf("the response has %d bins and the transform has %d: give one value for each bin, in the order of numpy.fft.fft", h.Samples, r.Length)
	case !shares(*h, in):
		return errs.Invalid.Errorf("the response has %d channels and %d polarisations, and the signal %d and %d: each count must be the signal's, or 1 to share the response", h.NChan, h.NPol, in.NChan, in.NPol)
	case r.Args.Definition == FirstDefinition:
		return nil
	}
	if err := checkResponseBand(*h, in); err != nil {
		return err
	}
	// Real samples and complex ones of the same band have spectra that are laid out differently.
	if ratio := h.Rate / r.rate(); h.BWMHz != 0 && h.Coding.Complex && positive(ratio) && max(ratio, 1/ratio) > 1.9 {
		return errs.Invalid.Errorf("the response is the spectrum of samples at %g Hz, and this transform is of samples at %g Hz: give the spectrum of a signal that is sampled alike, or ingest the response as a plain array, with no --freq or --bw", h.Rate, r.rate())
	}
	return nil
}

// checkResponseBand refuses a response that says what it is, and is not a
// spectrum of the input's band. A plain array says nothing.
func checkResponseBand(h, in signal.Meta) error {
	const remedy = "give the spectrum of a signal of the same band, or ingest the response as a plain array, with no --freq or --bw"
	differ := func(a, b float64) bool {
		return a != 0 && b != 0 && math.Abs(a-b) > 1e-4*math.Abs(in.ChannelBW())+1e-9*math.Abs(a)
	}
	centre := in.FreqMHz
	if h.NChan < in.NChan && in.BWMHz != 0 && differ(h.FreqMHz, centre) {
		// A response that all channels share may have been measured in any one.
		channel := math.Round((h.FreqMHz - in.ChannelFreq(0)) / in.ChannelBW())
		centre = in.ChannelFreq(int(max(0, min(channel, float64(in.NChan-1)))))
	}
	switch {
	case h.FreqMHz == 0 && h.BWMHz == 0:
		return nil
	case h.Kind != signal.Spectrum:
		return errs.Invalid.Errorf("the response is a %s signal against time, and not a spectrum: %s", h.Kind, remedy)
	case h.FromDetected() && !in.FromDetected():
		return errs.Invalid.Errorf("the response is a spectrum of detected power, and the signal holds voltages: %s", remedy)
	case differ(h.ChannelBW(), in.ChannelBW()), in.FreqMHz != 0 && differ(h.FreqMHz, centre):
		return errs.Invalid.Errorf("the response is for another band, %g MHz at %g MHz (nchan %d), and the signal has %g MHz at %g MHz (nchan %d): %s",
			h.BWMHz, h.FreqMHz, h.NChan, in.BWMHz, in.FreqMHz, in.NChan, remedy)
	}
	return nil
}
