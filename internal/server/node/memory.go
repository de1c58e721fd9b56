package node

import "github.com/kestrel-ridge/chirpdb/internal/storage/replica"

const (
	// Reads, ingest and repair each have buffers of their own, so that none can starve another, or jobs.
	bufferUsers  = 3
	leastBuffers = 64 << 20
	// smallBudget is the most that goes wholly to jobs, with the buffers on top of it.
	smallBudget = 768 << 20
)

// buffers returns the memory for each of those.
func (c Config) buffers() int64 { return min(max(c.Memory/16, leastBuffers), replica.MostBuffers) }

// jobMemory returns what they leave for jobs.
func (c Config) jobMemory() int64 {
	return max(c.Memory-bufferUsers*c.buffers(), min(c.Memory, smallBudget))
}
