package api

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// ExtractRequest copies a stretch of a recording's original bits into a new recording. It is safe to repeat.
type ExtractRequest struct {
	Input string `json:"input"` // NAME or NAME@VERSION
	// Into is expanded as a job's is. It is by default the input's name, a code for the stretch, and the user's name.
	Into string `json:"into,omitempty"`
	// From and Duration are as for a job.
	From     string  `json:"from,omitempty"`
	Duration float64 `json:"duration,omitempty"`
	// DM widens the stretch to all that a job would read to dedisperse it, to the Reference frequency.
	DM        float64 `json:"dm,omitempty"`
	Reference string  `json:"reference,omitempty"`
}

// Extraction marks an extract, or a join or an amendment of one. Its start is that of a burst, and so is as private as its samples.
// Everyone may see these fields.
type Extraction struct {
	// Input is the version that was copied. A join has none.
	Input signal.Ref `json:"input,omitzero"`
	// RecordingStart is the start of the ingested signal that the samples came from.
	RecordingStart signal.Time `json:"recording_start"`
}

// IsFinding reports whether a version is a result or an extract. It is then bound by its sources' embargoes, and so is its description.
func (s *Signal) IsFinding() bool { return s.Made != nil || s.Extracted != nil }
