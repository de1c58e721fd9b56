package api

import (
	"fmt"
	"time"
)

// Seal describes the stripes that a recording is sealed into.
type Seal struct {
	// A stripe has Data pieces and Parity more files, each on a node of its own. Any Parity of them may be lost.
	Data   int `json:"data"`
	Parity int `json:"parity"`
	// Proven says that every file has since been read back from its device.
	Proven bool `json:"proven"`
	// SpareUntil is when the copies from before the seal are to be freed. It is zero once they have been.
	SpareUntil time.Time `json:"spare_until,omitzero"`
}

func (s Seal) String() string {
	switch code := fmt.Sprintf("%d+%d", s.Data, s.Parity); {
	case !s.Proven:
		return code + ", but not yet proven"
	case s.SpareUntil.IsZero():
		return code + ", proven, with no spare"
	default:
		return code + ", proven, with a spare until " + s.SpareUntil.UTC().Format(time.DateOnly)
	}
}

// SealRequest seals a version of a recording, and waits until its stripes are proven.
type SealRequest struct {
	Signal string `json:"signal"` // NAME or NAME@VERSION
	// FreeSpare frees the old copies then, and not a week later.
	FreeSpare bool `json:"free_spare,omitempty"`
}

// Sealed is a version after a seal. A join has no Seal of its own.
type Sealed struct {
	SignalInfo
	WrittenBytes int64 `json:"written_bytes"`
}

// Outcome says in a line what has been done.
func (s Sealed) Outcome() string {
	wrote := fmt.Sprintf("%s: wrote %s", s.Ref(), size(s.WrittenBytes))
	if s.Seal == nil {
		return wrote + "; the recordings that have its rows are sealed"
	}
	return fmt.Sprintf("%s; sealed %s", wrote, s.Seal)
}

// Unsealed counts the closed recordings that could be sealed, and are not.
type Unsealed struct {
	Versions int   `json:"versions"`
	Bytes    int64 `json:"bytes"` // of one copy
	// Oldest is since when the first of them has waited.
	Oldest time.Time `json:"oldest,omitzero"`
}
