package api

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// DumpParts lists some of the parts of a dump. The dump is Head, and then every part in order.
type DumpParts struct {
	signal.Ref
	// Head is the dump's first two lines. Only the first page has it.
	Head string `json:"head,omitempty"`
	// Ends has where each part ends, in bytes of the stored samples. Each starts where the one before ends.
	Ends []int64 `json:"ends"`
	// Bytes is where the last part of all ends.
	Bytes int64 `json:"bytes"`
}

// LoadOptions says how a dump is to be stored. All may be left zero.
type LoadOptions struct {
	// Name is by default the dump's.
	Name string `json:"name,omitempty"`
	// Owner is by default the dump's if an administrator loads it, and otherwise the caller.
	Owner string `json:"owner,omitempty"`
	// Distribution has by default the dump's key and mirrors, on all segments.
	Distribution
}

// Load is a load that has begun.
type Load struct {
	ID string `json:"load"`
	// Route[i % len(Route)] is the best node for piece i. Any node accepts it.
	Route []int `json:"route"`
}
