package api

import "github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"

// Tempo2Request says how to make the predictor for a job that has only an ephemeris.
type Tempo2Request struct {
	// Attempt is the first to make. The job takes its Par in place of its own, whichever attempt gives the predictor.
	polyco.Attempt
	// Finer has the attempts to make in turn while a predictor is too far from tempo2's own phases.
	Finer []polyco.Attempt `json:"finer,omitempty"`
	// SpinHz turns the seconds by which tempo2 says that its fit is out into turns.
	SpinHz float64 `json:"spin_hz"`
	// Predictor is that of the job which the request repeats, by its key, or with IfStale of the result that it asks for again. If it is set, tempo2 need not run.
	Predictor string `json:"predictor,omitempty"`
}
