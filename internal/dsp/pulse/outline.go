package pulse

import (
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A step in gain (steps.go) or a train of impulses (trains.go) can be slight in each channel, and yet shift the sum of many. So both
// are sought in a cell's outline, which has one series for each strip of the band. It goes on for half a cell on either side.

const (
	mostStrips = 16
	// outlineFloor is added to a power over its mean, as is the LeastMean to the power, so that 0 has a logarithm.
	outlineFloor = 1e-30
	// A strip's usual height is a median of usualPicks samples, in each of a cell's usualSpans. Its noise is measured on noisePicks.
	usualSpans, usualPicks, noisePicks = 8, 63, 1023
	// medianDifference is the median distance between two Gaussian samples, in deviations.
	medianDifference = 0.9539
)

// Strips returns how many the band is cut into. It is a power of two.
func Strips(s *recipe.PulseSearch) int { return min(mostStrips, 1<<(bits.Len(uint(len(s.Delays)))-1)) }

func stripOf(s *recipe.PulseSearch, channel int) int { return channel * Strips(s) / len(s.Delays) }

func middleOf(s *recipe.PulseSearch, strip int) (channel int) {
	return (2*strip + 1) * len(s.Delays) / (2 * Strips(s))
}

// Point is one sample of a strip.
type Point struct {
	Sum    float32 // over its live channels, of the weight times the logarithm of the power over the cell's mean
	Weight float32 // the sum of those weights
}

func (p Point) height() float64 { return float64(p.Sum) / float64(p.Weight) }

// Outline has some points of each strip.
type Outline [][]Point

// OutlineSamples returns those that the outline of a regular cell has.
func OutlineSamples(s *recipe.PulseSearch, cell int64) (from, to int64) {
	from, to = s.CellSamples(cell)
	return max(0, from-s.Cell/2), min(to+s.Cell/2, s.Samples)
}

// Draw fills a part of the outline of one of the grid's cells. It begins so far into the channels' Power.
func (o Outline) Draw(g Grid, channels []Channel, cell int, from int64) {
	for _, points := range o {
		clear(points)
	}
	for i := range channels {
		m, live := channels[i].live(g, cell)
		if !live {
			continue
		}
		points := o[stripOf(g.PulseSearch, i)]
		perMean, floor := float32(1/m.Mean), float32(g.LeastMean/m.Mean+outlineFloor)
		for at, run := range channels[i].Part(from, from+int64(len(points))).runs() {
			addLogarithms(points[at:min(at+len(run.Values), len(points))], run, perMean, floor)
		}
	}
}

// addLogarithms takes them to base 2, and straight between the powers of 2, which is what a float's bits are.
func addLogarithms(points []Point, p Power, perMean, floor float32) {
	const one, octave = 127 << 23, 1 << 23
	values, weights := p.Values[:len(points)], p.Weights[:len(points)]
	for t := range points {
		points[t].Sum += weights[t] * (float32(int32(math.Float32bits(values[t]*perMean+floor))-one) * (1.0 / octave))
		points[t].Weight += weights[t]
	}
}

// strip is one series of a whole outline, without the samples that no strip has.
type strip struct {
	points []Point
	// noise is the deviation of a point's height, times the root of its weight. It is 0 if the strip is of no use.
	noise float64
	// usual has, for each span of points, the least and the greatest median of it and its neighbours. So a step lies within it.
	usual []recipe.Range[float64]
	span  int
}

// whiteness returns the square of a strip's noise over the variance that each point adds to a long sum. Neighbours that are correlated differ by less, and add up to more.
func whiteness(correlation float64) float64 { return (1 - min(correlation, 0.5)) / (1 + 2*correlation) }

// ReadStrip fills points with one whole strip of a regular cell's outline.
type ReadStrip func(strip int, points []Point) error

// stripReader holds one strip at a time, since a long cell's outline may not fit in a task's memory.
type stripReader struct {
	read   ReadStrip
	points []Point
	// times has the samples that any strip has, counted from the outline's first.
	times []int32
}

func newStripReader(s *recipe.PulseSearch, samples int64, read ReadStrip) (*stripReader, error) {
	r, seen := &stripReader{read, make([]Point, samples), make([]int32, 0, samples)}, make([]bool, samples)
	for strip := 0; strip < Strips(s) && slices.Contains(seen, false); strip++ {
		if err := read(strip, r.points); err != nil {
			return nil, err
		}
		for t, p := range r.points {
			seen[t] = seen[t] || p.Weight > 0
		}
	}
	for t := range seen {
		if seen[t] {
			r.times = append(r.times, int32(t))
		}
	}
	return r, nil
}

// strip returns the points at those times. They are valid until the next call.
func (r *stripReader) strip(i int) ([]Point, error) {
	err := r.read(i, r.points)
	for at, t := range r.times {
		r.points[at] = r.points[t]
	}
	return r.points[:len(r.times)], err
}

func newStrip(points []Point, span int, room []float32) strip {
	s, differences := strip{points: points, span: span}, room
	for t := 1; t < len(points); t++ {
		if a, b := points[t-1], points[t]; a.Weight > 0 && b.Weight > 0 {
			differences = append(differences, float32(math.Abs(a.height()-b.height())*math.Sqrt(float64(min(a.Weight, b.Weight)))))
		}
	}
	if len(differences) >= leastThinWeight {
		s.noise = roughMedian(differences, noisePicks) / medianDifference
	}
	s.usual = slices.Repeat([]recipe.Range[float64]{{From: math.Inf(1), To: math.Inf(-1)}}, (len(points)+span-1)/span)
	for i := range s.usual {
		heights := room
		for _, p := range points[i*span : min((i+1)*span, len(points))] {
			if p.Weight > 0 {
				heights = append(heights, float32(p.height()))
			}
		}
		if len(heights) == 0 {
			continue
		}
		median := roughMedian(heights, usualPicks)
		for near := max(0, i-1); near < min(i+2, len(s.usual)); near++ {
			s.usual[near] = recipe.Range[float64]{From: min(s.usual[near].From, median), To: max(s.usual[near].To, median)}
		}
	}
	return s
}

// roughMedian returns that of so many of some values. It picks them by the golden ratio, with which no train keeps time.
func roughMedian(values []float32, picks int) float64 {
	const golden, whole = 40503, 1 << 16
	picked := make([]float64, picks)
	for i := range picked {
		picked[i] = float64(values[i*golden%whole*len(values)/whole])
	}
	slices.Sort(picked)
	return picked[picks/2]
}

// Trouble is what the outline of a regular cell shows.
type Trouble struct {
	// Steps has the first sample after each step in gain. Those near its ends may be a neighbour's too.
	Steps []int64
	// Blanks has a bit for each strip that is left out of each of its samples. It is nil if the search keeps them all.
	Blanks []uint16
	// Marks has the swept mark at each sample of a pulse with a short sweep. It is as long as Blanks.
	Marks []byte
}

// LongestOutline bounds the samples of an outline.
func LongestOutline(s *recipe.PulseSearch) int64 {
	from, to := OutlineSamples(s, s.Cells()-1)
	return min(s.Samples, max(2*s.Cell, to-from))
}

// TroubleMemory bounds the bytes that FindTrouble holds, but for the flashes of a cell that is full of them.
func TroubleMemory(s *recipe.PulseSearch) int64 {
	const perSample, perTotal = 20, 24
	return LongestOutline(s) * (perSample + perTotal*int64(Strips(s)+1)/int64(grain(s)))
}

// FindTrouble reads the outline of a regular cell, at a coherent DM. It goes through the strips in order, up to three times.
func FindTrouble(s *recipe.PulseSearch, cell int64, dm float64, read ReadStrip) (Trouble, error) {
	first, end := OutlineSamples(s, cell)
	r, err := newStripReader(s, end-first, read)
	if err != nil {
		return Trouble{}, err
	}
	strips, room := make([]strip, Strips(s)), make([]float32, 0, len(r.times))
	sums, trains := newTotals(s, len(r.times)), trainFinder{PulseSearch: s, first: first, times: r.times}
	for i := range strips {
		points, err := r.strip(i)
		if err != nil {
			return Trouble{}, err
		}
		strips[i] = newStrip(points, int(s.Cell/usualSpans), room)
		if sums = sums.with(s, strips[i]); s.WidestImpulse > 0 {
			trains.flashes = append(trains.flashes, strips[i].flashes())
			noteSharp(trains.flashes[i], spread(s, i, dm))
		}
	}
	trains.fits = newFits(trains.flashes)
	for i := 0; i < len(strips) && len(trains.fits) > 0; i++ {
		if strips[i].points, err = r.strip(i); err != nil {
			return Trouble{}, err
		}
		trains.fits.add(s, i, strips[i])
	}
	from, to := s.CellSamples(cell)
	blanks, marks := trains.find(from, to)
	found := Trouble{findSteps(s, sums, first, r.times, marks, from, to), blanks, make([]byte, len(blanks))}
	for at, t := range r.times {
		if marks[at] != 0 && from <= first+int64(t) && first+int64(t) < to {
			found.Marks[first+int64(t)-from] = marks[at]
		}
	}
	return found, nil
}
