package fill

import (
	"context"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A task of either of the first two stages keeps a tally for each stream of its group. One of the first also keeps its runs.
const (
	talliesTile = iota
	runsTile
)

// tally describes one stream.
type tally struct {
	recipe.FillCensus
	samples [recipe.DoubtfulFill + 1]int64 // in runs, by kind
}

const (
	tallyBytes = int(unsafe.Sizeof(tally{}))
	// talliesAtOnce is how many tiles of them a judge holds.
	talliesAtOnce = 64
)

// record is what a tile holds. It has no pointers.
type record interface{ run | tally }

func bytesOf[T record](all []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), len(all)*int(unsafe.Sizeof(*new(T))))
}

// labels returns those of a tile's seal. No other program's stage has a number under -1.
func (p *program) labels(t flow.Task, tile int) []int {
	return []int{int(p.seed), -2 - t.Stage, t.Index, tile}
}

// keep seals a task's tiles.
func (p *program) keep(t flow.Task, env flow.Env, contents ...[]byte) {
	var sizes []int
	for _, data := range contents {
		sizes = append(sizes, proof.SealBytes+len(data))
	}
	for i, tile := range env.Keep(sizes) {
		copy(tile[proof.SealBytes:], contents[i])
		proof.Seal(tile, p.labels(t, i)...)
	}
}

// fetch returns copies of the records in one tile of each of some tasks of a stage.
func fetch[T record](ctx context.Context, p *program, env flow.Env, stage, tile int, tasks []int) ([][]T, error) {
	if len(tasks) == 0 {
		return nil, nil
	}
	parts := make([]flow.Part, len(tasks))
	for i, task := range tasks {
		parts[i] = flow.Part{Task: flow.Task{Stage: stage, Index: task}, Tile: tile, Bytes: flow.Rest}
	}
	tiles, err := env.Fetch(ctx, parts)
	if err != nil {
		return nil, err
	}
	all := make([][]T, len(tiles))
	for i, sealed := range tiles {
		data, err := proof.Open(sealed, p.labels(parts[i].Task, tile)...)
		if err != nil {
			return nil, err
		}
		all[i] = make([]T, len(data)/int(unsafe.Sizeof(*new(T))))
		copy(bytesOf(all[i]), data)
	}
	return all, nil
}

// survey finds the runs of one share.
func (p *program) survey(ctx context.Context, t flow.Task, env flow.Env) error {
	share, coding, room := p.share(t.Index), p.stored.Coding.Plain(), env.Scratch(int(p.roomBytes()))
	known, err := p.recipe.StoredGaps(ctx, widened(share, p.rule, p.bounds))
	if err != nil {
		return err
	}
	whole := finder{rule: p.rule, coding: coding, endParts: 1}
	var found []run
	census, tallies := make([]recipe.FillCensus, share.Streams), make([]tally, share.Streams)
	for from := share.From; from < share.To; from += p.row {
		own := share.Clip(from, from+p.row)
		wide := widened(own, p.rule, p.bounds)
		samples := room[:coding.BoxBytes(wide)]
		if err := env.Read(ctx, flow.Read{Box: wide}, samples); err != nil {
			return err
		}
		runs := whole.outside(whole.find(samples, wide), known)
		count(census, samples, wide, span{From: own.From, To: own.To}, coding, p.rule, runs, known)
		for _, r := range runs {
			r.from, r.to = max(r.from, own.From), min(r.to, own.To)
			if r.from < r.to {
				found = append(found, r)
				tallies[int(r.stream)-share.Stream].samples[r.kind] += r.to - r.from
			}
		}
	}
	for i := range tallies {
		tallies[i].FillCensus = census[i]
	}
	p.keep(t, env, bytesOf(tallies), bytesOf(found))
	return nil
}

// judge adds up a group's tallies over all time.
func (p *program) judge(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	var tasks []int
	for task := t.Index; task < p.stages[findStage].Tasks; task += p.groups {
		tasks = append(tasks, task)
	}
	totals := make([]tally, p.share(t.Index).Streams)
	for some := range slices.Chunk(tasks, talliesAtOnce) {
		tiles, err := fetch[tally](ctx, p, env, findStage, talliesTile, some)
		if err != nil {
			return nil, err
		}
		for _, tallies := range tiles {
			for i := range tallies {
				totals[i].add(&tallies[i])
			}
		}
		env.Free()
	}
	var filled int64
	for _, total := range totals {
		for kind, samples := range total.samples {
			if total.Trusts(recipe.FillKind(kind)) {
				filled += samples
			}
		}
	}
	p.keep(t, env, bytesOf(totals))
	return binary.LittleEndian.AppendUint64(nil, uint64(filled)), nil
}

func (t *tally) add(more *tally) {
	t.Live, t.Alike, t.Clipped = t.Live+more.Live, t.Alike+more.Alike, t.Clipped+more.Clipped
	for i := range t.Signs {
		t.Signs[i] += more.Signs[i]
	}
	for kind := range t.samples {
		t.samples[kind] += more.samples[kind]
	}
}
