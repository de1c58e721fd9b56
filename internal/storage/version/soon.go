package version

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// Publish commits only if all that it first read is unchanged, however long ago that was. So a job
// makes that read while its tasks run. If anything has changed since, the first try fails, and the next reads again.

type soonKey struct{}

// soon is such a read.
type soon struct {
	ctx     context.Context // which has read ahead for the rest of the first try
	keys    []string
	done    chan struct{} // guards entries
	entries []catalog.Entry
}

// PublishingSoon begins the first read of a Publish, which must be given the context that it returns. The results need only their names and callers.
func (s *Store) PublishingSoon(ctx context.Context, owner string, results []Result) context.Context {
	read := &soon{ctx: s.expectingLatest(ctx, results), keys: publishKeys(owner, results), done: make(chan struct{})}
	go func() {
		defer close(read.done)
		if entries, err := s.getMany(read.ctx, read.keys...); err == nil { // or else Publish reads for itself
			read.entries = entries
		}
	}()
	return context.WithValue(ctx, soonKey{}, read)
}

// readSoon returns what PublishingSoon has read of some keys, or nil.
func readSoon(ctx context.Context, keys []string) *soon {
	read, ok := ctx.Value(soonKey{}).(*soon)
	if !ok || !slices.Equal(read.keys, keys) {
		return nil
	}
	if <-read.done; read.entries == nil { // it has the same context, so this wait ends with that
		return nil
	}
	return read
}

// mayBeStale reports whether a refusal, or a lost race, may be due only to the age of what was read.
func mayBeStale(err error) bool {
	return errors.Is(err, errs.Denied) || errors.Is(err, errs.Exists) || errors.Is(err, errs.NotFound) || errors.Is(err, errs.Conflict)
}
