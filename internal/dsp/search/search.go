package search

import (
	"context"
	"encoding/binary"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A task of the search stage has usualBlocks, or as many as hold usualLevels, unless memory or the planner wants fewer.
// Neighbouring tasks fetch a sweep of the same levels, which is then a small part of them.
// It has up to usualBatches, which would otherwise each fetch the same levels.
const usualBlocks, usualLevels, usualBatches = 8, 1 << 24, 16

// tally begins the tile of such a task. Its pulses follow, and then its unseen stretches.
type tally struct {
	Blocks, Pulses, Unseen, Rejected, Crowded int64
	NoiseHash                                 uint64 // the sum of its blocks'
}

var tallyBytes, hitBytes, stretchBytes = int64(binary.Size(tally{})), int64(binary.Size(pulse.Hit{})), int64(binary.Size(recipe.Range[int64]{}))

func (p *program) blocks() int64 { return fft.CeilDiv(p.Lead+p.Samples, recipe.SearchBlock) }

// bundleOf returns a task's batches. Tasks lie in order of time, and then of DM.
func (p *program) bundleOf(task int) []recipe.Batch { return p.bundles[task%len(p.bundles)] }

func (p *program) work(task int) pulse.Work {
	from, bundle := int64(task/len(p.bundles))*p.taskSamples-p.Lead, p.bundleOf(task)
	joined := bundle[0]
	joined.To = bundle[len(bundle)-1].To
	return pulse.Work{PulseSearch: p.PulseSearch, Batch: joined, From: from, To: min(from+p.taskSamples, p.blocks()*recipe.SearchBlock-p.Lead)}
}

// cutSearch chooses the largest tasks that fit in memory, and that are as many as the planner wants.
func (p *program) cutSearch(shape flow.Shape) {
	blocks, batches := min(int64(max(usualBlocks, usualLevels/recipe.SearchBlock/p.channels())), p.blocks()), usualBatches
	if p.storesSeries { // which take more room than the levels
		batches = 1
	}
	for {
		p.taskSamples = blocks * recipe.SearchBlock
		p.bundle(batches)
		s := p.describeSearch()
		switch {
		case s.Tasks >= shape.Tasks && (shape.TaskMemory == 0 || s.Memory <= shape.TaskMemory), blocks == 1 && batches == 1:
			return
		case blocks > 1:
			blocks = blocks * 3 / 4
		default:
			batches /= 2
		}
	}
}

// bundle joins up to so many batches that share their levels, and whose sweeps differ by no more than twice a task's length.
func (p *program) bundle(most int) {
	p.bundles = nil
	for rest := p.Batches; len(rest) > 0; {
		n := 1
		for n < min(most, len(rest)) && rest[n].Coherent == rest[0].Coherent && (p.DMs[rest[n].To-1]-p.DMs[rest[0].From])*p.BottomDelay <= float64(2*p.taskSamples) {
			n++
		}
		p.bundles, rest = append(p.bundles, rest[:n]), rest[n:]
	}
}

// describeSearch takes a task of each bundle that starts with the filterbank to stand for all of them.
func (p *program) describeSearch() flow.Stage {
	times := fft.CeilDiv(p.Lead+p.Samples, p.taskSamples)
	s := flow.Stage{Name: "search", Tasks: int(times) * len(p.bundles)}
	slab, reach := min(slabSamples, p.longestStretch()), int64(0)
	for task := range p.bundles {
		w := p.work(task)
		w.From, w.To = 0, w.To-w.From
		from, to := w.NeedsUndispersed()
		levels := 4 * (to - from + 2*slab)
		reach = max(reach, to-from)
		for group := range pulse.Groups(p.PulseSearch) {
			from, to := w.Needs(group)
			levels += 2 * int64(pulse.GroupSize(p.PulseSearch)) * min(to-from+2*slab, p.Samples)
		}
		s.FetchBytes += times * levels
		s.Seconds += float64(times) * (w.Seconds() + secondsPerByte*float64(levels))
		made := 3 * p.mostFoundBytes()
		if p.storesSeries {
			made = 4 * int64(w.Batch.To-w.Batch.From) * p.taskSamples
		}
		s.Memory = max(s.Memory, levels+w.Memory()+made+int64(p.slabBytes()))
	}
	if p.storesSeries {
		s.Name, s.StoreBytes = "series", 4*int64(len(p.DMs))*(p.Stored.To-p.Stored.From)
		s.Seconds += secondsPerByte * float64(s.StoreBytes)
	} else { // most blocks have no pulse
		s.KeepBytes = int64(s.Tasks)*(proof.SealBytes+tallyBytes) + p.blocks()*int64(len(p.Batches))*(hitBytes+8)
	}
	return p.along(s, reach)
}

// slabBytes bounds the levels of a group in a slab.
func (p *program) slabBytes() int { return 2 * slabSamples * pulse.GroupSize(p.PulseSearch) }

// mostFoundBytes bounds a task's tile.
func (p *program) mostFoundBytes() int64 {
	return proof.SealBytes + tallyBytes + p.taskSamples/recipe.SearchBlock*(recipe.MostInBlock*hitBytes+unseenInBlock*stretchBytes)
}

func (p *program) searchNeeds(task int) []flow.Need {
	w := p.work(task)
	first, end := p.stretchesOver(w.NeedsUndispersed())
	if first == end { // its tracks end before the filterbank starts
		return nil
	}
	return []flow.Need{{Stage: p.levelStage, From: p.stretchTask(p.levelStage, first, w.Batch.Coherent).Index, To: p.stretchTask(p.levelStage, end-1, w.Batch.Coherent).Index + 1}}
}

func (p *program) search(ctx context.Context, t flow.Task, env flow.Env) error {
	searcher, err := p.fetchLevels(ctx, env, p.work(t.Index))
	if err != nil {
		return err
	}
	var all tally
	var pulses []pulse.Hit
	var unseen pulse.Stretches
	for block := searcher.From; block < searcher.To; block += recipe.SearchBlock {
		if err := ctx.Err(); err != nil {
			return err
		}
		unseen = append(unseen, searcher.Blind(block)...)
		for _, batch := range p.bundleOf(t.Index) {
			found, err := searcher.Search(batch, block)
			if err != nil {
				return err
			}
			pulses, unseen = append(pulses, found.Pulses...), recipe.Joined(append(unseen, found.Unseen...), 0)
			all.Blocks++
			all.NoiseHash += searcher.NoiseHash(block)
			all.Rejected += int64(found.Rejected)
			if found.Crowded {
				all.Crowded++
			}
		}
	}
	unseen = unseen.Coarsened(unseenInBlock * int(p.taskSamples/recipe.SearchBlock))
	all.Pulses, all.Unseen = int64(len(pulses)), int64(len(unseen))
	tiles, seal := p.keep(t, env, int(tallyBytes+all.Pulses*hitBytes+all.Unseen*stretchBytes))
	defer seal()
	rest := tiles[0]
	for _, part := range []any{all, pulses, unseen} {
		n, err := binary.Encode(rest, binary.LittleEndian, part)
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// fetchLevels returns a searcher that has all the levels for some work. Each group is fetched at its own delays.
func (p *program) fetchLevels(ctx context.Context, env flow.Env, w pulse.Work) (*pulse.Searcher, error) {
	groups := pulse.Groups(p.PulseSearch)
	var parts []flow.Part
	var slabs []recipe.Range[int64]
	want := func(tile int, from, to int64) {
		for stretch, end := p.stretchesOver(from, to); stretch < end; stretch++ {
			first, after := p.stretch(stretch)
			for slab := max(0, from-first) / slabSamples; first+slab*slabSamples < min(to, after); slab++ {
				parts = append(parts, whole(p.stretchTask(p.levelStage, stretch, w.Batch.Coherent), int(slab)*(groups+1)+tile))
				slabs = append(slabs, recipe.Range[int64]{From: first + slab*slabSamples, To: min(first+(slab+1)*slabSamples, after)})
			}
		}
	}
	for group := range groups {
		from, to := w.Needs(group)
		want(group, from, to)
	}
	from, to := w.NeedsUndispersed()
	want(groups, from, to)
	tiles, err := p.fetch(ctx, env, parts)
	if err != nil {
		return nil, err
	}
	searcher := pulse.NewSearcher(w, env.Scratch)
	room := signal.As[int16](env.Scratch(p.slabBytes()))
	for i, tile := range tiles {
		if group := parts[i].Tile % (groups + 1); group < groups {
			first, end := pulse.GroupChannels(p.PulseSearch, group)
			levels := room[:int(slabs[i].To-slabs[i].From)*(end-first)]
			widen(signal.As[byte](levels), tile)
			searcher.SetLevels(group, slabs[i].From, levels)
		} else {
			sums := 4 * (slabs[i].To - slabs[i].From)
			searcher.SetUndispersed(slabs[i].From, signal.As[int32](tile[:sums]), recordsIn[pulse.Loss](tile[sums:]))
		}
	}
	return searcher, nil
}
