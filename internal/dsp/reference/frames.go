package reference

import (
	"context"
	"math"
	"math/cmplx"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// detected sums the output streams that one group of input channels makes.
type detectedFrames struct {
	streams int

	mu   sync.Mutex // guards the rest
	sums []float64  // by sample, then stream
	// weights sums those of the frames, by sample and then channel.
	weights []float64
}

// detect hands out the power of one group of input channels.
func (j *job) detectFrames(ctx context.Context, group int, out sink) error {
	d, samples := j.result.Detection, j.result.Meta.Samples
	streams := int64(d.Frame * d.Products)
	total := &detectedFrames{streams: int(streams), sums: make([]float64, samples*streams), weights: make([]float64, samples*int64(d.Frame))}
	for channel := group * d.Group; channel < (group+1)*d.Group; channel++ {
		if err := j.detectChannelFrames(ctx, channel, total); err != nil {
			return err
		}
		if j.recipe.Weighted() {
			j.loseGapsFrames(channel, total)
		}
	}
	return j.chunks(ctx, samples*streams, streams, func(ctx context.Context, at int64, values []complex128) error {
		from, n := at/streams, int64(len(values))/streams
		box := signal.Box{Stream: group * total.streams, Streams: total.streams, From: from, To: from + n}
		weights := total.weights[from*int64(d.Frame):][:n*int64(d.Frame)]
		if err := j.settleWeightsFrames(ctx, box, weights); err != nil {
			return err
		}
		for t := range n {
			for s, sum := range total.sums[(from+t)*streams:][:streams] {
				weight := weights[int(t)*d.Frame+s/d.Products]
				if values[int64(s)*n+t] = 0; weight > 0 {
					values[int64(s)*n+t] = complex(sum/weight, 0)
				}
			}
		}
		return out(ctx, box, values)
	})
}

// settleWeights zeroes the sums of weights that are too small to divide by, and
// compares them all with those of a box of any stored result.
func (j *job) settleWeightsFrames(ctx context.Context, box signal.Box, sums []float64) error {
	d, n := j.result.Detection, int(box.Len())
	unit := float64(d.Group * max(d.Average, 1))
	var stored []float32
	if j.stored != nil && j.recipe.StoresWeights() {
		stored = make([]float32, len(sums))
		if err := j.stored(ctx, j.result.Meta.WeightsOf(box), signal.As[byte](stored)); err != nil {
			return err
		}
	}
	var wrong, norm float64
	for i, sum := range sums {
		want := sum / unit
		got := want
		if stored != nil {
			got = float64(stored[i%d.Frame*n+i/d.Frame])
		}
		// Rounding may put a weight on either side of the least.
		if borderline := math.Abs(want/recipe.MinWeight-1) < 1e-5; borderline && got == 0 || !borderline && want < recipe.MinWeight {
			sums[i], want = 0, 0
		}
		wrong, norm = wrong+(got-want)*(got-want), norm+want*want
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.weightsWrong, j.weightsNorm = j.weightsWrong+wrong, j.weightsNorm+norm
	return nil
}

func (j *job) detectChannelFrames(ctx context.Context, channel int, total *detectedFrames) error {
	npol, frame := j.recipe.Input.NPol, int64(j.result.Detection.Frame)
	var pols []*series
	for pol := range npol {
		y, err := j.stream(ctx, channel*npol+pol)
		if err != nil {
			return err
		}
		defer y.close()
		pols = append(pols, y)
	}
	return j.chunks(ctx, j.result.Samples, frame, func(ctx context.Context, from int64, p []complex128) error {
		q, release := j.buffer(int64(len(p)))
		defer release()
		clear(q)
		for pol, values := range [][]complex128{p, q}[:npol] {
			if err := pols[pol].read(ctx, j.result.First+from, values); err != nil {
				return err
			}
			j.short(values, frame, forward)
		}
		if j.result.Detection.Conjugate {
			for i := range p {
				p[i], q[i] = cmplx.Conj(p[i]), cmplx.Conj(q[i])
			}
		}
		samples := make([]int64, int64(len(p))/frame)
		for i := range samples {
			samples[i] = j.sampleOfFrames(from/frame + int64(i))
		}
		total.mu.Lock()
		defer total.mu.Unlock()
		for _, sample := range samples {
			total.add(sample, p[:frame], q[:frame])
			p, q = p[frame:], q[frame:]
		}
		return nil
	})
}

// sampleOf returns the output sample to which a frame belongs.
func (j *job) sampleOfFrames(frame int64) int64 {
	d := j.result.Detection
	if d.Fold == nil {
		return frame / int64(d.Average)
	}
	phase, _, _ := d.Fold.Piece(frame)
	return frame/d.Fold.Subint*int64(d.Fold.Bins) + int64(d.Fold.Bin(phase))
}

// add adds the unscaled spectra of one frame to a sample.
func (d *detectedFrames) add(sample int64, p, q []complex128) {
	n := len(p)
	sums, scale := d.sums[sample*int64(d.streams):], 1/float64(n)
	for bin := range p {
		channel := (bin + n/2) & (n - 1)
		d.weights[sample*int64(n)+int64(channel)]++
		if d.streams == n {
			sums[channel] += scale * (power(p[bin]) + power(q[bin]))
			continue
		}
		cross := cmplx.Conj(p[bin]) * q[bin]
		for i, v := range [4]float64{power(p[bin]), power(q[bin]), real(cross), imag(cross)} {
			sums[4*channel+i] += scale * v
		}
	}
}

// loseGaps takes from the weights of a channel's frames what arrived in a gap or
// beyond the ends.
func (j *job) loseGapsFrames(channel int, total *detectedFrames) {
	r, npol := j.recipe, j.recipe.Input.NPol
	plain := j.gapsOf(channel*npol, npol, false)
	if r.Args.Edges != recipe.Wrap {
		plain = append(plain, stretch{-far, 0}, stretch{r.Input.Samples + r.Input.Samples%j.step(), far})
	}
	j.loseFrames(plain, j.arrivals(channel, -1, r.Input.Dedispersed), 1, total)
	for pol := range npol {
		j.loseFrames(j.gapsOf(channel*npol+pol, 1, true), j.arrivals(channel, -1, nil), 1/float64(npol), total)
	}
}

func (j *job) loseFrames(gaps []stretch, a arrivals, share float64, total *detectedFrames) {
	r, d := j.recipe, j.result.Detection
	frame, wraps := int64(d.Frame), r.Args.Edges == recipe.Wrap
	var lost []stretch
	for _, g := range gaps {
		if g = (stretch{g.from / j.step(), (g.to + j.step() - 1) / j.step()}); wraps {
			g = stretch{max(g.from, 0), min(g.to, r.Length)}
		}
		if g.from < g.to {
			lost = append(lost, g)
		}
	}
	var laps int64
	if wraps {
		laps = 1 + int64(math.Abs(float64(a.whole))+max(math.Abs(a.lag(-0.5)), math.Abs(a.lag(0.5))))/r.Length
	}
	for _, g := range union(lost) {
		for lap := -laps; lap <= laps; lap++ {
			origin := lap*r.Length - j.result.First - a.whole
			from, to := origin+g.from, origin+g.to
			for channel := range d.Frame {
				for _, band := range d.Passbands(channel) {
					low, high := a.lag(band.Low), a.lag(band.High)
					first, end := from-int64(math.Ceil(max(low, high))), min(to-int64(math.Floor(min(low, high))), j.result.Samples)
					for at := max(first, 0) / frame * frame; at < end; at += frame {
						total.weights[j.sampleOfFrames(at/frame)*frame+int64(channel)] -= share * a.overlap(band, float64(from-at), float64(to-at), float64(frame))
					}
				}
			}
		}
	}
}
