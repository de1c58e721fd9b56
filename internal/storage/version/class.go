package version

import "github.com/kestrel-ridge/chirpdb/internal/storage/segment"

// Class returns that in which a user's new copy of the version is written. Only a recording may use the room that is kept for recordings.
func (r *Record) Class() segment.Class {
	if r.Made != nil {
		return segment.Job
	}
	return segment.Interactive
}
