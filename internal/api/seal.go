package api

import (
	"fmt"
	"slices"
	"time"
)

// Seal describes the stripes that a recording is sealed into.
type Seal struct {
	// A stripe has Data pieces and Parity more files, each on a node of its own. Any Parity of them may be lost.
	Data   int `json:"data"`
	Parity int `json:"parity"`
	// Proven says that every file has since been read back from its device, and that no rack now has more than Parity of a stripe.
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

// Unproven returns a copy that is not Proven.
func (s Seal) Unproven() *Seal {
	s.Proven = false
	return &s
}

// LeastSeal returns that of a join, given its members': the one that survives least, with the last of the spares. It is nil if any is.
func LeastSeal(seals []*Seal) *Seal {
	if len(seals) == 0 || slices.Contains(seals, nil) {
		return nil
	}
	least := *slices.MinFunc(seals, func(a, b *Seal) int { return a.Parity - b.Parity })
	for _, s := range seals {
		if least.Proven = least.Proven && s.Proven; s.SpareUntil.After(least.SpareUntil) {
			least.SpareUntil = s.SpareUntil
		}
	}
	return &least
}

// SealRequest seals a version of a recording, and waits until its stripes are proven.
type SealRequest struct {
	Signal string `json:"signal"` // NAME or NAME@VERSION
	// FreeSpare frees the old copies then, and not a week later.
	FreeSpare bool `json:"free_spare,omitempty"`
}

// Sealed is a version after a seal.
type Sealed struct {
	SignalInfo
	WrittenBytes int64 `json:"written_bytes"`
}

// Outcome says in a line what has been done.
func (s Sealed) Outcome() string {
	return fmt.Sprintf("%s: wrote %s; sealed %s", s.Ref(), size(s.WrittenBytes), s.Seal)
}

// Unsealed counts the closed recordings that could be sealed, and are not.
type Unsealed struct {
	Versions int   `json:"versions"`
	Bytes    int64 `json:"bytes"` // of one copy
	// Oldest is since when a seal has been unfinished. It is zero if nobody has tried to seal any of them.
	Oldest time.Time `json:"oldest,omitzero"`
}
