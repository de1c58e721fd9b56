package load

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Machine is the source of a Monitor's readings: the kernel, or an Idle one.
type Machine interface {
	id() uint64
	readCounters(devices map[uint64]bool) (counters, error)
	readLink(*counters) error
	readSpace(dir string, last space) space
}

// Idle is a made-up machine on which nothing else runs.
type Idle struct {
	ID    uint64
	Cores int
	// Free is the room in each directory, in bytes.
	Free int64
}

func (m Idle) id() uint64 { return m.ID }

func (m Idle) readCounters(map[uint64]bool) (counters, error) {
	return counters{at: monotonic.Now(), allowed: make([]uint64, m.Cores)}, nil
}

func (Idle) readLink(*counters) error { return nil }

func (m Idle) readSpace(dir string, _ space) space { return space{pool: dir, free: m.Free} }
