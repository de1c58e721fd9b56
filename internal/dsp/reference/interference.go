package reference

import (
	"context"
	"math"
	"runtime"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// leftOut is what a job leaves out of one input channel, in recorded samples.
type leftOut struct {
	blanks []stretch
	cells  [][]stopBand
}

// stopBand is in cycles a recorded sample.
type stopBand struct{ low, high float64 }

// gain returns the response of the band and its tapers, which lie outside it.
func (b stopBand) gain(u, taper float64) float64 {
	if x := max(b.low-u, u-b.high)/taper - 0.5; x < 0.5 {
		return rise().Predict(x)
	}
	return 1
}

// findInterference works out what is left out of every channel.
func (j *job) findInterference(ctx context.Context) error {
	r := j.recipe
	if r.Zap == nil {
		return nil
	}
	gaps, err := r.Gaps(ctx, r.Input.Range(0, r.Input.Samples))
	if err != nil {
		return err
	}
	lost := make([][]stretch, r.Input.NChan)
	for _, g := range gaps {
		for channel := g.Stream / r.Input.NPol; channel*r.Input.NPol < g.Stream+g.Streams && !g.Swept; channel++ {
			lost[channel] = append(lost[channel], stretch{g.From, g.To})
		}
	}
	j.leftOut = make([]leftOut, r.Input.NChan)
	for channel := range lost {
		lost[channel], j.leftOut[channel].cells = union(lost[channel]), make([][]stopBand, r.Cells())
	}
	together := max(1, min(runtime.GOMAXPROCS(0), int(j.free.Load()/(4*valueBytes*r.Zap.Cell*int64(r.Input.NPol)))))
	err = parallel(ctx, r.Input.NChan*int(r.Cells()), together, func(ctx context.Context, i int) error {
		channel, cell := i/int(r.Cells()), i%int(r.Cells())
		blanks, stops, err := j.examine(ctx, channel, int64(cell), lost[channel])
		j.mu.Lock()
		defer j.mu.Unlock()
		l := &j.leftOut[channel]
		l.blanks, l.cells[cell] = append(l.blanks, blanks...), stops
		return err
	})
	for channel := range j.leftOut {
		j.leftOut[channel].blanks = union(j.leftOut[channel].blanks)
	}
	return err
}

// touching returns those of some stretches, in order and apart, that have any of the samples [from, to).
func touching(all []stretch, from, to int64) []stretch {
	first, _ := slices.BinarySearchFunc(all, from+1, func(s stretch, at int64) int { return int(s.to - at) })
	end, _ := slices.BinarySearchFunc(all, to, func(s stretch, at int64) int { return int(s.from - at) })
	return all[first:max(first, end)]
}

// examine returns the blanks and stop bands of one cell.
func (j *job) examine(ctx context.Context, channel int, cell int64, gaps []stretch) (blanks []stretch, stops []stopBand, _ error) {
	r, block := j.recipe, j.recipe.Zap.Block
	from, to := r.Cell(cell)
	listed, whole := r.ListedBands(channel)
	if whole {
		return []stretch{{from, to}}, nil, nil
	}
	for _, b := range listed {
		stops = append(stops, stopBand{b.From, b.To})
	}
	var times []stretch
	for _, t := range r.Zap.Times {
		times = append(times, stretch{t.From, t.To})
		if t.From < to && t.To > from {
			blanks = append(blanks, stretch{max(t.From, from), min(t.To, to)})
		}
	}
	if r.Args.SK {
		var pols [][]complex128
		for pol := range r.Input.NPol {
			x, release := j.buffer(to - from)
			defer release()
			if err := j.viewSource(channel*r.Input.NPol+pol)(ctx, from, x); err != nil {
				return nil, nil, err
			}
			pols = append(pols, x)
		}
		var clean []int64
		for at := from; at+block <= to; at += block {
			if len(touching(gaps, at, at+block))+len(touching(blanks, at, at+block)) == 0 {
				clean = append(clean, (at-from)/block)
			}
		}
		condemn := func(loud []int64) (k kurtosis) {
			for _, i := range loud {
				blanks = append(blanks, stretch{max(from+i*block-r.Zap.Margin, 0), min(from+(i+1)*block+r.Zap.Margin, r.Input.Samples)})
			}
			blanks = union(blanks)
			clean = slices.DeleteFunc(clean, func(i int64) bool { return len(touching(blanks, from+i*block, from+(i+1)*block)) > 0 })
			k.steady = make([]bool, block)
			for _, x := range pols {
				j.condemn(&k, x, clean)
			}
			return k
		}
		k := condemn(impulses(pols, block, clean))
		if k.carrier {
			k = condemn(j.impulsesBeside(pols, k.steady, clean))
		}
		stops = append(stops, k.stops...)
		if len(clean) < leastBlocks && r.Cells() > 1 {
			at := from
			for _, g := range append(slices.Clone(touching(gaps, from, to)), stretch{to, to}) {
				if at < g.from {
					blanks = append(blanks, stretch{at, g.from})
				}
				at = g.to
			}
		}
	}
	for at := from; at < to && len(stops) > 0; at += block {
		if at == 0 || at+2*block > r.Input.Samples || len(touching(gaps, at-block, at+2*block))+len(touching(times, at-block, at+2*block)) > 0 {
			blanks = append(blanks, stretch{at, min(at+block, to)})
		}
	}
	return blanks, j.joined(stops), nil
}

const leastBlocks = 32

// impulses returns the blocks that have too much power, judged by some clean ones.
func impulses(pols [][]complex128, block int64, clean []int64) (loud []int64) {
	if len(clean) < leastBlocks {
		return nil
	}
	powers := make([]float64, (int64(len(pols[0]))+block-1)/block)
	for _, x := range pols {
		for i, v := range x {
			powers[int64(i)/block] += power(v)
		}
	}
	var usual []float64
	for _, i := range clean {
		usual = append(usual, powers[i])
	}
	limit := loudest(usual)
	for i, p := range powers {
		if p > limit {
			loud = append(loud, int64(i))
		}
	}
	return loud
}

// loudest returns the most power that is no impulse, given the usual ones.
func loudest(usual []float64) float64 {
	slices.Sort(usual)
	median := usual[len(usual)/2]
	return median + 6*max((usual[len(usual)/4]-median)/distuv.UnitNormal.Quantile(0.25), median/1024)
}

// impulsesBeside returns the clean blocks that are under a window with too much power outside the steady bins.
func (j *job) impulsesBeside(pols [][]complex128, steady []bool, clean []int64) (loud []int64) {
	n := j.recipe.Zap.Block
	frame, powers := make([]complex128, n), map[int64]float64{} // by half block
	var usual []float64
	var total float64
	for _, i := range clean {
		halves := []int64{2 * i}
		if _, next := slices.BinarySearch(clean, i+1); next {
			halves = append(halves, 2*i+1)
		}
		for _, half := range halves {
			powers[half] = 0
			for _, x := range pols {
				j.hannSpectrum(frame, x[half*n/2:])
				for k, v := range frame {
					if total += power(v); !steady[k] {
						powers[half] += power(v)
					}
				}
			}
		}
		usual = append(usual, powers[2*i])
	}
	limit := max(loudest(usual), 1e-9*total/float64(len(powers)))
	for half, p := range powers {
		if p > limit {
			loud = append(loud, half/2, (half+1)/2)
		}
	}
	return loud
}

// hannSpectrum fills frame with the transform of the first samples of x, through the window.
func (j *job) hannSpectrum(frame, x []complex128) {
	for k := range frame {
		frame[k] = x[k] * complex(0.5-0.5*math.Cos(2*math.Pi*float64(k)/float64(len(frame))), 0)
	}
	j.short(frame, int64(len(frame)), forward)
}

// kurtosis is what that test finds in a cell.
type kurtosis struct {
	stops   []stopBand
	steady  []bool // by bin
	carrier bool   // those have over 4/5 of some polarisation's power
}

// condemn adds the bins of a cell's samples whose kurtosis, over some of its clean blocks, is out of bounds.
func (j *job) condemn(found *kurtosis, x []complex128, clean []int64) {
	if len(clean) < leastBlocks {
		return
	}
	n, count := j.recipe.Zap.Block, min(len(clean), 128)
	frame, sums, squares := make([]complex128, n), make([]float64, n), make([]float64, n)
	var total, steady float64
	for i := range count {
		j.hannSpectrum(frame, x[clean[i*len(clean)/count]*n:])
		for k, v := range frame {
			sums[k], squares[k], total = sums[k]+power(v), squares[k]+power(v)*power(v), total+power(v)
		}
	}
	m := float64(count)
	deviation := math.Sqrt(4 * m * m / ((m - 1) * (m + 2) * (m + 3)))
	for k := -n / 2; k < n/2; k++ {
		sum, isReal := sums[modulo(k, n)], !j.recipe.Input.Coding.Complex && k%(n/2) == 0
		sigmas := math.Log(max(0, (m+1)/(m-1)*(m*squares[modulo(k, n)]/(sum*sum)-1))) / deviation
		if sum >= 1e-9*total && (sigmas < -4 || sigmas > 6 && !isReal) {
			found.stops = append(found.stops, stopBand{(float64(k) - 0.5) / float64(n), (float64(k) + 0.5) / float64(n)})
			if sigmas < 0 {
				found.steady[modulo(k, n)], steady = true, steady+sum
			}
		}
	}
	found.carrier = found.carrier || steady > 0.8*total
}

// joined returns stop bands over three cycles a sample, in order, with room between them for their tapers.
func (j *job) joined(bands []stopBand) (out []stopBand) {
	var all []stopBand
	for _, b := range bands {
		if all = append(all, b); !j.recipe.Input.Coding.Complex {
			all = append(all, stopBand{-b.high, -b.low})
		}
	}
	for _, b := range all {
		all = append(all, stopBand{b.low - 1, b.high - 1}, stopBand{b.low + 1, b.high + 1})
	}
	slices.SortFunc(all, func(a, b stopBand) int { return int(math.Copysign(1, a.low-b.low)) })
	for _, b := range all {
		if last := len(out) - 1; last >= 0 && (b.low-out[last].high)*float64(j.recipe.Zap.Block) <= 2.001 {
			out[last].high = max(out[last].high, b.high)
		} else {
			out = append(out, b)
		}
	}
	return out
}

// filters reports whether the input is filtered and blanked.
func (j *job) filters() bool { return j.recipe.Zap != nil && !j.recipe.DropsFrames() }

// dropped returns the frames of a fine channel that are near a blank, or a stop band within its window.
func (j *job) dropped(channel, fine int) (frames []stretch) {
	r, l := j.recipe, &j.leftOut[channel]
	low, high := tapers(fine, j.result.Detection.Frame)
	slack, times := 1e-6/float64(j.result.Detection.Frame), slices.Clone(l.blanks)
	for cell, stops := range l.cells {
		if slices.ContainsFunc(stops, func(b stopBand) bool { b = j.turned(b); return b.low < high.zero-slack && b.high > low.zero+slack }) {
			from, to := r.Cell(int64(cell))
			times = append(times, stretch{from, to})
		}
	}
	near, laps := j.result.FramesNear(channel, fine), int64(0)
	if r.Args.Edges == recipe.Wrap {
		head, tail := j.result.Reach()
		laps = 1 + (head+tail+recipe.RingingFrames*int64(j.result.Detection.Frame))/r.Length
	}
	for _, t := range j.counted(times) {
		for lap := -laps; lap <= laps; lap++ {
			f := near(t.from+lap*r.Length, t.to+lap*r.Length)
			frames = append(frames, stretch{f.From, f.To})
		}
	}
	return union(frames)
}

// turned returns a stop band in cycles a sample of the transform.
func (j *job) turned(b stopBand) stopBand {
	if j.recipe.Halved() {
		return stopBand{2*b.low - 0.5, 2*b.high - 0.5}
	}
	return b
}

// cleaned returns a stream with its interference left out. Its transforms have more to spare at each end than the methods'.
func (j *job) cleaned(x source, stream int) source {
	r := j.recipe
	if !j.filters() {
		return x
	}
	l, block := &j.leftOut[stream/r.Input.NPol], r.Zap.Block
	n, spare := 256*block, 16*block
	filter := func(ctx context.Context, from int64, dst []complex128, stops []stopBand) error {
		values, release := j.buffer(n)
		defer release()
		before := max(0, spare-from)
		clear(values[:before])
		if err := padded(x, min(r.Input.Samples, from+int64(len(dst))+spare))(ctx, from-spare+before, values[before:]); err != nil {
			return err
		}
		j.short(values, n, forward)
		for _, b := range stops {
			for k := max(-n/2, int64(b.low*float64(n))-n/block-1); k < min(n/2, int64(b.high*float64(n))+n/block+1); k++ {
				values[modulo(k, n)] *= complex(b.gain(float64(k)/float64(n), 1/float64(block)), 0)
			}
		}
		j.short(values, n, inverse)
		for i := range dst {
			dst[i] = values[spare+int64(i)] * complex(1/float64(n), 0)
		}
		return nil
	}
	return func(ctx context.Context, from int64, dst []complex128) error {
		for at, rest := from, dst; len(rest) > 0; {
			cell := min(at/r.Zap.Cell, r.Cells()-1)
			_, end := r.Cell(cell)
			part := rest[:min(int64(len(rest)), end-at, n-2*spare)]
			if err := x(ctx, at, part); err != nil {
				return err
			}
			j.addEnergy(&j.inputEnergy, part) // rounding is in proportion to what is left out too
			if stops := l.cells[cell]; len(stops) > 0 {
				if err := filter(ctx, at, part, stops); err != nil {
					return err
				}
			}
			at, rest = at+int64(len(part)), rest[len(part):]
		}
		for _, b := range touching(l.blanks, from, from+int64(len(dst))) {
			clear(dst[max(b.from-from, 0):min(b.to-from, int64(len(dst)))])
		}
		return nil
	}
}

// bite returns the share of a channel's noise that a stop band takes, and the part of its passband
// over which that is spread: the one with as much of the passband below it, and within it, as the band has of the noise.
func (j *job) bite(fine int, b stopBand) (part recipe.Passband, share float64) {
	d, step := j.result.Detection, float64(j.step())
	band, width := d.Passband(fine), step/float64(j.recipe.Zap.Block)
	b = j.turned(b)
	low, high := taper{-0.5, -0.5}, taper{0.5, 0.5}
	noise := func(float64) float64 { return 1 }
	if d.Frame > 1 {
		low, high = tapers(fine, d.Frame)
		noise = func(u float64) float64 { return math.Pow(low.at(u)*high.at(u), 2) / (high.middle() - low.middle()) }
	}
	from, to := max(b.low-width, low.zero), min(b.high+width, high.zero)
	switch {
	case from >= to:
		return band, 0
	case b.low <= low.zero && b.high >= high.zero:
		return band, 1
	}
	integral := func(f func(float64) float64, from, to float64) (sum float64) {
		const steps = 8
		cuts := []float64{from, low.one, high.one, b.low, b.high, to}
		slices.Sort(cuts)
		for i, u := range cuts[:len(cuts)-1] {
			for s, h := 0.0, (cuts[i+1]-u)/steps; s < steps && u >= from && u < to; s++ {
				for k, x := range nodes {
					sum += h * nodeWeights[k] * f(u+(s+x)*h)
				}
			}
		}
		return sum
	}
	part.Low = band.Low + integral(noise, low.zero, from)/float64(d.Frame)
	part.High = band.Low + integral(noise, low.zero, to)/float64(d.Frame)
	return part, integral(func(u float64) float64 { return noise(u) * (1 - math.Pow(b.gain(u, width), 2)) }, from, to)
}

// loseNotches takes from the weights of a channel's frames what its stop bands take of the valid stretches.
func (j *job) loseNotches(channel, fine int, valid []stretch, total *channelSums) {
	r, d := j.recipe, j.result.Detection
	type taken struct {
		part  recipe.Passband
		share float64
	}
	known, input := map[stopBand]taken{}, j.arrivals(channel, fine, r.Input.Dedispersed)
	for cell, stops := range j.leftOut[channel].cells {
		from, to := r.Cell(int64(cell))
		time := j.counted([]stretch{{from, to}})[0]
		for _, b := range stops {
			t, found := known[b]
			if !found {
				t.part, t.share = j.bite(fine, b)
				known[b] = t
			}
			if t.share < 1e-12 {
				continue
			}
			for _, s := range touching(valid, time.from, time.to) {
				s, depth := seen{stretch{max(s.from, time.from), min(s.to, time.to)}, input}, t.share/(t.part.High-t.part.Low)/float64(d.Frame)
				j.lose(channel, fine, t.part, depth, total, s, s)
				j.loseSwept(channel, fine, t.part, -depth, total, s)
			}
		}
	}
}
