package version

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// promisePaces is how long after its last batch an ingest keeps its promise of room.
	promisePaces = 30
	// leastPromise is the least that a segment is asked to keep. Every node hears of each change, and small ingests are not worth that.
	leastPromise = 64 << 20
)

// tendWriters releases the idle writers, and has the segments keep from results the room that the other ingests have yet to fill.
func (s *Store) tendWriters(ctx context.Context) error {
	var each atomic.Int64
	roster := s.Files.Roster()
	err := s.EachKey(ctx, livePrefix, "", func(ctx context.Context, e catalog.Entry) error {
		var w writer
		if err := e.Decode(&w); err != nil || w.Until.IsZero() {
			return err
		}
		owner, _ := strconv.ParseUint(strings.TrimPrefix(e.Key, livePrefix), 16, 64) // LiveKey wrote it
		idle := s.Clock.Now().Sub(w.Until) + TermPaces*s.Pace
		if w.Load || idle > promisePaces*s.Pace {
			return s.releaseIdle(ctx, e, owner, w)
		}
		due, err := s.bytesDue(ctx, owner)
		each.Add(int64(min(replica.Copies*due/float64(max(1, len(roster.Sites))), math.MaxInt64>>20)))
		return err
	})
	if promise := roughly(each.Load()); err == nil && promise != roster.Promised {
		return s.Commit(ctx, nil, catalog.PutJSON(replica.PromiseKey, promise))
	}
	return err
}

// bytesDue returns the size of the batches that an ingest has announced and not yet saved. A pipe announces none.
func (s *Store) bytesDue(ctx context.Context, owner uint64) (float64, error) {
	held, err := s.Holding(ctx, HoldingID{Owner: owner})
	if err != nil {
		return 0, err
	}
	v, err := s.record(ctx, held.Ref)
	if errors.Is(err, errs.NotFound) || err == nil && (!v.Open || v.Dropped) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	tail, _, err := s.Catalog.List(ctx, TailOf(owner), catalog.ListOptions{KeysOnly: true})
	samples := max(0, v.Ingest.Total-(held.Folded+int64(len(tail)))*v.Ingest.BatchSamples)
	return float64(v.Streams()) * float64(v.Coding.Bytes(samples)), err
}

// roughly rounds a promise up to three significant bits, so that it seldom changes.
func roughly(bytes int64) int64 {
	if bytes < leastPromise {
		return 0
	}
	unit := int64(1) << (bits.Len64(uint64(bytes)) - 3)
	return (bytes + unit - 1) / unit * unit
}
