package format

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// An 8-bit SIGPROC file has no scales, so each channel keeps one gain throughout, which gives its
// noise the same deviation as every other's. That loses under 0.1% of the signal-to-noise, and
// leaves room for pulses of 24 deviations in each channel.
const (
	powerCode  = 64  // of the median
	crossCode  = 128 // of the median of a product that has either sign
	noiseCodes = 8   // in a deviation

	// The noise is measured in some stretches of samples, spread over the export.
	levelStretches, levelStretch = 8, 128
)

// level turns the values of a channel's product into codes.
type level struct{ centre, gain, code float32 }

// apply returns how many values were clipped.
func (l level) apply(codes []byte, values []float32) (clipped int64) {
	codes = codes[:len(values)]
	for i, v := range values {
		code := (v-l.centre)*l.gain + (l.code + 0.5)
		if !(code >= 0 && code < 256) {
			code, clipped = max(0, min(code, 255)), clipped+1
		}
		codes[i] = byte(int32(code))
	}
	return clipped
}

// levelling finds a level for each product of each channel. A channel's products share their gain.
type levelling struct {
	*exporting
	products int
	of       []level
}

func measureLevels(ctx context.Context, e *exporting, products int) ([]level, error) {
	m := e.Meta
	l := levelling{e, products, make([]level, m.NChan*products)}
	const streams = 4096 // in a box, at most
	err := inParallel(ctx, func(yield func(signal.Box) bool) {
		width := min((m.NChan+exportWorkers-1)/exportWorkers, streams/m.NPol) * m.NPol
		for first := 0; first < m.Streams(); first += width {
			if !yield(signal.Box{Stream: first, Streams: min(width, m.Streams()-first)}) {
				return
			}
		}
	}, l.fitNoise)
	// Channels that showed no noise are read whole, a run at a time.
	flat := func(channel int) bool { return channel < m.NChan && l.of[channel*products].gain == 0 }
	for first, end := 0, 0; first < m.NChan && err == nil; first = end + 1 {
		end = first
		for flat(end) {
			end++
		}
		if end > first {
			err = l.fitRange(ctx, signal.Box{Stream: first * m.NPol, Streams: (end - first) * m.NPol})
		}
	}
	return l.of, err
}

// fitNoise sets the levels of a box's streams by quantiles, which pulses hardly move.
func (l levelling) fitNoise(ctx context.Context, box signal.Box) error {
	m := l.Meta
	stretches, n := int64(levelStretches), int64(levelStretch)
	if m.Samples <= 4*stretches*n {
		stretches, n = 1, m.Samples
	}
	samples := make([]noiseSample, box.Streams/m.NPol*l.products)
	for i := range stretches {
		box.From = (m.Samples - n) * (2*i + 1) / (2 * stretches)
		box.To = box.From + n
		if err := l.gather(ctx, box, samples, int(stretches*n)); err != nil {
			return err
		}
	}
	if stretches > 1 {
		if err := l.gatherMissed(ctx, box, samples); err != nil {
			return err
		}
	}
	for i := 0; i < len(samples); i += l.products {
		channel, deviation := l.of[box.Stream/m.NPol*l.products+i:][:l.products], float32(0)
		for product, sample := range samples[i:][:l.products] {
			if channel[product].code = crossCode; product < m.PowerPols() {
				channel[product].code = powerCode
			}
			if values := sample.sorted(); len(values) > 0 {
				quantile := func(percent int) float32 { return values[len(values)*percent/100] }
				channel[product].centre, deviation = quantile(50), max(deviation, (quantile(84)-quantile(16))/2)
			}
		}
		setGain(channel, deviation/noiseCodes)
	}
	return nil
}

// gatherMissed samples afresh those of a box's channels that were hardly valid in the stretches.
// It goes through the whole export, since a channel may be valid for a moment only.
func (l levelling) gatherMissed(ctx context.Context, box signal.Box, samples []noiseSample) error {
	const wanted, boxValues = levelStretches * levelStretch, 1 << 20
	missed := func(channel int) bool {
		i := channel * l.products
		return i < len(samples) && len(samples[i].sound)+len(samples[i].weak) < levelStretch
	}
	for first, end := 0, 0; first*l.products < len(samples); first = end + 1 {
		for end = first; missed(end); {
			end++
		}
		if end == first {
			continue
		}
		run := samples[first*l.products : end*l.products]
		clear(run)
		streams := signal.Box{Stream: box.Stream + first*l.Meta.NPol, Streams: (end - first) * l.Meta.NPol}
		for part := range boxesOf(streams, l.Meta.Samples, int64(max(levelStretch, boxValues/streams.Streams))) {
			if err := l.gather(ctx, part, run, wanted); err != nil {
				return err
			}
			if !slices.ContainsFunc(run, func(s noiseSample) bool { return len(s.sound) < wanted }) {
				break
			}
		}
	}
	return nil
}

// gather adds a box's valid values to the sample of each of its products, up to some number of each kind.
func (l levelling) gather(ctx context.Context, box signal.Box, samples []noiseSample, most int) error {
	m, n := l.Meta, box.Len()
	buffer := memory.Get(2 * 4 * int(n) * box.Streams)
	defer buffer.Release()
	values, weights := buffer.Bytes[:len(buffer.Bytes)/2], signal.As[float32](buffer.Bytes[len(buffer.Bytes)/2:])
	if err := l.weights(ctx, box, weights); err != nil || !slices.ContainsFunc(weights, func(w float32) bool { return w > 0 }) {
		return err
	}
	if err := l.unfilled(ctx, box.Moved(0, l.From), values); err != nil {
		return err
	}
	total := make([]float32, n)
	for i := range samples {
		s, channel := &samples[i], i/l.products
		s.sound = slices.Grow(s.sound, most-len(s.sound))
		for j, v := range (rowsOf{values, box.From, n, 4 * n}).product(m, channel, i%l.products, l.products, total) {
			if w := weights[channel*m.NPol*int(n)+j]; w >= 0.5 && len(s.sound) < most {
				s.sound = append(s.sound, v)
			} else if w > 0 && w < 0.5 && len(s.weak) < most {
				s.weak = append(s.weak, weakValue{v, w})
			}
		}
	}
	return nil
}

// noiseSample is some valid values of one product.
type noiseSample struct {
	sound []float32
	weak  weakValues
}

// sorted returns the values that set the level.
func (s noiseSample) sorted() []float32 {
	values := s.sound
	if len(s.weak) > len(s.sound) { // as in a channel of which most is zapped
		values = append(values, s.weak.steadied()...)
	}
	slices.Sort(values)
	return values
}

// weakValue has some weight, but under 1/2.
type weakValue struct{ value, weight float32 }

type weakValues []weakValue

// steadied returns the values much as the file will have them.
func (weak weakValues) steadied() (values []float32) {
	var sum, total float64
	for _, v := range weak {
		sum, total = sum+float64(v.weight)*float64(v.value), total+float64(v.weight)
	}
	for _, v := range weak {
		values = append(values, weight.Steadied(v.value, v.weight, sum/total))
	}
	return values
}

func setGain(channel []level, step float32) {
	for i := range channel {
		if step > 1e-37 {
			channel[i].gain = 1 / step
		}
	}
}

// fitRange sets the gains of a box's streams so that nothing is clipped.
func (l levelling) fitRange(ctx context.Context, box signal.Box) error {
	m := l.Meta
	of := l.of[box.Stream/m.NPol*l.products:]
	var mu sync.Mutex // guards steps
	steps := make([]float32, box.Streams/m.NPol)
	err := inParallel(ctx, boxesOf(box, m.Samples, max(64, exportBoxBytes/4/int64(box.Streams))), func(ctx context.Context, box signal.Box) error {
		n := box.Len()
		values, total := memory.Get(4*int(n)*box.Streams), make([]float32, n)
		defer values.Release()
		if err := l.unfilled(ctx, box.Moved(0, l.From), values.Bytes); err != nil {
			return err
		}
		for s, level := range of[:len(steps)*l.products] {
			low, high := rangeOf(rowsOf{values.Bytes, box.From, n, 4 * n}.product(m, s/l.products, s%l.products, l.products, total))
			mu.Lock()
			steps[s/l.products] = max(steps[s/l.products], (high-level.centre)/(math.MaxUint8-level.code), (level.centre-low)/level.code)
			mu.Unlock()
		}
		return nil
	})
	for i, step := range steps {
		setGain(of[i*l.products:][:l.products], step)
	}
	return err
}
