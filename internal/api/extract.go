package api

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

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

// HasPrivateStart is PrivateStart, and also holds for a dedispersed recording, which can only be the copy of some result.
func (s *Signal) HasPrivateStart() bool {
	return s.PrivateStart || !s.IsFinding() && s.Dedispersed != nil
}

// HasPrivateDescription reports whether those who may not read a version see it only ForOutsiders.
func (s *Signal) HasPrivateDescription() bool { return s.IsFinding() || s.HasPrivateStart() }

// Amends gives an amendment what it keeps of the version that it describes anew. An extract stays at the same sample of its recording.
func (s *Signal) Amends(was *Signal) {
	s.Extracted, s.PrivateStart = was.Extracted, was.HasPrivateStart()
	if was.Extracted == nil || s.Start == was.Start && s.Rate == was.Rate {
		return
	}
	before := was.Start.Sub(was.Extracted.RecordingStart) * was.Rate / s.Rate
	s.Extracted, s.PrivateStart = &Extraction{Input: was.Extracted.Input, RecordingStart: s.Start.AddSeconds(-before)}, true
}

// ExtractionOf returns the mark for a join of some members, which is nil unless one of them has such a mark.
func ExtractionOf(members []Signal) *Extraction {
	if !slices.ContainsFunc(members, func(m Signal) bool { return m.Extracted != nil }) {
		return nil
	}
	earliest := slices.MinFunc(members, func(a, b Signal) int { return cmp.Compare(a.RecordingStart().Sub(*b.RecordingStart()), 0) })
	return &Extraction{RecordingStart: *earliest.RecordingStart()}
}
