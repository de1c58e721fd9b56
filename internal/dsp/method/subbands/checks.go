package subbands

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// bankCheck is a proof.Split or a proof.Join.
type bankCheck[Samples any] interface {
	Samples(Samples)
	Series(series int, frames []fft.Vec)
	Settle() error
}

// unchecked is the bankCheck of a task that leaves it to its twin.
type unchecked[Samples any] struct{}

func (unchecked[Samples]) Samples(Samples)       {}
func (unchecked[Samples]) Series(int, []fft.Vec) {}
func (unchecked[Samples]) Settle() error         { return nil }

// checksSplits reports whether a task must check its own splits, or whole transforms. That is also what finds floats that are not finite.
func (p *program) checksSplits(ctx context.Context) bool {
	return p.coding.Bits == 32 || !flow.TwinChecks(ctx)
}
