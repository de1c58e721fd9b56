package subbands

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A decimate task reads a usual piece at once. It so waits for a core only once, and its reads fill the disks'
// queues ahead of those of the splits, which are less urgent. It filters a little at a time, which is then still in cache for the check.
const (
	decimateRead = 32 << 20
	decimateStep = 512 << 10
)

// digestKind is all that a digest depends on, beside its rows. No DM enters it, and nor does the cut.
type digestKind struct{ factor, recorded, step int64 }

func (c *cut) digestKind() digestKind {
	step := min(decimateStep, int64(1)<<(bits.Len64(uint64(c.TaskMemory/4))-1))
	return digestKind{min(c.factor, digestFactor), c.recorded, step / c.coding.Bytes(c.recorded)}
}

// decimateSamples returns how many recorded samples a decimate task reads at a time. That is all of a piece, or whole steps.
func (c *cut) decimateSamples() int64 {
	bytes := int64(decimateRead)
	if !c.Input.Coding.IsPlain() || c.Zap != nil { // reading is then mostly arithmetic, whose results should stay in cache
		bytes = decimateStep
	}
	return min(floorTo(min(bytes, c.TaskMemory/4)/c.coding.Bytes(1), c.recorded*c.digestKind().step), c.largestPiece)
}

// decimateBytes returns the room for them, with a zero at each end.
func (c *cut) decimateBytes() int64 { return c.coding.Bytes(c.decimateSamples() + 2) }

// decimateWork returns the size of the working space for the series of one step.
func (c *cut) decimateWork(samples int64) int64 {
	return 2 * (min(decimateStep/c.coding.Bytes(1), samples)/c.decimations()[0] + 2*fft.Taps)
}

// readPairs reads a box. If that cuts a pair of real samples in two, it must have one stream,
// and the missing half is zero.
func (c *cut) readPairs(ctx context.Context, env flow.Env, box signal.Box, room []byte) ([]byte, error) {
	before, size, after := c.coding.Bytes(box.From%c.recorded), c.coding.BoxBytes(box), c.coding.Bytes(box.To%c.recorded)
	clear(room[:before])
	clear(room[before+size:][:after])
	return room[:before+size+after], env.Read(ctx, flow.Read{Box: box}, room[before:][:size])
}

// A digest is what one stored box adds to the series of each of its streams, at digestFactor or less.
type digest struct {
	signal.Box
	first, n int64 // the series' samples
	data     []byte
}

func (s *sliver) newDigest(box signal.Box, room func(bytes int) []byte) digest {
	first, n := s.decimated(box.From, box.To)
	d := digest{box, first, n, room(8 * int(n) * box.Streams)}
	clear(d.data)
	return d
}

func (d *digest) row(stream int) []complex64 {
	return signal.As[complex64](d.data)[int64(stream-d.Stream)*d.n:][:d.n]
}

// digest adds to d those of a run's samples that are in its box. They are in whole pairs, if they are real.
func (s *sliver) digest(d *digest, run signal.Box, samples []byte, work []complex64, step int64) error {
	part, size := run.Clip(d.From, d.To), len(samples)/run.Streams
	from, to, start := part.From/s.recorded, fft.CeilDiv(part.To, s.recorded), run.From/s.recorded
	for i := 0; i < run.Streams && part.Len() > 0; i++ {
		if err := s.accumulate(d.row(run.Stream+i), d.first, work, samples[i*size:][s.pairs.Bytes(from-start):s.pairs.Bytes(to-start)], from, step); err != nil {
			return err
		}
	}
	return nil
}

// runDecimate keeps one tile for each band, with a row for each of its streams.
func (p *program) runDecimate(ctx context.Context, task int, env flow.Env) error {
	piece, s := p.piece(task), p.sliver()
	var digests []digest
	var reads []flow.Read
	var data [][]byte
	for i, box := range p.boxesOf(task) {
		digests = append(digests, s.newDigest(box, env.Scratch))
		reads, data = append(reads, flow.Read{Box: box}), append(data, digests[i].data)
	}
	if err := flow.Digest(env, reads, p.digestKind(), data, func() error { return p.digestPiece(ctx, env, piece, digests) }); err != nil {
		return err
	}
	first, n := p.decimated(piece.From, piece.To)
	sizes := make([]int, p.bands())
	for band := range sizes {
		from, to := piece.SharedStreams(p.bandStreams(band))
		sizes[band] = proof.SealBytes + 8*int(n)*(to-from)
	}
	for band, tile := range env.Keep(sizes) {
		err := proof.Repeat(func() ([]byte, error) {
			clear(tile)
			stream, _ := piece.SharedStreams(p.bandStreams(band))
			for row := range slices.Chunk(signal.As[complex64](tile[proof.SealBytes:]), int(n)) {
				for _, d := range digests {
					s.finish(row, first, d.row(stream), d.first)
				}
				stream++
			}
			proof.Seal(tile, decimateStage, task, band)
			return tile, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// digestPiece reads a piece, and makes the digests of its boxes.
func (p *program) digestPiece(ctx context.Context, env flow.Env, piece signal.Box, digests []digest) error {
	fits, step := p.decimateSamples(), p.digestKind().step
	room, work := env.Scratch(int(p.decimateBytes())), scratch(env, p.decimateWork(fits))
	for box := piece; box.Stream < piece.Stream+piece.Streams; box.Stream += box.Streams {
		box.Streams = min(max(1, int(fits/piece.Len())), piece.Stream+piece.Streams-box.Stream)
		if piece.From%p.recorded != 0 || piece.To%p.recorded != 0 {
			box.Streams = 1
		}
		for run := box; run.From < box.To; run.From = run.To {
			if run.To = box.To; run.Len() > fits {
				run.To = floorTo(run.From+fits, p.recorded*step)
			}
			samples, err := p.readPairs(ctx, env, run, room)
			for i := 0; i < len(digests) && err == nil; i++ {
				err = p.sliver().digest(&digests[i], run, samples, work, step)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// digesters has a *sliver for each plain coding's bits, and whether it is complex.
var digesters sync.Map

// Digest returns what most jobs on a recording would have a node remember of some of its rows, with the kind that
// they would give to flow.Digest. The data is nil if there is no such thing, or if the rows' self-check fails.
func Digest(coding signal.Coding, box signal.Box, rows []byte) (kind any, data []byte) {
	recorded := 2 / coding.Values()
	if !coding.IsPlain() || box.Stride != 0 || int64(len(rows)) != coding.BoxBytes(box) || box.From%recorded != 0 || box.To%recorded != 0 || !worthDigesting(box.Len()/recorded) {
		return nil, nil
	}
	key := [2]int64{int64(coding.Bits), recorded}
	known, ok := digesters.Load(key)
	if !ok {
		j := &job{Shape: flow.Shape{TaskMemory: 4 * decimateStep, Seed: rand.Uint64()}, coding: coding, recorded: recorded}
		known, _ = digesters.LoadOrStore(key, (&cut{job: j, factor: digestFactor}).newSliver())
	}
	s := known.(*sliver)
	d := s.newDigest(box, func(bytes int) []byte { return fft.Aligned[byte](bytes) })
	if s.digest(&d, box, rows, make([]complex64, s.decimateWork(box.Len())), s.digestKind().step) != nil {
		return nil, nil
	}
	return s.digestKind(), d.data
}

// worthDigesting reports whether a stored box of some length is long enough for jobs to use digestFactor.
func worthDigesting(length int64) bool { return length >= 4*digestFactor }
