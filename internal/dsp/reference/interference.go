package reference

import (
	"context"
	"math"
	"runtime"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// leftOut is what a job leaves out of one input channel, in recorded samples.
type leftOut struct {
	blanks     []stretch
	guards     []stretch // if frames are dropped
	cells      [][]stopBand
	bandpasses []bandpass // by cell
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
	gaps, err := j.inputGaps(ctx, r.Input.Range(-far, far))
	if err != nil {
		return err
	}
	streams := make([]lost, r.Input.Streams())
	for stream := range streams {
		l := lostIn(gaps, stream)
		streams[stream] = lost{union(l.plain), union(l.swept)}
	}
	j.leftOut = make([]leftOut, r.Input.NChan)
	for channel := range j.leftOut {
		j.leftOut[channel] = leftOut{cells: make([][]stopBand, r.Cells()), bandpasses: make([]bandpass, r.Cells())}
	}
	together := max(1, min(runtime.GOMAXPROCS(0), int(j.free.Load()/(4*valueBytes*r.Zap.Cell*int64(r.Input.NPol)))))
	err = parallel(ctx, r.Input.NChan*int(r.Cells()), together, func(ctx context.Context, i int) error {
		channel, cell := i/int(r.Cells()), i%int(r.Cells())
		pols := slices.Clone(streams[channel*r.Input.NPol:][:r.Input.NPol])
		for pol := 0; pol < len(pols) && j.dropoutsIn != nil; pol++ {
			pols[pol].plain = union(slices.Concat(pols[pol].plain, lostIn(j.dropoutsIn[i], channel*len(pols)+pol).plain))
		}
		found, err := j.examine(ctx, channel, int64(cell), pols)
		if err == nil && r.GuardsNarrowedBand() {
			err = j.guardFromOutside(ctx, &found, int64(cell), pols)
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		l := &j.leftOut[channel]
		l.blanks, l.guards = append(l.blanks, found.blanks...), append(l.guards, found.guards...)
		l.cells[cell], l.bandpasses[cell] = found.stops, found.bandpass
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

// listedBands returns the listed bands that a channel's samples hold, or reports that one covers the channel.
func (j *job) listedBands(channel int) (stops []stopBand, whole bool) {
	in := j.recipe.Input
	centre, width := in.ChannelFreq(channel), math.Abs(in.ChannelBW())
	lowest, slack := -0.5, 5e-7*width
	if !in.Coding.Complex {
		lowest = 0
	}
	cycles := func(mhz float64) float64 { return (lowest+0.5)/2 + (mhz-centre)*1e6/math.Copysign(in.Rate, in.BWMHz) }
	for _, b := range j.recipe.Zap.Bands {
		if b.From-slack <= centre-width/2 && b.To+slack >= centre+width/2 {
			return nil, true
		}
		low, high := min(cycles(b.From), cycles(b.To)), max(cycles(b.From), cycles(b.To))
		if sliver := slack * 1e6 / in.Rate; low < 0.5-sliver && high > lowest+sliver {
			stops = append(stops, stopBand{max(low, lowest), min(high, 0.5)})
		}
	}
	return stops, false
}

// examined is what is left out of one cell.
type examined struct {
	blanks, guards []stretch
	stops          []stopBand
	bandpass       bandpass
}

// examine finds that, given the gaps of each polarisation.
func (j *job) examine(ctx context.Context, channel int, cell int64, gaps []lost) (e examined, _ error) {
	r := j.recipe
	from, to := r.Cell(cell)
	listed, whole := j.listedBands(channel)
	if whole {
		return examined{blanks: []stretch{{from, to}}}, nil
	}
	var times []stretch
	for _, t := range r.Zap.Times {
		times = append(times, stretch{t.From, t.To})
		if t.From < to && t.To > from {
			e.blanks = append(e.blanks, stretch{max(t.From, from), min(t.To, to)})
		}
	}
	if len(listed) == 0 && !r.Args.SK {
		return e, nil
	}
	pols, release, err := j.readCell(ctx, channel, stretch{from, to}, gaps, times)
	defer release()
	if err != nil {
		return e, err
	}
	var found findings
	if r.Args.SK {
		found = j.test(pols, stretch{from, to})
	}
	e.blanks, e.stops = append(e.blanks, found.blanks...), j.joined(slices.Concat(listed, found.stops))
	unlisted := slices.DeleteFunc(slices.Clone(e.stops), func(b stopBand) bool {
		return slices.ContainsFunc(j.joined(listed), func(l stopBand) bool { return l.low <= b.high && b.low <= l.high })
	})
	spectra := j.meanSpectra(pols, unlisted)
	if r.MeasuresDepths() {
		e.bandpass = j.measureBandpass(pols, spectra, e.stops, unlisted)
	}
	if len(e.stops) == 0 {
		return e, nil
	}
	if r.DropsFrames() && r.ZeroesBlanks() {
		for _, b := range found.blanks {
			times = append(times, stretch{max(b.from, from), min(b.to, to)})
		}
	}
	loudness, strongest := grade(spectra, e.stops)
	brief, long := 64.0, make([]lost, len(gaps))
	if r.DropsFrames() {
		brief = 24
	}
	for pol, l := range gaps {
		reach := (r.GuardBlocks(loudness) + 1) * r.Zap.Block
		long[pol].plain = slices.DeleteFunc(slices.Clone(touching(l.plain, from-reach, to+reach)), func(g stretch) bool {
			return r.GradesCarriers() && min(float64(g.to-g.from), brief)*strongest <= brief*r.BearableCarrier()
		})
	}
	guards := j.guards(stretch{from, to}, r.GuardBlocks(loudness), long, union(times))
	if r.DropsFrames() {
		e.guards = guards
	} else {
		e.blanks = append(e.blanks, guards...)
	}
	return e, nil
}

// guardFromOutside adds the blanks beside the breaks in a cell of a narrowed band.
func (j *job) guardFromOutside(ctx context.Context, e *examined, cell int64, gaps []lost) error {
	r := j.recipe
	from, to := r.Cell(cell)
	pols, release, err := j.readCell(ctx, 0, stretch{from, to}, gaps, nil)
	defer release()
	if err != nil {
		return err
	}
	var blocks int64
	for pol, p := range pols {
		if p.level, err = j.levelBeforeNarrowing(ctx, signal.Box{Stream: pol, Streams: 1, From: from, To: to}); err != nil {
			return err
		}
		var powers []float64
		for at, block := from, r.Zap.Block; at+block <= to; at += block {
			if len(touching(gaps[pol].plain, at, at+block)) == 0 {
				var sum float64
				for _, v := range p.x[at-from:][:block] {
					sum += power(v)
				}
				powers = append(powers, sum/float64(block))
			}
		}
		if slices.Sort(powers); len(powers) > 0 {
			valid, ringing, mean := 1.0, 0.0, floats.Sum(powers)/float64(len(powers))
			own := sharedTimes([]stretch{{from, to}}, gaps[pol].plain)
			for _, g := range own {
				valid -= float64(g.to-g.from) / float64(to-from)
				for at := g.from; at < g.to; at++ {
					if min(at-g.from, g.to-1-at) < recipe.RingingSamples {
						ringing += power(p.x[at-from]) / float64(2*len(own))
					}
				}
			}
			blocks = max(blocks, r.OutsideGuardBlocks(recipe.Outside{OverMedian: p.level / powers[len(powers)/2], OverMean: p.level / valid / mean, Ringing: ringing / mean}))
		}
	}
	var times []stretch
	for _, t := range r.Zap.Breaks {
		times = append(times, stretch{t.From, t.To})
	}
	e.blanks = append(e.blanks, j.guards(stretch{from, to}, blocks, gaps, times)...)
	return nil
}

// levelBeforeNarrowing is channelLevel for the samples as they are when the band is taken from them.
func (j *job) levelBeforeNarrowing(ctx context.Context, box signal.Box) (float64, error) {
	v := j.recipe.View
	box = v.Source(box)
	samples, energy := j.storedSource(box.Stream), 0.0
	if v.Narrowing.FollowsPower {
		samples = followingPower(samples, v.Stored)
	}
	err := j.chunks(ctx, box.Len(), 1, func(ctx context.Context, from int64, values []complex128) error {
		err := samples(ctx, box.From+from, values)
		j.addEnergy(&energy, values)
		return err
	})
	return energy / float64(box.Len()) * 2 / float64(v.Stored.Coding.Values()), err
}

// guards returns the blocks of a cell that are within so many of a gap, an end or some other times.
func (j *job) guards(cell stretch, blocks int64, gaps []lost, times []stretch) (guards []stretch) {
	block := j.recipe.Zap.Block
	for at := cell.from; at < cell.to && blocks > 0; at += block {
		if first, end := at-blocks*block, at+(1+blocks)*block; first < 0 || end > j.recipe.Input.Samples || nearGap(gaps, first, end) || len(touching(times, first, end)) > 0 {
			guards = append(guards, stretch{at, min(at+block, cell.to)})
		}
	}
	return guards
}

// nearGap reports whether the samples [from, to) have the first or last of a gap, or lie in one in every polarisation.
func nearGap(pols []lost, from, to int64) bool {
	all := true
	for _, p := range pols {
		met := touching(p.plain, from, to)
		if len(met) > 0 && (met[0].from >= from || met[0].to <= to) {
			return true
		}
		all = all && len(met) > 0
	}
	return all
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
	slack, times := 1e-6/float64(j.result.Detection.Frame), slices.Concat(l.blanks, l.guards)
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
			if stops := l.cells[cell]; len(stops) > 0 && j.filters() {
				if err := filter(ctx, at, part, stops); err != nil {
					return err
				}
			}
			at, rest = at+int64(len(part)), rest[len(part):]
		}
		for _, b := range touching(l.blanks, from, from+int64(len(dst))) {
			b.clear(dst, from)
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
				s, depth := seen{stretch{max(s.from, time.from), min(s.to, time.to)}, input}, t.share*j.depth(channel, cell, fine, b)/(t.part.High-t.part.Low)/float64(d.Frame)
				j.lose(channel, fine, t.part, depth, total, s, s)
				j.loseSwept(channel, fine, t.part, -depth, total, s)
			}
		}
	}
}
