package tile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// slowAfter is how long a request is open before its holder may be called slow.
const slowAfter = time.Second

// HolderError says which node failed to give its tiles.
type HolderError struct {
	Holder int
	Err    error
}

func (e *HolderError) Error() string {
	return fmt.Sprintf("fetching tiles from node %d: %v", e.Holder, e.Err)
}

func (e *HolderError) Unwrap() error { return e.Err }

// Fetch is one task's request for parts of tiles.
type Fetch struct {
	Parts []flow.Part
	// Holders has the node of each part.
	Holders []int
	// Bytes is roughly the size of all the parts.
	Bytes int64
	// Slow is told, once, of each holder that is long awaited when the rest have answered.
	// It must not block.
	Slow func(holder int)
}

// Fetch gathers a task's parts from their holders.
func (f *Fetcher) Fetch(ctx context.Context, fetch Fetch) (*Tiles, error) {
	own, remote := f.divide(fetch)
	f.enqueue(remote, priority.Due(ctx), fetch.Bytes/int64(max(1, len(fetch.Parts))))
	var err error
	if own.tiles, err = f.store.get(f.run, own.parts); err != nil {
		err = &HolderError{own.holder, err}
	} else if len(remote) > 0 {
		err = f.await(ctx, remote, fetch.Slow)
	}
	if err != nil {
		own.tiles.Release()
		f.abandon(remote)
		return nil, err
	}
	all := &Tiles{Data: make([][]byte, len(fetch.Parts))}
	for _, w := range append(remote, own) {
		all.release, all.Wire = append(all.release, w.tiles.Release), all.Wire+w.tiles.Wire
		for i, place := range w.places {
			all.Data[place] = w.tiles.Data[i]
		}
	}
	return all, nil
}

// divide groups parts by holder. It shuffles the others, so that nodes that start
// together don't all turn to the same one.
func (f *Fetcher) divide(fetch Fetch) (own *want, remote []*want) {
	own = &want{holder: f.peers.Self()}
	byHolder, w := map[int]*want{own.holder: own}, own
	for i, holder := range fetch.Holders {
		if holder != w.holder {
			if w = byHolder[holder]; w == nil {
				w = &want{holder: holder}
				byHolder[holder], remote = w, append(remote, w)
			}
		}
		w.parts, w.places = append(w.parts, fetch.Parts[i]), append(w.places, i)
	}
	rand.Shuffle(len(remote), func(i, j int) { remote[i], remote[j] = remote[j], remote[i] })
	answers := make(chan *want, len(remote))
	for _, w := range remote {
		w.answers = answers
	}
	return own, remote
}

// await returns when all of a task's wants are answered, or one has failed.
func (f *Fetcher) await(ctx context.Context, wants []*want, slow func(holder int)) error {
	ticker := time.NewTicker(slowAfter / 4)
	defer ticker.Stop()
	unnamed := slices.Clone(wants)
	for left := len(wants); left > 0; {
		select {
		case w := <-wants[0].answers:
			if left--; w.err != nil {
				return &HolderError{w.holder, w.err}
			}
		case <-ticker.C:
			if left <= max(1, len(wants)/5) {
				unnamed = f.nameSlow(unnamed, slow)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// nameSlow reports the holders of the wants that are overdue, and returns the other wants.
func (f *Fetcher) nameSlow(wants []*want, slow func(holder int)) []*want {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(wants, func(w *want) bool {
		overdue := w.tiles == nil && !w.batch.began.IsZero() && time.Since(w.batch.began) > slowAfter
		if overdue {
			slow(w.holder)
		}
		return overdue
	})
}
