package replica

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Each end of a read lists its runs, at about 100 bytes each, which can be far more than their samples.
const (
	// listedRuns is how many a node lists at once for users' reads, at either end. Those of jobs are bounded by their tasks.
	listedRuns = 8 * maxRuns
	// A read of fewRuns never waits.
	fewRuns = 1 << 10
)

// mostRuns bounds the length of runs, without listing them.
func (sel selection) mostRuns() int64 {
	first, end := sel.Piece.SharedStreams(sel.Want)
	both := sel.Piece.Clip(sel.From, sel.To).Clip(sel.Want.From, sel.Want.To)
	row := int64(1)
	for _, stride := range []int64{sel.Piece.Stride, sel.Want.Stride} {
		if stride > 0 {
			row += (both.To-both.From)/stride + 1
		}
	}
	return row * int64(end-first)
}

// reserveRuns waits until a room can take the lists of some runs.
func reserveRuns(ctx context.Context, room *priority.Room, class segment.Class, runs int64) (release func(), _ error) {
	if runs = min(runs, listedRuns); class != segment.Interactive || runs <= fewRuns {
		return func() {}, nil
	}
	return func() { room.Release(runs) }, room.Acquire(ctx, priority.User(ctx), runs)
}
