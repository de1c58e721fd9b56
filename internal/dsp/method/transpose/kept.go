package transpose

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// For fine channels, a task of the last phase keeps a tile for each result, with its
// stripe of each of its streams. Any stretch of time is then one part of each tile, so
// making it contiguous takes no exchange of its own. So that a part can be checked by
// itself, stripes are sealed in blocks of keptBlock samples.
const (
	keptBlock      = 256
	keptBlockBytes = proof.SealBytes + 8*keptBlock
)

// keptBytes returns the size of so many samples in sealed blocks.
func keptBytes(samples int64) int64 {
	return 8*samples + proof.SealBytes*fft.CeilDiv(samples, keptBlock)
}

// keeper returns the task that keeps one stripe of a stream, and where that is in its tiles.
func (p *program) keeper(stream, part int) (task flow.Task, offset int64) {
	group := stream / p.width / p.groups.width
	unit, _ := p.groups.span(group)
	task = flow.Task{Stage: len(p.phases), Index: group*p.stripes.parts() + part}
	return task, int64(stream-unit*p.width) * keptBytes(p.keptStripe(part).Len())
}

func (p *program) keptStripe(part int) signal.Box { return p.stripes.stripe(part, p.recipe.Length) }

// keepResults returns a sink that keeps the task's stripes.
func (t *task) keepResults() sink {
	samples, results := t.keptStripe(t.part).Len(), len(t.recipe.Results)
	size := t.units * t.width * int(keptBytes(samples))
	t.bill.KeepBytes += int64(results * size)
	t.spend(results*t.width*int(samples), 2*8*copySeconds)
	if t.env == nil {
		return nil
	}
	tiles := t.env.Keep(slices.Repeat([]int{size}, results))
	return func(result int, panels [][]complex64) error {
		for i, panel := range panels {
			_, offset := t.keeper(t.stream(i), t.part)
			rest := signal.As[byte](panel[:samples])
			for block := 0; len(rest) > 0; block++ {
				sealed := tiles[result][int(offset)+block*keptBlockBytes:][:min(keptBlockBytes, proof.SealBytes+len(rest))]
				rest = rest[copy(sealed[proof.SealBytes:], rest):]
				proof.Seal(sealed, int(t.seed), result, t.stream(i), t.part, block)
			}
		}
		return nil
	}
}

// fetchedVoltages holds some boxes of one result's kept voltages.
type fetchedVoltages struct {
	*program
	boxes []signal.Box
	// blocks has, for each box, stream and stripe, the blocks that hold the box's samples.
	blocks [][][]byte
}

// fetchKept fetches and checks the voltages that a task will read.
func (p *program) fetchKept(ctx context.Context, env flow.Env, result int, reads []flow.Read) (*fetchedVoltages, error) {
	v := &fetchedVoltages{program: p}
	type label struct{ box, place, stream, stripe, block int }
	var parts []flow.Part
	var labels []label
	for i, read := range reads {
		box, stripes := read.Box, p.stripes.parts()
		v.boxes, v.blocks = append(v.boxes, box), append(v.blocks, make([][]byte, box.Streams*stripes))
		for place := range box.Streams * stripes {
			stream, part := box.Stream+place/stripes, place%stripes
			stripe := p.keptStripe(part)
			if from, to := stripe.Index(box.From), stripe.Index(box.To); from < to {
				task, offset := p.keeper(stream, part)
				first, end := from/keptBlock*keptBlock, min(fft.CeilDiv(to, keptBlock)*keptBlock, stripe.Len())
				parts = append(parts, flow.Part{Task: task, Tile: result, Offset: int(offset + keptBytes(first)), Bytes: int(keptBytes(end - first))})
				labels = append(labels, label{i, place, stream, part, int(from / keptBlock)})
			}
		}
	}
	if len(parts) == 0 {
		return v, nil
	}
	fetched, err := env.Fetch(ctx, parts)
	if err != nil {
		return nil, err
	}
	for i, l := range labels {
		if len(fetched[i]) != parts[i].Bytes {
			return nil, proof.Failed("the voltages of task %d are %d bytes, not %d", parts[i].Index, len(fetched[i]), parts[i].Bytes)
		}
		for sealed := range slices.Chunk(fetched[i], keptBlockBytes) {
			if _, err := proof.Open(sealed, int(p.seed), result, l.stream, l.stripe, l.block); err != nil {
				return nil, err
			}
			l.block++
		}
		v.blocks[l.box][l.place] = fetched[i]
	}
	return v, nil
}

// read fills dst with a box that lies within one of those fetched.
func (v *fetchedVoltages) read(box signal.Box, dst []byte) error {
	held := slices.IndexFunc(v.boxes, func(b signal.Box) bool { return b.Overlap(box) == box.Len()*int64(box.Streams) })
	if held < 0 {
		return errs.Internal.Errorf("transpose: a task read %+v of the voltages, but listed %+v", box, v.boxes)
	}
	columns := int64(v.stripes.total)
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		for at := box.From; at < box.To; {
			part := int(at%columns) / v.stripes.width
			first, width := v.stripes.span(part)
			stripe := v.keptStripe(part)
			i := stripe.Index(at) - stripe.Index(v.boxes[held].From)/keptBlock*keptBlock
			n := min(box.To-at, int64(first+width)-at%columns, keptBlock-i%keptBlock)
			blocks := v.blocks[held][(stream-v.boxes[held].Stream)*v.stripes.parts()+part]
			copy(dst[:8*n], blocks[i/keptBlock*keptBlockBytes+proof.SealBytes+8*(i%keptBlock):])
			dst, at = dst[8*n:], at+n
		}
	}
	return nil
}
