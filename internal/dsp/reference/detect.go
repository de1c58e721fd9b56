package reference

import (
	"context"
	"math"
	"math/cmplx"
	"runtime"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// channelSums holds one channel of a detected result.
type channelSums struct {
	from    int64      // the first sample that is held
	mu      sync.Mutex // guards the rest while frames are added
	powers  []float64  // by product, then sample
	weights []float64  // by sample
	dropped []stretch  // frames, in order

	misplaced []float64 // by sample, or nil: see job.misplaced
	leaked    []float64 // likewise: see job.leaked
}

func (s *channelSums) holds(sample int64) bool {
	return s.from <= sample && sample < s.from+int64(len(s.weights))
}

func (s *channelSums) drops(frame int64) bool {
	return len(s.dropped) > 0 && len(touching(s.dropped, frame, frame+1)) > 0
}

func (j *job) newChannelSums() *channelSums { return j.newSums(0, j.result.Meta.Samples) }

// newSums returns the sums of only some samples.
func (j *job) newSums(from, n int64) *channelSums {
	return &channelSums{from: from, powers: make([]float64, int64(j.result.Meta.NPol)*n), weights: make([]float64, n)}
}

// detect hands out the power of one group of input channels.
func (j *job) detect(ctx context.Context, group int, out sink) error {
	d := j.result.Detection
	if d.Frame > 1 {
		return j.detectFine(ctx, group, out)
	}
	total := j.newChannelSums()
	for channel := group * d.Group; channel < (group+1)*d.Group; channel++ {
		first, _ := j.result.Frames(channel, 0)
		err := j.withPols(channel, func(stream int) (*series, error) { return j.stream(ctx, stream) }, func(pols []*series) error {
			return j.addFrames(ctx, channel, 0, pols, j.result.First+first, total)
		})
		if err != nil {
			return err
		}
	}
	return j.handOut(ctx, group, []*channelSums{total}, out)
}

// detectFine hands out the power of the fine channels of one input channel.
func (j *job) detectFine(ctx context.Context, channel int, out sink) error {
	r, m, frame := j.recipe, j.result.Meta, j.result.Detection.Frame
	spectrum := func(stream int) (*series, error) {
		return j.spectrum(ctx, r.Length, padded(j.inputSource(stream), r.Input.Samples))
	}
	// Small channels are handed out in batches, since each box costs a read.
	cores := runtime.GOMAXPROCS(0)
	batch := int(max(1, min(maxChunk/(int64(m.NPol)*m.Samples), int64(frame/cores))))
	together := max(1, min(cores, frame/16)) // so that they need less room than the spectra
	return j.withPols(channel, spectrum, func(spectra []*series) error {
		return parallel(ctx, (frame+batch-1)/batch, together, func(ctx context.Context, i int) error {
			var totals []*channelSums
			for fine := i * batch; fine < min((i+1)*batch, frame); fine++ {
				total := j.newChannelSums()
				voltages := func(stream int) (*series, error) {
					return j.fineVoltages(ctx, spectra[stream%r.Input.NPol], stream, fine)
				}
				err := j.withPols(channel, voltages, func(pols []*series) error { return j.addFrames(ctx, channel, fine, pols, 0, total) })
				if err != nil {
					return err
				}
				totals = append(totals, total)
			}
			return j.handOut(ctx, channel*frame+i*batch, totals, out)
		})
	})
}

// withPols makes a series for each stream of an input channel, uses them and closes them.
func (j *job) withPols(channel int, of func(stream int) (*series, error), use func([]*series) error) error {
	var pols []*series
	for pol := range j.recipe.Input.NPol {
		s, err := of(channel*j.recipe.Input.NPol + pol)
		if err != nil {
			return err
		}
		defer s.close()
		pols = append(pols, s)
	}
	return use(pols)
}

// addFrames adds all the frames that count in one of the channels made from an input
// channel. Their voltages begin at element start of series that repeat.
func (j *job) addFrames(ctx context.Context, channel, fine int, pols []*series, start int64, total *channelSums) error {
	first, end := j.result.Frames(channel, fine)
	if j.recipe.DropsFrames() {
		total.dropped = j.dropped(channel, fine)
	}
	err := j.sumFrames(ctx, first, end, pols, start, total)
	if err == nil && j.recipe.Weighted() {
		valid := j.loseGaps(channel, fine, j.result.Detection.Passband(fine), total)
		if j.filters() {
			j.loseNotches(channel, fine, valid, total)
		}
	}
	return err
}

// sumFrames adds those of the frames [first, end) that fall in the samples which total holds.
func (j *job) sumFrames(ctx context.Context, first, end int64, pols []*series, start int64, total *channelSums) error {
	d, samples := j.result.Detection, int64(len(total.weights))
	each := int64(min(d.Frame, 2)) // voltages in a frame
	return j.chunks(ctx, (end-first)*each, each, func(ctx context.Context, from int64, p []complex128) error {
		q, release := j.buffer(int64(len(p)))
		defer release()
		clear(q)
		for pol, values := range [][]complex128{p, q}[:len(pols)] {
			if err := periodic(pols[pol].read, pols[pol].n, start)(ctx, from, values); err != nil {
				return err
			}
		}
		total.mu.Lock()
		defer total.mu.Unlock()
		frames, share := sampler{Detection: d}, 1/float64(each)
		for i := range p {
			frame := first + (from+int64(i))/each
			at := frames.of(frame) - total.from
			if at < 0 || at >= samples || total.drops(frame) {
				continue
			}
			total.weights[at] += share
			if d.Products == 1 {
				total.powers[at] += share * (power(p[i]) + power(q[i]))
				continue
			}
			cross := cmplx.Conj(p[i]) * q[i]
			if d.Conjugate {
				cross = cmplx.Conj(cross)
			}
			for product, v := range [4]float64{power(p[i]), power(q[i]), real(cross), imag(cross)} {
				total.powers[int64(product)*samples+at] += share * v
			}
		}
		return nil
	})
}

// sampler says to which output sample each frame belongs. Frames come in order.
type sampler struct {
	*recipe.Detection
	// Frame first has this phase, and each frame before end adds step.
	first, end  int64
	phase, step uint64
}

func (s *sampler) of(frame int64) int64 {
	f := s.Fold
	if f == nil {
		return frame / int64(s.Average)
	}
	if frame >= s.end {
		s.first = frame
		s.phase, s.step, s.end = f.Piece(frame)
	}
	return f.SubintOf(frame)*int64(f.Bins) + int64(f.Bin(s.phase+uint64(frame-s.first)*s.step))
}

// handOut gives the means of consecutive channels of the result to out. They all hold the same samples.
func (j *job) handOut(ctx context.Context, channel int, totals []*channelSums, out sink) error {
	m := j.result.Meta
	for i, total := range totals {
		total.misplaced, total.leaked = j.misplaced(channel+i), j.leaked(channel+i, total)
	}
	streams, first, samples := len(totals)*m.NPol, totals[0].from, int64(len(totals[0].weights))
	if j.takeChannel != nil {
		err := j.settleWeights(ctx, signal.Box{Stream: channel * m.NPol, Streams: streams, From: first, To: first + samples}, totals)
		for i, total := range totals {
			j.takeChannel(channel+i, total)
		}
		return err
	}
	for from, most := int64(0), max(1, maxChunk/int64(streams)); from < samples; from += most {
		box := signal.Box{Stream: channel * m.NPol, Streams: streams, From: first + from, To: first + min(from+most, samples)}
		if err := j.settleWeights(ctx, box, totals); err != nil {
			return err
		}
		values := make([]complex128, int64(streams)*box.Len())
		for s := range streams {
			total, row := totals[s/m.NPol], values[int64(s)*box.Len():]
			for t, sum := range total.powers[int64(s%m.NPol)*samples+from:][:box.Len()] {
				if weight := total.weights[from+int64(t)]; weight > 0 {
					row[t] = complex(sum/weight, 0)
				}
			}
		}
		if err := out(ctx, box, values); err != nil {
			return err
		}
	}
	return nil
}

// settleWeights zeroes, within a box, the sums of weights that are too small to divide
// by, too imbalanced or too leaky, and compares them all with those of any stored result.
func (j *job) settleWeights(ctx context.Context, box signal.Box, totals []*channelSums) error {
	d, n := j.result.Detection, int(box.Len())
	unit := float64(d.Group * max(d.Average, 1))
	var stored []float32
	if j.stored != nil && j.recipe.StoresWeights() {
		stored = make([]float32, len(totals)*n)
		if err := j.stored(ctx, j.result.Meta.WeightsOf(box), signal.As[byte](stored)); err != nil {
			return err
		}
	}
	var wrong, norm float64
	for c, total := range totals {
		sums := total.weights[box.From-total.from:][:n]
		for i, sum := range sums {
			want := sum / unit
			got := want
			if stored != nil {
				got = float64(stored[c*n+i])
			}
			// Rounding may put a weight on either side of the least.
			if borderline := math.Abs(want/d.LeastWeight()-1) < 1e-5; borderline && got == 0 || !borderline && want < d.LeastWeight() {
				sums[i], want = 0, 0
			}
			var over float64 // the greatest share of a limit
			if total.misplaced != nil && want > 0 {
				over = total.misplaced[box.From+int64(i)] / sum / j.recipe.MostImbalance(&j.result, box.Stream/d.Products+c, sum)
			}
			if total.leaked != nil && want > 0 {
				over = max(over, total.leaked[box.From-total.from+int64(i)])
			}
			if borderline := math.Abs(over-1) < 1e-4; borderline && got == 0 || !borderline && over > 1 {
				sums[i], want = 0, 0
			}
			wrong, norm = wrong+(got-want)*(got-want), norm+want*want
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.weightsWrong, j.weightsNorm = j.weightsWrong+wrong, j.weightsNorm+norm
	return nil
}
