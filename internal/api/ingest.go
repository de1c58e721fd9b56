package api

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// IngestRequest begins an ingest, or resumes the one with the same Source.
type IngestRequest struct {
	Name string `json:"name"`
	// Meta describes the new samples. Its Samples is 0 if not yet known.
	Meta signal.Meta `json:"meta"`
	// Source is a fingerprint of the input, of at most 128 bytes. It makes the
	// request safe to repeat. For a pipe, draw one at random.
	Source string `json:"source"`
	Append bool   `json:"append,omitempty"`
	// Last, if given, lets a version be opened only while this is the highest number that the
	// name has ever had. So a request that is acted on late opens nothing. Start with 0.
	Last *int64 `json:"last,omitempty"`
	Distribution
}

// Ingest tells a client what to send. Batch i is samples [i*BatchSamples,
// (i+1)*BatchSamples) of the source's every stream; only the last is shorter.
type Ingest struct {
	signal.Ref
	// Last is given in place of all else, and Version is 0, if the request's was wrong: ask again with it.
	Last         int64 `json:"last,omitempty"`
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
