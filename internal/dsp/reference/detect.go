package reference

import (
	"context"
	"math/cmplx"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// detected sums the output streams that one group of input channels makes.
type detected struct {
	streams int

	mu   sync.Mutex // guards the rest
	sums []float64  // by sample, then stream
	hits []float64  // by sample
}

// detect hands out the power of one group of input channels.
func (j *job) detect(ctx context.Context, group int, out sink) error {
	d, samples := j.result.Detection, j.result.Meta.Samples
	streams := int64(d.Frame * d.Products)
	total := &detected{streams: int(streams), sums: make([]float64, samples*streams), hits: make([]float64, samples)}
	for channel := group * d.Group; channel < (group+1)*d.Group; channel++ {
		if err := j.detectChannel(ctx, channel, total); err != nil {
			return err
		}
	}
	return j.chunks(ctx, samples*streams, streams, func(ctx context.Context, at int64, values []complex128) error {
		from, n := at/streams, int64(len(values))/streams
		for t := range n {
			for s, sum := range total.sums[(from+t)*streams:][:streams] {
				values[int64(s)*n+t] = complex(sum/max(1, total.hits[from+t]), 0)
			}
		}
		return out(ctx, signal.Box{Stream: group * total.streams, Streams: total.streams, From: from, To: from + n}, values)
	})
}

func (j *job) detectChannel(ctx context.Context, channel int, total *detected) error {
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
			samples[i] = j.sampleOf(from/frame + int64(i))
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
func (j *job) sampleOf(frame int64) int64 {
	d := j.result.Detection
	if d.Fold == nil {
		return frame / int64(d.Average)
	}
	phase, _, _ := d.Fold.Piece(frame)
	return frame/d.Fold.Subint*int64(d.Fold.Bins) + int64(d.Fold.Bin(phase))
}

// add adds the unscaled spectra of one frame to a sample.
func (d *detected) add(sample int64, p, q []complex128) {
	n := len(p)
	sums, scale := d.sums[sample*int64(d.streams):], 1/float64(n)
	d.hits[sample]++
	for bin := range p {
		channel := (bin + n/2) & (n - 1)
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
