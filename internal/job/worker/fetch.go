package worker

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/tile"
)

// mostBroadcast bounds the bytes in a run's broadcasts.
const mostBroadcast = 1 << 20

// broadcasts keeps copies of the parts that a run's tasks have lately fetched from Broadcast stages.
// They never go stale, since a task that is run again makes the same tiles.
type broadcasts struct {
	mu    sync.Mutex
	parts map[flow.Part][]byte
	bytes int
}

func (b *broadcasts) get(part flow.Part) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.parts[part]
}

func (b *broadcasts) add(part flow.Part, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.parts == nil || b.bytes+len(data) > mostBroadcast {
		b.parts, b.bytes = map[flow.Part][]byte{}, 0
	}
	b.parts[part], b.bytes = slices.Clone(data), b.bytes+len(data)
}

// Fetch implements flow.Env.
func (t *task) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	data, missing := make([][]byte, len(parts)), make([]flow.Part, 0, len(parts))
	for i, part := range parts {
		if t.run.stages[part.Stage].Broadcast {
			data[i] = t.run.broadcasts.get(part)
		}
		if data[i] == nil {
			missing = append(missing, part)
		}
	}
	fetched, err := t.fetch(ctx, missing)
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		if data[i] != nil {
			continue
		}
		data[i], fetched = fetched[0], fetched[1:]
		if t.run.stages[part.Stage].Broadcast {
			t.run.broadcasts.add(part, data[i])
		}
	}
	return data, nil
}

// fetch gets parts from their holders.
func (t *task) fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	holders, err := t.holdersOf(ctx, parts)
	if err != nil {
		return nil, err
	}
	self, data := t.worker.Peers.Self(), make([][]byte, len(parts))
	fetch := func(wanted func(i int) bool) error { return t.fetchSome(ctx, parts, holders, data, wanted) }
	if slices.ContainsFunc(holders, func(holder int) bool { return holder != self }) {
		err = t.transfer(ctx, fetching, func() error {
			return t.fetchOnce(ctx, parts, func(i int) bool { return holders[i] != self }, data, fetch)
		})
	} else if err = t.takeCore(ctx); err == nil {
		err = fetch(func(int) bool { return true })
	}
	return data, err
}

// fetchSome sets the data of the parts that are wanted.
func (t *task) fetchSome(ctx context.Context, parts []flow.Part, holders []int, data [][]byte, wanted func(i int) bool) error {
	stage := &t.run.stages[t.order.Task.Stage]
	request := tile.Fetch{
		Parts: make([]flow.Part, 0, len(parts)), Holders: make([]int, 0, len(parts)), Bytes: stage.FetchBytes / int64(stage.Tasks),
		Slow: func(holder int) { // nothing rests on a complaint
			go func() {
				_ = t.callDriver(ctx, ComplainPath, Complaint{t.run.Job, t.worker.Peers.Self(), t.order.Task, holder}, nil)
			}()
		},
	}
	for i, part := range parts {
		if wanted(i) {
			request.Parts, request.Holders = append(request.Parts, part), append(request.Holders, holders[i])
		}
	}
	tiles, err := t.run.fetcher.Fetch(ctx, request)
	if err != nil {
		return err
	}
	t.release = append(t.release, tiles.Release)
	t.wire.Add(tiles.Wire)
	for i, rest := 0, tiles.Data; len(rest) > 0; i++ {
		if wanted(i) {
			data[i], rest = rest[0], rest[1:]
		}
	}
	return nil
}
