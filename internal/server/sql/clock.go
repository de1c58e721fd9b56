package sql

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

// timed is a version whose place in its recording is known, if it can be.
type timed struct {
	*read.Snapshot
	// recorded is the start of the recording, or nil.
	recorded *signal.Time
}

// timed returns the version that NAME or NAME@VERSION means in this statement.
func (r *reader) timed(text string) (*timed, error) {
	snap, err := r.snapshot(text)
	if err != nil {
		return nil, err
	}
	return &timed{snap, snap.RecordingStart()}, nil
}

// at returns the version and a sample's time. A profile's bins are evenly spaced, even in a short last sub-integration.
func (t *timed) at(sample int64) (*timed, float64) { return t, float64(sample) / t.Rate }

// clockColumns give a row's time, in seconds from the signal's start, in ways that trimming does not change.
func clockColumns[T any](prefix string, at func(T) (*timed, float64)) columns[T] {
	return columns[T]{
		newColumn(prefix+"utc", pg.Timestamp, func(item T) any {
			if t, seconds := at(item); t.Kind != signal.Spectrum {
				return t.Start.AddSeconds(seconds).UTC().UnixMicro()
			}
			return nil
		}),
		newColumn(prefix+"recording_time", pg.Float8, func(item T) any {
			if t, seconds := at(item); t.Kind != signal.Spectrum && t.recorded != nil {
				return t.Start.Sub(*t.recorded) + seconds
			}
			return nil
		}),
	}
}
