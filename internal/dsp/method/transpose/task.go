package transpose

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A step declares to a task all the memory, tiles and time that it will use, and
// returns the work to be done on each unit.
//
// Stages and Needs come from rehearsals of the same declarations, so they can't
// drift from what tasks do. A rehearsal has no memory, and its work is dropped.
// So a step must not touch its buffers, or make tables, before the work begins.
type step func(t *task) (work func() error)

// task is one task of a phase, or its rehearsal.
type task struct {
	*program
	id          flow.Task
	env         flow.Env // nil in a rehearsal
	group, part int
	units       int        // in the group
	bill        flow.Stage // Memory counts only scratch and streams

	inboxes []*inbox
	kept    [][]byte // with their seals
	held    map[*exchange][]byte
	last    func() (flow.Proof, error) // if not nil, runs after the last unit
	row     []complex64
	rowLen  int // of row, even in a rehearsal

	ctx    context.Context
	unit   int // being worked on
	ledger proof.Ledger
}

// inbox holds the opened tiles of a Need, once the work has begun.
type inbox struct {
	flow.Need
	tiles [][]byte
}

func (p *program) prepare(ctx context.Context, id flow.Task, env flow.Env) (*task, []func() error) {
	ph := p.phases[id.Stage-1]
	t := &task{program: p, ctx: ctx, id: id, env: env, group: id.Index / ph.parts, part: id.Index % ph.parts}
	t.unit, t.units = p.groups.span(t.group)
	var works []func() error
	for _, s := range ph.steps {
		works = append(works, s(t))
	}
	return t, works
}

func (t *task) run(works []func() error) (flow.Proof, error) {
	for _, in := range t.inboxes {
		if err := t.open(in); err != nil {
			return nil, err
		}
	}
	for range t.units {
		for _, work := range works {
			if err := work(); err != nil {
				return nil, err
			}
		}
		t.unit++
	}
	t.seal(t.id, t.kept)
	if t.last == nil {
		return t.ledger.Proof(), nil
	}
	prefix, err := t.last()
	return append(prefix, t.ledger.Proof()...), err
}

// stream returns the number of one of the current unit's streams.
func (t *task) stream(i int) int { return t.unit*t.width + i }

// spend declares the time that a step takes for each unit.
func (t *task) spend(samples int, secondsEach float64) {
	t.bill.Seconds += float64(t.units) * float64(samples) * secondsEach
}

func (t *task) scratch(bytes int) []byte {
	t.bill.Memory += int64(bytes)
	if t.env == nil || bytes == 0 {
		return nil
	}
	return t.env.Scratch(bytes)
}

func (t *task) numbers(n int) []complex64 { return signal.As[complex64](t.scratch(8 * n)) }

func (t *task) vecs(n int) []fft.Vec { return fft.Vecs(t.scratch(n * fft.VecBytes)) }

// need declares tiles that hold so many bytes in all.
func (t *task) need(need flow.Need, bytes int) *inbox {
	t.bill.FetchBytes += int64(bytes + (need.To-need.From)*proof.SealBytes)
	t.inboxes = append(t.inboxes, &inbox{Need: need})
	return t.inboxes[len(t.inboxes)-1]
}

// open fetches tiles, and removes their seals. An empty tile has none, so it is
// for its reader to know if it should be empty.
func (t *task) open(in *inbox) error {
	tiles, err := flow.FetchTiles(t.ctx, t.env, in.Need)
	if err != nil {
		return err
	}
	in.tiles = make([][]byte, in.To-in.From)
	for i, tile := range tiles {
		if len(tile) == 0 {
			continue
		}
		if in.tiles[i], err = proof.Open(tile, int(t.seed), in.Stage, in.From+i, in.Tile); err != nil {
			return err
		}
	}
	return nil
}

// keep declares count tiles that hold so many bytes in all, and returns them.
func (t *task) keep(count, bytes int, sizes func() []int) (tiles [][]byte) {
	t.bill.KeepBytes += int64(bytes + count*proof.SealBytes)
	if t.env != nil {
		t.kept, tiles = keepUnsealed(t.env, sizes())
	}
	return tiles
}

// keepUnsealed returns tiles with room for their seals, and the rest of each.
func keepUnsealed(env flow.Env, sizes []int) (tiles, contents [][]byte) {
	for i, size := range sizes {
		if size > 0 {
			sizes[i] += proof.SealBytes
		}
	}
	tiles = env.Keep(sizes)
	for _, tile := range tiles {
		contents = append(contents, tile[min(len(tile), proof.SealBytes):])
	}
	return tiles, contents
}

func (p *program) seal(id flow.Task, tiles [][]byte) {
	for i, tile := range tiles {
		if len(tile) > 0 {
			proof.Seal(tile, int(p.seed), id.Stage, id.Index, i)
		}
	}
}

// nth returns one of the runs of n items that make up s.
func nth[T any](s []T, i, n int) []T { return s[i*n : (i+1)*n : (i+1)*n] }
