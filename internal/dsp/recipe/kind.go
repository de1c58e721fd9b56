package recipe

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// transformed describes the input once it has been transformed or filtered, but
// before any trimming or detection.
//
// Detected power stays what it was when it is filtered, or transformed and
// transformed back. Such a result is the real part of y.
func (r *Recipe) transformed() signal.Meta {
	in, op := r.Input, r.Args.Op
	m := in
	m.Coding, m.Samples, m.Rate, m.Bins = signal.Complex64, r.samples(), r.rate(), 0
	if op != Filter || in.Kind != signal.Spectrum {
		m.Kind = r.Args.Output
	}
	if !in.FromDetected() {
		return m
	}
	m.Header = withKey(in.Header, signal.DetectedKey, "1")
	switch origin := signal.Kind(in.Header[signal.DetectedKey]); {
	case r.Args.Definition == FirstDefinition:
	case op == FFT && in.Kind.Detected():
		m.Header[signal.DetectedKey], m.Bins = string(in.Kind), in.Bins
	case op == Filter && in.Kind.Detected():
		m.Kind, m.Coding, m.Bins, m.Header = in.Kind, signal.Float32, in.Bins, in.Header
	case op == IFFT && in.Kind == signal.Spectrum && (origin == signal.Filterbank || origin == signal.Profile && in.Bins > 0):
		m.Kind, m.Coding, m.Bins = origin, signal.Float32, in.Bins
		delete(m.Header, signal.DetectedKey)
	}
	return m
}
