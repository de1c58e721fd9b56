package api

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// PulsesInPage is the most rows in a PulseList.
const PulsesInPage = 1 << 13

// PulseList is a page of a search's table.
type PulseList struct {
	Pulses []PulseRow `json:"pulses"`
	// ReferenceMHz is the frequency at which they are timed.
	ReferenceMHz float64 `json:"reference"`
	// Next is what to skip for the next page, and is 0 on the last.
	Next int64 `json:"next,omitempty"`
}

// PulseRow is a pulse with its number in its table, and its time in other terms.
type PulseRow struct {
	Number int64 `json:"pulse"`
	signal.Pulse
	UTC time.Time `json:"utc"`
	// RecordingTime is the seconds from the start of the ingested signal, or nil if that is not known.
	RecordingTime *float64 `json:"recording_time"`
}

// PulseRow describes one of the pulses in the table s.
func (s *Signal) PulseRow(number int64, p signal.Pulse) PulseRow {
	row := PulseRow{Number: number, Pulse: p, UTC: s.Start.AddSeconds(p.Time).UTC()}
	if recorded := s.RecordingStart(); recorded != nil {
		row.RecordingTime = new(s.Start.Sub(*recorded) + p.Time)
	}
	return row
}
