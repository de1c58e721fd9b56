package api

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// The distribution keys, and the ways to place second copies.
const (
	ByBlock  = "block"  // each batch on the next segment: the default
	ByStream = "stream" // each stream on one segment
	ByScan   = "scan"   // each ingest or append on one segment

	Scattered = "scattered" // second copies all over the cluster: the default
	Paired    = "paired"    // one mirror segment for each primary
)

// Distribution says where a signal's rows go. The zero value spreads evenly.
type Distribution struct {
	Key        string `json:"distributed_by,omitempty"`
	OnSegments []int  `json:"on_segments,omitempty"` // for first copies; empty means all
	Mirrors    string `json:"mirrors,omitempty"`
}

// Signal describes one version of a signal.
type Signal struct {
	Name    string `json:"name"`
	Version int64  `json:"version"`
	Owner   string `json:"owner"`
	signal.Meta
	Distribution
	Rows     int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`    // of one copy
	Checksum string `json:"checksum"` // 16 hexadecimal digits
	// Stride is set if rows are stripes: runs of samples this far apart.
	Stride int64 `json:"stride,omitempty"`
	// Open marks an unfinished ingest. Samples, Rows, Bytes and Checksum are
	// then those of its unbroken prefix.
	Open    bool        `json:"open"`
	Created time.Time   `json:"created"`
	Expires time.Time   `json:"expires,omitzero"`
	Made    *Provenance `json:"made_by,omitempty"` // nil for an ingest
}

// Ref returns the name and number of the version.
func (s Signal) Ref() signal.Ref { return signal.Ref{Name: s.Name, Version: s.Version} }

// Provenance says how a job made a version.
type Provenance struct {
	Job      string     `json:"job"`
	Request  JobRequest `json:"request"`
	Input    signal.Ref `json:"input"`
	Response signal.Ref `json:"response,omitzero"`
	Result   int        `json:"result"` // which of the job's results
}

// SignalInfo is a version with its placement.
type SignalInfo struct {
	Signal
	Segments       []SegmentRows `json:"segments"`        // first copies
	MirrorSegments []SegmentRows `json:"mirror_segments"` // second copies
	GapSamples     int64         `json:"gap_samples"`     // lost by the recorder, over all streams
}

// SegmentRows is what one segment holds of a version.
type SegmentRows struct {
	Segment int   `json:"segment"`
	Node    int   `json:"node"`
	Rows    int64 `json:"rows"`
	Bytes   int64 `json:"bytes"`
}

// ListRequest asks for a page of signals, in order of name and then version.
type ListRequest struct {
	Name     string `json:"name,omitempty"` // exactly this signal
	Prefix   string `json:"prefix,omitempty"`
	Versions bool   `json:"versions,omitempty"` // every version, not only the latest
	After    string `json:"after,omitempty"`    // Next of the page before
	Limit    int    `json:"limit,omitempty"`    // 1,000 at most, and by default
}

// SignalList is a page of signals. Next is empty on the last page.
type SignalList struct {
	Signals []Signal `json:"signals"`
	Next    string   `json:"next,omitempty"`
}

// IngestRequest begins an ingest, or resumes the one with the same Source.
type IngestRequest struct {
	Name string `json:"name"`
	// Meta describes the new samples. Its Samples is 0 if not yet known.
	Meta signal.Meta `json:"meta"`
	// Source is a fingerprint of the input, of at most 128 bytes. It makes the
	// request safe to repeat. For a pipe, draw one at random.
	Source string `json:"source"`
	Append bool   `json:"append,omitempty"`
	Distribution
}

// Ingest tells a client what to send. Batch i is samples [i*BatchSamples,
// (i+1)*BatchSamples) of the source's every stream; only the last is shorter.
type Ingest struct {
	signal.Ref
	BatchSamples int64 `json:"batch_samples"`
	// Saved lists the batches already acknowledged, in order.
	Saved []int64 `json:"saved"`
	// Closed says that this source has been ingested whole: nothing is left to do.
	Closed bool `json:"closed"`
	// Route[i % len(Route)] is the best node for batch i. Any node accepts it.
	Route []int `json:"route"`
}

// Batch goes before a batch's samples, which are one row for each stream in the
// recorded coding: Streams * Coding.Bytes(Samples) bytes. It is safe to resend.
type Batch struct {
	signal.Ref
	Index   int64 `json:"index"`
	Samples int64 `json:"samples"` // in each stream
	// Gaps count from the start of the source, and lie within the batch.
	Gaps []signal.Gap `json:"gaps,omitempty"`
}

// CloseIngest makes the version. It is safe to repeat.
type CloseIngest struct {
	signal.Ref
	Samples int64 `json:"samples"` // sent, in each stream
}

// Check is the outcome of reading both copies of every row from disk.
type Check struct {
	signal.Ref
	Rows     int64  `json:"rows"`
	Checksum string `json:"checksum"`
	Samples  int64  `json:"samples"`
	Bytes    int64  `json:"bytes"`
	Open     bool   `json:"open"`
	// SingleRows have only one copy that could be read.
	SingleRows int64 `json:"rows_with_one_copy"`
}

// Dropped lists the versions that a drop removed.
type Dropped struct {
	Name     string  `json:"name"`
	Versions []int64 `json:"versions"`
}

// RedistributeRequest moves a version's rows. Without Mirrors, the kind of
// mirrors stays as it was.
type RedistributeRequest struct {
	Signal string `json:"signal"` // NAME or NAME@VERSION
	Distribution
}

// Redistributed is a version after a move.
type Redistributed struct {
	SignalInfo
	MovedBytes int64 `json:"moved_bytes"`
}

// StorageHealth says what has fewer than two copies within reach.
type StorageHealth struct {
	AtRisk []AtRisk `json:"at_risk"`
	// Partial says that there were too many versions to look at them all.
	Partial bool `json:"partial,omitempty"`
	// Auditing lists nodes whose files are being compared with the catalog.
	Auditing       []int `json:"auditing,omitempty"`
	FailedSegments []int `json:"failed_segments,omitempty"`
	FullSegments   []int `json:"full_segments,omitempty"`
	// Reconciling is set from a restore of the catalog until it has been
	// compared with the segments. No file is deleted meanwhile.
	Reconciling bool `json:"reconciling,omitempty"`
}

// AtRisk counts a version's rows that lack copies.
type AtRisk struct {
	signal.Ref
	SingleRows      int64 `json:"rows_with_one_copy"`
	UnavailableRows int64 `json:"rows_unavailable"`
	Nodes           []int `json:"nodes"` // where the missing copies should be
}

// SegmentStatus is the state of one segment's disk.
type SegmentStatus struct {
	Segment   int    `json:"segment"`
	Node      int    `json:"node"`
	Files     int    `json:"files"`
	Bytes     int64  `json:"bytes"`
	FreeBytes int64  `json:"free_bytes"`
	Queue     int    `json:"queue"` // reads and writes under way or waiting
	Full      bool   `json:"full,omitempty"`
	Failure   string `json:"failure,omitempty"`
}
