package api

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// MaxBatchGaps is the most gaps in a batch, whose record goes in the catalog.
const MaxBatchGaps = 1 << 14

// IngestRequest begins an ingest, or resumes the one with the same Source.
type IngestRequest struct {
	Name string `json:"name"`
	// Meta describes the new samples. Its Samples is 0 if not yet known.
	Meta signal.Meta `json:"meta"`
	// Derived says how Meta was worked out. Without it, an amendment of the bandwidth or rate must state all that may follow from them.
	Derived Derivation `json:"derived,omitzero"`
	// Source is a fingerprint of the input, of at most 128 bytes. It makes the
	// request safe to repeat. For a pipe, draw one at random.
	Source string `json:"source"`
	// FromFile says that Source identifies a file, which other samples don't share though they are equal. So it is never appended twice.
	FromFile bool `json:"from_file,omitempty"`
	Append   bool `json:"append,omitempty"`
	// Last, if given, lets a version be opened only while this is the highest number that the
	// name has ever had. So a request that is acted on late opens nothing. Start with 0.
	Last *int64 `json:"last,omitempty"`
	Distribution
	// MostBatchSamples, a power of two, asks for batches short enough that none has over MaxBatchGaps gaps.
	MostBatchSamples int64 `json:"most_batch_samples,omitempty"`
	// LeastSamples is how many samples a source of unknown length has so far. They count towards the gap that an append is allowed.
	LeastSamples int64 `json:"least_samples,omitempty"`
	// RestoreFrom, if set, begins nothing. It asks to restore the next scan like the source that has lost rows and
	// starts at or after that sample. A source with no start time may be like several, and differ from the first.
	RestoreFrom int64 `json:"restore_from,omitempty"`
	// LeadingGap says that so many of the source's first samples are a gap in every stream. It may then restore a scan that was stored without them.
	LeadingGap int64 `json:"leading_gap,omitempty"`
	// FirstBin is the phase bin of a profile's first sample. It must be 0, unless they follow a profile that ends in mid-turn, and then it must be given.
	FirstBin *int `json:"first_bin,omitempty"`
	// Weights says that the batches will have weights.
	Weights bool `json:"weights,omitempty"`
	// Owner, if it is not the caller, needs an administrator. An append or a resumed
	// ingest keeps the signal's owner and access, and is refused if it names others.
	Owner string `json:"owner,omitempty"`
	// Project may be NoProject, and PublicFrom the zero Date, to insist on that.
	Project    string `json:"project,omitempty"`
	PublicFrom *Date  `json:"public_from,omitempty"`
	// Inherited says that Project is that of the signal which the samples came from. It may have been removed, and need not exist.
	Inherited bool `json:"inherited,omitempty"`
	// UnknownOrigin says that the samples may come from anything that the caller can read. Without a Project they
	// are then OwnerOnly, if the caller has ever been able to read private samples, or if one of the versions in Like is private or unknown.
	UnknownOrigin bool     `json:"unknown_origin,omitempty"`
	Like          []string `json:"like,omitempty"`
	// PrivateOrigin stands for a private version in Like, when that is another cluster's.
	PrivateOrigin bool `json:"private_origin,omitempty"`
}

// Access returns that of a new signal.
func (r IngestRequest) Access() (a Access) {
	if r.Project != NoProject {
		a.Project = r.Project
	}
	if r.PublicFrom != nil {
		a.PublicFrom = *r.PublicFrom
	}
	return a
}

// Ingest tells a client what to send. Batch i is samples [i*BatchSamples,
// (i+1)*BatchSamples) of the source's every stream; only the last is shorter.
type Ingest struct {
	signal.Ref
	// Last is given in place of all else, and Version is 0, if the request's was wrong: ask again with it.
	Last         int64 `json:"last,omitempty"`
	BatchSamples int64 `json:"batch_samples"`
	// Saved lists in order the batches that were acknowledged, and can still be read.
	Saved []int64 `json:"saved"`
	// Closed says that this source has been ingested whole: no new batch is due.
	Closed bool `json:"closed"`
	// End is when a closed version ends, and so the start of any samples that follow on.
	End signal.Time `json:"end,omitzero"`
	// Route[i % len(Route)] is the best node for batch i. Any node accepts it.
	Route []int `json:"route"`
	// Base is the sample of the signal at which the source starts. With a LeadingGap it may be negative.
	Base int64 `json:"base,omitempty"`
	// Stored is what the signal holds of this source already.
	Stored []Stretch `json:"stored,omitempty"`
	// Intact says that none of that is lost, so what is to be sent again will only be compared.
	Intact bool `json:"intact,omitempty"`
}

// Stretch is samples [From, To) of a source, in every stream.
type Stretch struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Checksum is the sum of the stored rows' checksums. A fingerprint that doesn't cover
	// every sample proves nothing, so a client with such a source compares this too.
	Checksum string `json:"checksum"`
	// Resend asks for the stretch again, because it is lost or in doubt.
	Resend bool `json:"resend,omitempty"`
	// Blank says that it is stored as a gap, perhaps since the ingest was closed without it. It is never to be sent.
	Blank bool `json:"blank,omitempty"`
}

// ScanList is a page of the scans that a version has of one length. A scan is what one ingest or append added.
type ScanList struct {
	signal.Ref
	// End is when the version ends.
	End   signal.Time `json:"end,omitzero"`
	Scans []Scan      `json:"scans"`
	// Next is the sample from which the next page begins, or 0 on the last.
	Next int64 `json:"next,omitempty"`
}

// Scan begins at sample Base of its signal, from which its stretches count.
type Scan struct {
	Base   int64     `json:"base"`
	Stored []Stretch `json:"stored"`
}

// Again says where a stretch that is sent again belongs.
type Again struct {
	Base int64 `json:"base"` // of the Ingest
	From int64 `json:"from"` // of the Stretch
}

// Batch goes before a batch's samples, which are one row for each stream in the
// recorded coding: Streams * Coding.Bytes(Samples) bytes. It is safe to resend.
type Batch struct {
	signal.Ref
	Index   int64 `json:"index"`
	Samples int64 `json:"samples"` // in each stream
	// Gaps count from the start of the source, and lie within the batch. Swept ones may
	// go on beyond it, where they count only if the signal ends there. None is Weighed.
	Gaps []signal.Gap `json:"gaps,omitempty"`
	// Weights says that a row of float32 weights for each channel follows the samples, which are a float32 filterbank's or profile's.
	Weights bool `json:"weights,omitempty"`
	// Again, in place of Index, marks a stored stretch. It is refused if it
	// differs from what was stored, and otherwise replaces any rows that are lost.
	Again *Again `json:"again,omitempty"`
}

// CloseIngest makes the version. It is safe to repeat.
type CloseIngest struct {
	signal.Ref
	Samples int64 `json:"samples"` // sent, in each stream
	// Saved, in place of Samples, ends the ingest after its last saved batch. Missing ones become gaps.
	Saved bool `json:"saved,omitempty"`
	// Prefix instead ends it where its first batch is missing. It is refused if any is saved beyond that.
	Prefix bool `json:"prefix,omitempty"`
	// Discard lets Prefix delete those batches for good.
	Discard bool `json:"discard,omitempty"`
}

// Closed is a version whose ingest has ended.
type Closed struct {
	SignalInfo
	// Missing counts the samples of each stream that never came, and are now gaps.
	Missing int64 `json:"missing_samples,omitempty"`
	// Discarded counts the samples of each stream that were saved beyond the prefix.
	Discarded int64 `json:"discarded_samples,omitempty"`
}
