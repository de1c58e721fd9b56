package api

import (
	"cmp"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Release is also the Python package's __version__, and names the archives of `make dist`.
const Release = "0.5.0"

// Provenance says how a job made a version.
type Provenance struct {
	Job string `json:"job"`
	// Request makes this version again, once its Key is cleared: it names the
	// inputs' versions, and states every default. Release 0.2.0 kept the request
	// as it was sent, and none of the checksums, the release or the method.
	Request JobRequest `json:"request"`
	Result  int        `json:"result"` // which of Request's results

	Input         signal.Ref `json:"input"`
	InputChecksum string     `json:"input_checksum,omitempty"`
	// InputStart is the time of phase 0, in a profile folded at a constant period. A table of pulses has it too.
	InputStart *signal.Time `json:"input_start,omitempty"`
	// InputDigest is the HiddenDigest of the inputs.
	InputDigest string `json:"input_digest,omitempty"`
	// RecordingStart is the start of the ingested signal from which the input came, by any
	// number of jobs. It is nil if one of those jobs was release 0.2.0's, and its input had gone by the upgrade.
	RecordingStart   *signal.Time `json:"recording_start,omitempty"`
	Response         signal.Ref   `json:"response,omitzero"`
	ResponseChecksum string       `json:"response_checksum,omitempty"`

	Release string `json:"release,omitempty"`
	Method  string `json:"method,omitempty"` // the one that ran

	// Tolerance is that of voltages stored at 16 or 8 bits. Other results have their definition's, and state none.
	Tolerance float64 `json:"tolerance,omitempty"`

	// LeftOut is nil unless the request asks to leave out interference, or the job warns of other losses.
	LeftOut *recipe.LeftOut `json:"left_out,omitempty"`
	// Unlisted is nil unless the version is a table of pulses.
	Unlisted *recipe.Unlisted `json:"unlisted,omitempty"`
}

// Args returns the request's arguments, with the definition that made the version.
func (p *Provenance) Args() recipe.Args {
	args := p.Request.Args
	args.Definition = cmp.Or(args.Definition, recipe.FirstDefinition)
	return args
}

// Form returns the form in which a version is stored, if it is of computed voltages.
func (s *Signal) Form() packed.Form {
	if s.Made == nil {
		return packed.Default
	}
	return s.Made.Request.Form()
}

// StoredBytes returns about how many bytes hold a box of a version.
func (s *Signal) StoredBytes(b signal.Box) int64 {
	if s.Made == nil {
		return s.Coding.BoxBytes(b)
	}
	return s.Form().StoredBytes(s.Meta, b)
}

// RecordingStart returns the start of the recording that a version is or was made from, if that was kept.
func (s *Signal) RecordingStart() *signal.Time {
	if s.Extracted != nil {
		return new(s.Extracted.RecordingStart)
	} else if s.Made == nil {
		return new(s.Start)
	}
	return s.Made.RecordingStart
}
