package api

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// SourceFormat is the form in which a recording's samples were given.
type SourceFormat string

// The source formats. An Array is a .npy file, or a program's own samples.
const (
	Array SourceFormat = "array"
	DADA  SourceFormat = "dada"
	GUPPI SourceFormat = "guppi"
	VDIF  SourceFormat = "vdif"
)

// Derivation says how an ingest worked out a recording's sample rate and start, so that an amendment can
// work them out again. Its zero value means that this is not known.
type Derivation struct {
	Format SourceFormat `json:"format"`
	// RateGiven says that the rate was stated outright, and owes nothing to the bandwidth.
	RateGiven bool `json:"rate_given,omitempty"`
	// If Skipped is not 0, the start is so many samples after Epoch.
	Epoch   signal.Time `json:"epoch,omitzero"`
	Skipped int64       `json:"skipped,omitempty"`
	// Bridged says that an append was placed by its time, and so by the rate. Nodes set it.
	Bridged bool `json:"bridged,omitempty"`
}

// Known reports whether the ingest said how.
func (d Derivation) Known() bool {
	return d.Format == Array || d.Format == DADA || d.Format == GUPPI || d.Format == VDIF
}

// MayBe reports whether the source may have had a format.
func (d Derivation) MayBe(f SourceFormat) bool { return d.Format == f || !d.Known() }

// Appending returns the derivation of a recording once r's samples follow it, from a sample on.
func (d Derivation) Appending(r IngestRequest, from int64) Derivation {
	counted := r.Derived.Skipped == d.Skipped+from && r.Derived.Epoch == d.Epoch
	d.Bridged = d.Bridged || r.Meta.Start != signal.Time{} && !counted
	return d
}
