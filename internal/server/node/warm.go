package node

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	warmEvery = 500 * time.Millisecond
	// A node that stores less than leastStored has only jobs whose page faults take too little time to matter.
	leastStored = 128 << 20
	// warmPerStored is the bytes of series that a job makes from each byte of 8-bit samples.
	warmPerStored = 4
	// warmPerCore is about the most that the main job holds for each core.
	warmPerCore = 768 << 20
)

// warmBytes returns how much of its budget a node should have resident before a job comes.
func warmBytes(budget, stored int64, cores int) int64 {
	if stored < leastStored {
		return 0
	}
	return min(budget/2, warmPerStored*stored, warmPerCore*int64(cores))
}

// keepPagesWarm faults in the memory that jobs will use, which in a virtual machine can take as long as their arithmetic.
// A node with a machine to itself keeps it. One that shares a machine, as on a workstation, takes it
// only when it starts or its rows change, and so still gives it back when idle.
func (s *services) keepPagesWarm(ctx context.Context) error {
	dedicated := s.Sharing() == 1
	free := func() bool { // a job that has begun faults in what it needs, which may be less
		priority.Yield(ctx)
		return ctx.Err() == nil && s.monitor.Usage().Enlisted == 0
	}
	for before := int64(0); sleep.For(ctx, warmEvery); {
		var stored int64
		for _, segment := range s.store.Files.Local() {
			stored += segment.Status().Bytes
		}
		if (dedicated || stored != before) && free() {
			memory.Prefault(warmBytes(s.jobMemory(), stored, s.Cores), free)
			before = stored
		}
	}
	return nil
}
