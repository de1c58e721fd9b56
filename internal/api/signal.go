package api

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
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
	// Embargoes are the signal's own, and those of all that it was made from. A reader must
	// be let in by each. Access is that of the one which lasts longest.
	Access
	Embargoes []Embargo `json:"embargoes,omitempty"`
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
	// Maker is the user for whom a job made this very version. A copy that was loaded or brought back has none.
	Maker string `json:"maker,omitempty"`
	// RunBy is the administrator who made a result or a join under another user's name, if one did.
	RunBy string `json:"run_by,omitempty"`
	// LabelledBy is the administrator whose label such a result has. It is empty if the label is its maker's, as one that a remake kept is.
	LabelledBy string `json:"labelled_by,omitempty"`
	// Labels is nil unless a request with IfStale and another label has found the result current. It then has all its labels, from
	// the oldest. An empty one stands for its job's having had none.
	Labels []string `json:"labels,omitempty"`
	// Extracted is nil unless the samples were copied from a stretch of another recording.
	Extracted *Extraction `json:"extracted,omitempty"`
	// PrivateStart says that even its recording's start would place something that was found there. Its description is then as private as its samples.
	// So it is for a copy of a result or an extract, for an extract whose start has been amended, and for all that is made from those.
	PrivateStart bool `json:"private_start,omitempty"`
	// Seal is nil unless its rows are in stripes.
	Seal *Seal `json:"seal,omitempty"`
	// Withheld marks the description of a private result or extract that is ForOutsiders. It is never stored.
	Withheld bool `json:"withheld,omitempty"`
	// Members are the versions that a join or an amendment reads, in order of channel. Its counts are then theirs.
	Members []Member `json:"members,omitempty"`
}

// Ref returns the name and number of the version.
func (s Signal) Ref() signal.Ref { return signal.Ref{Name: s.Name, Version: s.Version} }

// SignalInfo is a version with its placement.
type SignalInfo struct {
	Signal
	// ID is the signal's, and Sources are those of all that it was made from. A SetRequest may name one, even if it has been deleted.
	ID      string   `json:"id"`
	Sources []string `json:"sources,omitempty"`

	Segments       []SegmentRows `json:"segments"`        // first copies
	MirrorSegments []SegmentRows `json:"mirror_segments"` // second copies
	// ThirdSegments is where the third copies of a recording that was placed by hand are, or are to be.
	ThirdSegments []SegmentRows `json:"third_segments"`
	// Survives is how many more nodes may now be lost, whichever they are, or -1 if some rows are out of reach. It is nil unless it was asked for.
	Survives *int `json:"survives,omitempty"`

	// LastUsed is when it was last read or given to a job, if that has been recorded. It comes only with Survives.
	LastUsed time.Time `json:"last_used,omitzero"`

	// Unreadable says why, if a join lacks a member. The rest then describes its other members.
	Unreadable string `json:"unreadable,omitempty"`

	GapSamples int64 `json:"gap_samples"` // in gaps, over all streams
	// Gaps has the first GapsInInfo of the GapCount gaps between the signal's ends, with no sample in two.
	// Over GapsCounted gaps are counted as they are stored, so if any overlap, a full listing may have another number.
	Gaps     []signal.Gap `json:"gaps,omitempty"`
	GapCount int          `json:"gap_count,omitempty"`
	// HasGaps is also set if swept gaps lie only beyond the ends.
	HasGaps bool `json:"has_gaps,omitempty"`
	// Weighted is set unless every sample's weight is 1.
	Weighted bool `json:"weighted,omitempty"`
	// KeepsWeights is set for the spectrum of power with weights. Its own samples have none, but its inverse gets those.
	KeepsWeights bool `json:"keeps_weights,omitempty"`
}

// GapsInInfo and GapsInPage are the most gaps in a SignalInfo and in a GapList.
const (
	GapsInInfo = 100
	GapsInPage = 10_000
)

// GapsCounted is about the most gaps whose GapCount is exactly the length of their listing.
const GapsCounted = 1000

// GapList is a page of gaps, in order of time. The next page skips Next of them,
// and on the last page that is 0.
type GapList struct {
	Gaps []signal.Gap `json:"gaps"`
	Next int          `json:"next,omitempty"`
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
	Trash    bool   `json:"trash,omitempty"`    // every version in the trash, and no others
	After    string `json:"after,omitempty"`    // Next of the page before
	Limit    int    `json:"limit,omitempty"`    // 1,000 at most, and by default
	// Where picks from the Limit signals of a page, which may thus be empty and not the last.
	Where
}

// SignalList is a page of signals. Next is empty on the last page.
type SignalList struct {
	Signals []Signal `json:"signals"`
	Next    string   `json:"next,omitempty"`
	// Revision is the catalog's, for a change that follows.
	Revision int64 `json:"revision,omitempty"`
}

// Check is the outcome of reading both copies of every row from disk.
type Check struct {
	signal.Ref
	Rows     int64  `json:"rows"`
	Checksum string `json:"checksum"`
	Samples  int64  `json:"samples"`
	Bytes    int64  `json:"bytes"`
	Open     bool   `json:"open"`
	// SingleRows have only one copy that could be read, or if sealed can bear no more loss.
	SingleRows int64 `json:"rows_with_one_copy"`
	// ShortRows are sealed, in stripes of which some file could not be read.
	ShortRows int64 `json:"rows_in_short_stripes,omitempty"`
}

// Dropped lists the versions that a drop removed, or an undrop brought back.
type Dropped struct {
	Name     string  `json:"name"`
	Versions []int64 `json:"versions"`
	// TrashUntil is set if some of them went to the trash.
	TrashUntil time.Time `json:"trash_until,omitzero"`
}

// DroppedResults lists the results that went with a label.
type DroppedResults struct {
	Dropped []signal.Ref `json:"dropped"`
	// Kept has those that only lost the label, since they have another, or were made with none.
	Kept []signal.Ref `json:"kept,omitempty"`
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
