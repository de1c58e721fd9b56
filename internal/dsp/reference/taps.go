package reference

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// convolved returns one stream of the stored signal through the recipe's taps. Its blocks are not the methods'.
func (j *job) convolved(x source, stream int) source {
	const mostKept = 4 // blocks, since callers ask for less than one at a time
	c := j.recipe.Convolution
	if c.FollowsPower {
		x = followingPower(x, c.Stored)
	}
	taps, samples := c.Taps.Samples, c.Stored.Samples
	n := int64(1) << bits.Len64(uint64(min(max(2*taps, 1<<16), taps+samples)))
	hop := n - taps
	type block struct {
		number int64
		values func() ([]complex128, error)
	}
	var mu sync.Mutex
	var kept []block
	var response func() ([]complex128, error)
	filter := func(ctx context.Context, number int64) ([]complex128, error) {
		h, err := response()
		values, from := make([]complex128, n), number*hop-taps
		if err == nil && c.Wraps {
			err = periodic(x, samples, 0)(ctx, from, values[:min(n, samples-from)])
		} else if before := max(0, -from); err == nil {
			err = padded(x, samples)(ctx, from+before, values[before:])
		}
		if err != nil {
			return nil, err
		}
		j.short(values, n, forward)
		for k := range values {
			values[k] *= h[k] / complex(float64(n), 0)
		}
		j.short(values, n, inverse)
		for i := 0; i < len(values) && !c.Meta.Coding.Complex; i++ {
			values[i] = complex(real(values[i]), 0)
		}
		return values[taps:], nil
	}
	find := func(ctx context.Context, number int64) block {
		mu.Lock()
		defer mu.Unlock()
		if response == nil {
			response = sync.OnceValues(func() ([]complex128, error) { return j.tapsResponse(ctx, stream, n) })
		}
		if i := slices.IndexFunc(kept, func(b block) bool { return b.number == number }); i >= 0 {
			return kept[i]
		}
		kept = append(kept[max(0, len(kept)+1-mostKept):], block{number, sync.OnceValues(func() ([]complex128, error) { return filter(ctx, number) })})
		return kept[len(kept)-1]
	}
	return func(ctx context.Context, from int64, dst []complex128) error {
		for done := int64(0); done < int64(len(dst)); {
			values, err := find(ctx, (from+done)/hop).values()
			if err != nil {
				return err
			}
			done += int64(copy(dst[done:], values[(from+done)%hop:]))
		}
		return clearLost(ctx, c.Lost, streamBox(stream, from, dst), dst)
	}
}

// tapsResponse returns n bins of the taps that filter a stored stream.
func (j *job) tapsResponse(ctx context.Context, stream int, n int64) ([]complex128, error) {
	c, bins := j.recipe.Convolution, make([]complex128, n)
	channel, pol := min(stream/c.Stored.NPol, c.Taps.NChan-1), min(stream%c.Stored.NPol, c.Taps.NPol-1)
	taps := bins[:c.Taps.Samples]
	if err := decode(ctx, j.response, c.Taps.Coding, streamBox(channel*c.Taps.NPol+pol, 0, taps), taps); err != nil {
		return nil, fmt.Errorf("reading the taps: %w", err)
	}
	j.short(bins, n, forward)
	j.notePeak(bins)
	return bins, nil
}

// measureUnconvolved sets the input's energy to what it was before any taps, since rounding goes by that.
func (j *job) measureUnconvolved(ctx context.Context) (err error) {
	r := j.recipe
	if r.Convolution == nil {
		return nil
	}
	box := r.Input.Range(0, r.Input.Samples)
	if r.View != nil {
		box = r.View.Source(box)
	}
	box.From = max(0, box.From-r.Convolution.Taps.Samples+1)
	j.inputEnergy, err = j.storedEnergy(ctx, r.Convolution.Stored, box)
	return err
}

// storedEnergy returns that of a box of the stored signal.
func (j *job) storedEnergy(ctx context.Context, stored signal.Meta, box signal.Box) (energy float64, _ error) {
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		err := j.chunks(ctx, box.Len(), 1, func(ctx context.Context, from int64, values []complex128) error {
			err := decode(ctx, j.input, stored.Coding, streamBox(stream, box.From+from, values), values)
			j.addEnergy(&energy, values)
			return err
		})
		if err != nil {
			return 0, fmt.Errorf("reading the input: %w", err)
		}
	}
	return energy, nil
}
