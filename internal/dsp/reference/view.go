package reference

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// viewSource returns one stream of the recipe's input, which may be a view of the stored signal. Some stored samples are read as zeros.
func (j *job) viewSource(stream int, silenced []stretch) source {
	v, stored, first := j.recipe.View, j.recipe.Input, int64(0)
	if v != nil {
		stream, stored, first = stream+v.Stream, v.Stored, v.First
	}
	whole := j.storedSource(stream)
	samples := func(ctx context.Context, from int64, dst []complex128) error {
		err := whole(ctx, from, dst)
		for _, s := range touching(silenced, from, from+int64(len(dst))) {
			s.clear(dst, from)
		}
		return err
	}
	if v != nil && v.Narrowing != nil {
		if v.Narrowing.FollowsPower {
			samples = followingPower(samples, stored)
		}
		samples = j.narrowed(padded(samples, stored.Samples), stored)
	}
	return func(ctx context.Context, from int64, dst []complex128) error { return samples(ctx, first+from, dst) }
}

// narrowed returns the part of a stream's band that the view's frequency and width
// describe. Its transforms are twice as long as the methods', with more to spare at
// each end, and lie on no grid.
func (j *job) narrowed(x source, stored signal.Meta) source {
	const taperWidth = 1.0 / 128
	v := j.recipe.View
	in, out := 2*v.Narrowing.In, 2*v.Narrowing.Out
	spare := out / 4
	cycles := (v.Meta.FreqMHz - stored.ChannelFreq(v.Stream/stored.NPol)) * 1e6 / math.Copysign(stored.Rate, stored.BWMHz)
	scale := math.Sqrt(float64(out) / float64(in) / (1 - taperWidth))
	if !stored.Coding.Complex {
		cycles, scale = cycles+0.25, scale*math.Sqrt2
	}
	centre := int64(math.Round(cycles * float64(in)))
	low, high := taper{-0.5, taperWidth - 0.5}, taper{0.5, 0.5 - taperWidth}

	block := func(ctx context.Context, from int64, dst []complex128) error {
		// Narrow sample from - spare lies a fraction of a sample after the stored one at start.
		blocks, rest := (from-spare)/out, (from-spare)%out*in
		start, fraction := blocks*in+rest/out, float64(rest%out)/float64(out)
		spectrum, err := j.transformed(ctx, in, func(ctx context.Context, at int64, dst []complex128) error {
			before := max(0, min(-(start+at), int64(len(dst))))
			if clear(dst[:before]); before == int64(len(dst)) {
				return nil
			}
			return x(ctx, start+at+before, dst[before:])
		}, forward)
		if err != nil {
			return err
		}
		defer spectrum.close()
		bins := make([]complex128, out)
		if err := periodic(spectrum.read, in, centre-out/2)(ctx, 0, bins); err != nil {
			return err
		}
		mixer, values := ratio(modulo(start, in), modulo(centre, in), in), make([]complex128, out)
		for i, bin := range bins {
			k := int64(i) - out/2
			u := float64(k) / float64(out)
			values[modulo(k, out)] = bin * complex(scale*low.at(u)*high.at(u)/float64(out), 0) * phasor(float64(k)*fraction/float64(in)-mixer)
		}
		j.short(values, out, inverse)
		copy(dst, values[spare:])
		return nil
	}
	return func(ctx context.Context, from int64, dst []complex128) error {
		for len(dst) > 0 {
			n := min(int64(len(dst)), out-2*spare)
			if err := block(ctx, from, dst[:n]); err != nil {
				return err
			}
			dst, from = dst[n:], from+n
		}
		return nil
	}
}
