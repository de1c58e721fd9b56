package detect

import (
	"context"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fill"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const levelBlock = recipe.LevelBlock

// FollowingPower returns an Env that reads a 2-bit signal with levels that follow its power.
func FollowingPower(env flow.Env, input signal.Meta) flow.Env { return twoBitEnv{env, input} }

type twoBitEnv struct {
	flow.Env
	input signal.Meta
}

func (e twoBitEnv) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if read.Input != 0 {
		return e.Env.Read(ctx, read, dst)
	}
	fixed := func(ctx context.Context, box signal.Box, dst []byte) error {
		return e.Env.Read(ctx, flow.Read{Box: box}, dst)
	}
	return readFollowing(ctx, fixed, e.input, read.Box, dst)
}

// Reader fills dst with a box of a signal, in its plain coding.
type Reader = func(ctx context.Context, box signal.Box, dst []byte) error

// ReaderOfPower returns a reader that gives a recorder's fill as zeros, 2-bit voltages at levels that follow their power, and other samples as they are.
func ReaderOfPower(read Reader, m signal.Meta) Reader {
	read = fill.Cleared(read, m)
	if !recipe.HasFixedLevels(m) {
		return read
	}
	return func(ctx context.Context, box signal.Box, dst []byte) error {
		return readFollowing(ctx, read, m, box, dst)
	}
}

// readFollowing reads 2-bit samples with the levels of Jenet and Anderson (1998).
func readFollowing(ctx context.Context, fixed Reader, input signal.Meta, box signal.Box, dst []byte) error {
	size := input.Coding.Plain().Bytes(1)
	// The whole blocks within the box are done in place.
	inner := box.Clip(span{0, box.From}.cover(levelBlock).to*levelBlock, box.To/levelBlock*levelBlock)
	if box.To == input.Samples {
		inner.To = max(inner.From, box.To)
	}
	rest := []signal.Box{box}
	if box.Stride == 0 && inner.Len() > 0 {
		if err := fixed(ctx, box, dst); err != nil {
			return err
		}
		for row := range int64(box.Streams) {
			FollowPower(signal.As[float32](dst[(row*box.Len()+inner.From-box.From)*size:][:inner.Len()*size]), input.Coding)
		}
		rest = []signal.Box{box.Clip(box.From, inner.From), box.Clip(inner.To, box.To)}
	}
	for _, part := range rest {
		if part.Len() == 0 {
			continue
		}
		blocks := span{part.From, part.To}.cover(levelBlock)
		whole := signal.Box{Stream: box.Stream, Streams: box.Streams, From: blocks.from * levelBlock, To: min(blocks.to*levelBlock, input.Samples)}
		rows := memory.Get(int(input.Coding.Plain().BoxBytes(whole)))
		err := readFollowing(ctx, fixed, input, whole, rows.Bytes)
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
	between, parts := math.Float32bits(float32(math.Sqrt(float64(lowPower+highPower)/2))), int(c.Values())
	var counts [fft.Lanes]uint32
	var scales [2][fft.Lanes]float32
	for block := range slices.Chunk(values, levelBlock*parts) {
		padded, runs := block, fft.CeilDiv(len(block), fft.Lanes)
		if len(block)%fft.Lanes != 0 {
			padded = append(make([]float32, 0, runs*fft.Lanes), block...)
		}
		countStates(unsafe.Pointer(&counts), unsafe.Pointer(&padded[0]), runs, between)
		for part := range parts {
			var count uint32
			for i := part; i < fft.Lanes; i += parts {
				count += counts[i]
			}
			high, valid := int(count>>16), int(uint16(count))
			levels := blockLevels(valid-high, valid)
			for i := part; i < fft.Lanes; i += parts {
				scales[0][i], scales[1][i] = float32(levels[0]*lowScale), float32(levels[1]*highScale)
			}
		}
		scaleStates(unsafe.Pointer(&scales), unsafe.Pointer(&padded[0]), runs, between)
		copy(block, padded) // which costs nothing if they are one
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
