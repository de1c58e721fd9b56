package reference

import (
	"cmp"
	"context"
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// storedSource returns one stream of the stored signal, after any derotation or taps.
func (j *job) storedSource(stream int) source {
	stored, _ := j.recipe.Stored(j.recipe.Input.Range(0, 1))
	raw := func(stream int) source {
		return func(ctx context.Context, from int64, dst []complex128) error {
			err := decode(ctx, j.input, stored.Coding, streamBox(stream, from, dst), dst)
			if zap := j.recipe.Zap; zap != nil {
				for _, t := range zap.Silenced {
					stretch{t.From, t.To}.clear(dst, from)
				}
			}
			return cmp.Or(err, clearLost(ctx, j.recipe.Emptied, streamBox(stream, from, dst), dst))
		}
	}
	d := j.recipe.Derotation
	if j.recipe.Convolution != nil {
		return j.convolved(raw(stream), stream)
	} else if d == nil {
		return raw(stream)
	}
	// Its transforms are twice as long as the methods', and lie on no grid.
	n, halo := 2*d.Block, d.Halo()
	responses := sync.OnceValue(func() [2][]complex128 { return [2][]complex128{j.derotation(stream, 0, n), j.derotation(stream, 1, n)} })
	return func(ctx context.Context, from int64, dst []complex128) error {
		for part := range slices.Chunk(dst, int(n-2*halo)) {
			sums, before := make([]complex128, n), max(0, halo-from)
			for pol, response := range responses() {
				x, values := raw(stream-stream%2+pol), make([]complex128, n)
				if d.FollowsPower {
					x = followingPower(x, stored)
				}
				if err := padded(x, stored.Samples)(ctx, from-halo+before, values[before:int64(len(part))+2*halo]); err != nil {
					return err
				}
				j.short(values, n, forward)
				for k, v := range values {
					sums[k] += v * response[k]
				}
			}
			j.short(sums, n, inverse)
			copy(part, sums[halo:])
			if err := clearLost(ctx, d.Lost, streamBox(stream, from, part), part); err != nil {
				return err
			}
			from += int64(len(part))
		}
		return nil
	}
}

// clearLost sets a stream's values to zero in the gaps that are not swept, unless their reader is nil.
func clearLost(ctx context.Context, lost signal.GapReader, box signal.Box, values []complex128) error {
	if lost == nil {
		return nil
	}
	gaps, err := lost(ctx, box)
	for _, g := range gaps {
		if !g.Swept {
			stretch{g.From, g.To}.clear(values, box.From)
		}
	}
	return err
}

// derotation returns the n bins, with the scale of their inverse, of the filter from one polarisation to a stream of its channel.
func (j *job) derotation(stream, pol int, n int64) []complex128 {
	d := j.recipe.Derotation
	taps, bins := make([]complex128, d.Block), make([]complex128, n)
	for k := -d.Block / 2; k < d.Block/2; k++ {
		taps[modulo(k, d.Block)] = derotatedTone(d, stream/2, pol, float64(k)/float64(d.Block))[stream%2]
	}
	j.short(taps, d.Block, inverse)
	for t := -d.Halo(); t <= d.Halo(); t++ {
		tap := taps[modulo(t, d.Block)]
		if !d.Stored.Coding.Complex {
			tap = complex(real(tap), 0)
		}
		bins[modulo(t, n)] = tap * complex(d.Taper(max(t, -t))/float64(d.Block*n), 0)
	}
	j.short(bins, n, forward)
	return bins
}

// derotatedTone returns what becomes of a tone of u cycles a sample in one polarisation of a channel. It goes
// by way of the sky's circular modes, each of which only changes its phase.
func derotatedTone(d *recipe.Derotation, channel, pol int, u float64) (tone [2]complex128) {
	m, hertz := d.Stored, u*d.Stored.Rate
	conjugated := m.BWMHz < 0
	if !m.Coding.Complex {
		hertz, conjugated = math.Abs(hertz)-m.Rate/4, conjugated != (u < 0)
	}
	hertz = 1e6*m.ChannelFreq(channel) + hertz*math.Copysign(1, m.BWMHz)
	of := func(values []float64, usual float64) float64 {
		if len(values) > 0 {
			usual = values[min(channel, len(values)-1)]
		}
		return usual
	}
	phaseAt := m.FreqMHz
	if len(d.FeedPhase) > 1 {
		phaseAt = m.ChannelFreq(channel)
	}
	tone[pol] = 1
	tone[1] /= complex(of(d.FeedGain, 1), 0) * phasor(of(d.FeedPhase, 0)/360-(hertz-1e6*phaseAt)*1e-9*of(d.FeedDelay, 0))

	swapped := strings.HasPrefix(m.Header["FD_HAND"], "-")
	if swapped {
		tone[0], tone[1] = tone[1], tone[0]
	}
	metres := 299792458 / hertz
	turn := cmplx.Rect(1, d.RM*metres*metres)
	if m.CircularFeeds() {
		tone[0], tone[1] = tone[0]*turn, tone[1]/turn
	} else {
		left, right := (tone[0]-1i*tone[1])*turn, (tone[0]+1i*tone[1])/turn
		tone[0], tone[1] = (left+right)/2, (right-left)/2i
	}
	if swapped {
		tone[0], tone[1] = tone[1], tone[0]
	}
	if conjugated {
		tone[0], tone[1] = cmplx.Conj(tone[0]), cmplx.Conj(tone[1])
	}
	return tone
}
