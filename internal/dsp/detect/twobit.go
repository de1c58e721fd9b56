package detect

import (
	"context"
	"math"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const levelBlock = recipe.LevelBlock

// FollowingPower returns an Env that reads a 2-bit signal with levels that follow its power.
func FollowingPower(env flow.Env, input signal.Meta) flow.Env { return twoBitEnv{env, input} }

// twoBitEnv reads 2-bit samples with the levels of Jenet and Anderson (1998).
type twoBitEnv struct {
	flow.Env
	input signal.Meta
}

func (e twoBitEnv) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if read.Input != 0 {
		return e.Env.Read(ctx, read, dst)
	}
	box, size := read.Box, e.input.Coding.Plain().Bytes(1)
	// The whole blocks within the box are done in place.
	inner := box.Clip(span{0, box.From}.cover(levelBlock).to*levelBlock, box.To/levelBlock*levelBlock)
	if box.To == e.input.Samples {
		inner.To = max(inner.From, box.To)
	}
	rest := []signal.Box{box}
	if box.Stride == 0 && inner.Len() > 0 {
		if err := e.Env.Read(ctx, read, dst); err != nil {
			return err
		}
		for row := range int64(box.Streams) {
			FollowPower(signal.As[float32](dst[(row*box.Len()+inner.From-box.From)*size:][:inner.Len()*size]), e.input.Coding)
		}
		rest = []signal.Box{box.Clip(box.From, inner.From), box.Clip(inner.To, box.To)}
	}
	for _, part := range rest {
		if part.Len() == 0 {
			continue
		}
		blocks := span{part.From, part.To}.cover(levelBlock)
		whole := signal.Box{Stream: box.Stream, Streams: box.Streams, From: blocks.from * levelBlock, To: min(blocks.to*levelBlock, e.input.Samples)}
		rows := memory.Get(int(e.input.Coding.Plain().BoxBytes(whole)))
		err := e.Read(ctx, flow.Read{Box: whole}, rows.Bytes)
		signal.Copy(dst, box, rows.Bytes, whole, size)
		if rows.Release(); err != nil {
			return err
		}
	}
	return nil
}

// FollowPower replaces the fixed levels of one stream's decoded 2-bit samples,
// which start on a multiple of 512. Gaps, being zero, are left out and stay so.
func FollowPower(values []float32, c signal.Coding) {
	outer, inner := c.Levels[0]*c.Levels[0], c.Levels[1]*c.Levels[1]
	lowPower, highPower := min(inner, outer), max(inner, outer)
	// Noise with two thirds of its states low keeps the power that fixed levels give it.
	deviation := math.Sqrt((2*float64(lowPower) + float64(highPower)) / 3)
	lowScale, highScale := deviation/math.Sqrt(float64(lowPower)), deviation/math.Sqrt(float64(highPower))
	// Sizes are compared as bits, without branches: the states are random.
	const size = 1<<31 - 1
	between, parts := math.Float32bits(float32(math.Sqrt(float64(lowPower+highPower)/2))), int(c.Values())
	for len(values) > 0 {
		block := values[:min(len(values), levelBlock*parts)]
		values = values[len(block):]
		bits := signal.As[uint32](block)
		for part := range parts {
			var high, valid uint32
			for i := part; i < len(bits); i += parts {
				high += (between - bits[i]&size) >> 31
				valid += -(bits[i] & size) >> 31
			}
			levels := blockLevels(int(valid-high), int(valid))
			scales := [2]float32{float32(levels[0] * lowScale), float32(levels[1] * highScale)}
			for i := part; i < len(block); i += parts {
				block[i] *= scales[(between-bits[i]&size)>>31]
			}
		}
	}
}

// blockLevels returns the low and the high level of a block, in units of the
// deviation of noise that has two thirds of its states low.
func blockLevels(low, valid int) [2]float64 {
	if valid == levelBlock {
		return wholeBlockLevels()[low]
	}
	return levelsFor(low, valid)
}

var wholeBlockLevels = sync.OnceValue(func() (table [][2]float64) {
	for low := range levelBlock + 1 {
		table = append(table, levelsFor(low, levelBlock))
	}
	return table
})

// levelsFor gives each state the root mean square of the Gaussian values that it stands for.
func levelsFor(low, valid int) [2]float64 {
	least := 1 / float64(max(valid, 2))
	share := max(least, min(float64(low)/float64(max(valid, 1)), 1-least))
	alpha := math.Erfinv(share) // the threshold over sqrt(2) deviations
	deviation, edge := math.Erfinv(2.0/3)/alpha, 2/math.SqrtPi*alpha*math.Exp(-alpha*alpha)
	return [2]float64{deviation * math.Sqrt(1-edge/share), deviation * math.Sqrt(1+edge/(1-share))}
}
