package reference

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Search follows the definition of a search as plainly as it can. From the recipe it takes the trials and their
// batches, the cells, the widths, the description of the noise and the result's origin. It works out the delays itself.
type Search struct {
	recipe *recipe.PulseSearch
	meta   signal.Meta // of the filterbank
	edges  [2]float64  // the unit delays of the band's edges

	mu        sync.Mutex // guards the rest
	survivors []boxcar
	cleared   map[[2]int][][]blamed // by a block's first trial and start
	unlisted  recipe.Unlisted
}

// boxcar is a sum of levels along a trial's track. It starts at a sample of the highest channel.
type boxcar struct {
	start, width, trial int
	sum                 int
	snr                 float64
	// threshold is the least S/N with which it would have passed, and least the least sum.
	threshold      float64
	least          int
	crowded, giant bool
	// before and after are how far a pulse goes on beyond it.
	before, after int
}

func (b boxcar) length() float64 { return float64(b.before + b.width + b.after) }

func byBrightness(a, b boxcar) int {
	return cmp.Or(cmp.Compare(b.snr, a.snr), a.width-b.width, a.start-b.start, a.trial-b.trial)
}

// NewSearch returns a search that has been given no levels.
func NewSearch(r *recipe.PulseSearch) *Search {
	s := &Search{recipe: r, meta: r.Filterbank.Results[0].Meta, cleared: map[[2]int][][]blamed{}}
	s.edges = [2]float64{s.unitDelay(-0.5), s.unitDelay(float64(s.meta.NChan) - 0.5)}
	return s
}

// unitDelay returns the delay, in samples at a DM of 1, so many channels below the middle of the highest.
func (s *Search) unitDelay(channels float64) float64 {
	width := math.Abs(s.meta.ChannelBW())
	top := s.meta.FreqMHz + math.Abs(s.meta.BWMHz)/2 - width/2
	return recipe.DispersionConstant * (math.Pow(top-channels*width, -2) - math.Pow(top, -2)) * s.meta.Rate
}

// sweep returns the delay of the lowest channel at a trial.
func (s *Search) sweep(trial int) float64 {
	return s.recipe.DMs[trial] * s.unitDelay(float64(s.meta.NChan-1))
}

// group returns the first and the last channel of the group that has another.
func (s *Search) group(channel int) (first, last int) {
	size := min(32, 1<<int(math.Log2(float64(s.meta.NChan))/2))
	first = channel / size * size
	return first, min(first+size, s.meta.NChan) - 1
}

// delays returns every channel's delay at a trial.
func (s *Search) delays(trial int) (all []int) {
	round := func(x float64) float64 { return math.Floor(x + 0.5) }
	dm := s.recipe.DMs[trial]
	for channel := range s.meta.NChan {
		first, last := s.group(channel)
		a, b := s.unitDelay(float64(first)), s.unitDelay(float64(last))
		k := round(dm * (b - a))
		all = append(all, int(round(dm*(a+b)/2-k/2)+round(k*(s.unitDelay(float64(channel))-a)/cmp.Or(b-a, 1))))
	}
	return all
}

// Series returns n samples of a trial's series, from some start.
func (s *Search) Series(l Levels, trial, start, n int) []int {
	series := make([]int, n)
	for channel, delay := range s.delays(trial) {
		early := max(0, -start-delay)
		for t, z := range within(l.Channels[channel], start+delay, start+delay+n) {
			series[early+t] += int(z)
		}
	}
	return series
}

// within returns those of the samples [from, to) that exist.
func within[T any](all []T, from, to int) []T {
	return all[min(max(0, from), len(all)):min(max(0, to), len(all))]
}

// block is the starts from one on, at the trials of one batch. It counts samples from its origin, so that it can copy its levels cheaply.
type block struct {
	*Search
	levels        Levels
	batch         recipe.Batch
	origin, start int
	live          int // channels
	// These say which strips are known to have trains, which a hit with steps has lit, and which each hit lit that may be a stair.
	trains, drifts [16]bool
	doubtful       map[[3]int][]int
	// recurred has the tracks that made a stair together.
	recurred []boxcar
	// cleared has the patches that followed each round.
	cleared [][]blamed
}

func (s *Search) newBlock(l Levels, batch recipe.Batch, start int) *block {
	origin := max(0, start-4*s.recipe.Widest-2)
	own := Levels{Undispersed: within(l.Undispersed, origin, math.MaxInt), Lost: within(l.Lost, origin, math.MaxInt)}
	for _, z := range l.Channels {
		own.Channels = append(own.Channels, z[origin:])
	}
	b := &block{Search: s, levels: own, batch: batch, origin: origin, start: start - origin}
	for channel, z := range own.Channels {
		from, to := b.reach(channel)
		if slices.ContainsFunc(within(z, from, to), func(z int16) bool { return z != 0 }) {
			b.live++
		}
	}
	return b
}

// reach returns the samples of a channel that the block's boxcars may cover.
func (b *block) reach(channel int) (from, to int) {
	u, dms := b.unitDelay(float64(channel)), b.recipe.DMs
	return b.start + int(dms[b.batch.From]*u) - 2, b.start + recipe.SearchBlock + b.recipe.Widest + int(dms[b.batch.To-1]*u) + 2
}

func (b *block) variance(width int) float64 {
	return float64(width) + 2*b.recipe.Correlation*float64(width-1)
}

// boxcar returns one of some width whose sum is 0, and the deviation of its noise.
func (b *block) boxcar(width int) (_ boxcar, deviation float64) {
	deviation = recipe.LevelsPerDeviation * math.Sqrt(float64(b.live)*b.variance(width))
	k := b.recipe.Shape * float64(b.live) * float64(width*width) / b.variance(width)
	threshold := (math.Pow(1-1/(9*k)+b.recipe.Sigma/math.Sqrt(9*k), 3) - 1) * math.Sqrt(k)
	return boxcar{width: width, threshold: threshold, least: int(math.Ceil(threshold * deviation))}, deviation
}

// runningTotals returns the sum of the samples before each, and of all.
func runningTotals[T int | int32](series []T) []int {
	totals := make([]int, len(series)+1)
	for t, v := range series {
		totals[t+1] = totals[t] + int(v)
	}
	return totals
}

// hits returns the block's hits, the brightest first.
func (b *block) hits() (hits []boxcar) {
	for trial := b.batch.From; trial < b.batch.To && b.live > 0; trial++ {
		totals := runningTotals(b.Series(b.levels, trial, b.start, recipe.SearchBlock+b.recipe.Widest))
		for _, width := range recipe.Boxcars(b.recipe.Widest) {
			empty, deviation := b.boxcar(width)
			for slot := 0; slot < recipe.SearchBlock; slot += recipe.SearchSlot {
				best := empty
				for t := slot; t < slot+recipe.SearchSlot; t++ {
					if sum := totals[t+width] - totals[t]; sum > best.sum {
						best.start, best.trial, best.sum, best.snr = b.start+t, trial, sum, float64(sum)/deviation
					}
				}
				if best.sum >= best.least {
					hits = append(hits, best)
				}
			}
		}
	}
	slices.SortFunc(hits, byBrightness)
	return hits
}

// glare returns the S/N of the brightest undispersed pulse at each sample that has any. It tries so many of the widths.
func (b *block) glare(widths int) map[int]float64 {
	from, _ := b.reach(0)
	_, to := b.reach(b.meta.NChan - 1)
	widest := 4 * b.recipe.Widest
	from = max(0, from-widest)
	totals := runningTotals(within(b.levels.Undispersed, from, to+widest))
	var all, taken []boxcar
	for _, width := range recipe.Boxcars(widest)[:widths] {
		_, deviation := b.boxcar(width)
		telling := width > b.recipe.Widest || float64(width) <= b.sweep(len(b.recipe.DMs)-1)
		for t := 0; telling && t+width < len(totals); t++ {
			if snr := float64(totals[t+width]-totals[t]) / deviation; snr > b.recipe.Sigma-1 {
				all = append(all, boxcar{start: from + t, width: width, snr: snr})
			}
		}
	}
	slices.SortFunc(all, byBrightness)
	glare := map[int]float64{}
	for _, g := range all {
		if !slices.ContainsFunc(taken, func(o boxcar) bool { return o.start < g.start+g.width && g.start < o.start+o.width }) {
			taken = append(taken, g)
			for t := g.start - g.width/2 - 1; t <= g.start+g.width+g.width/2; t++ {
				glare[t] = max(glare[t], g.snr)
			}
		}
	}
	return glare
}

// rivalWidths counts the widths at which glare as bright as a hit gives it a large share, or all that it has over the threshold.
func (b *block) rivalWidths(h boxcar) (n int) {
	for _, width := range recipe.Boxcars(4 * b.recipe.Widest) {
		if width <= 8*h.width || h.snr*math.Sqrt(float64(h.width)/float64(width)) >= h.snr-b.recipe.Sigma {
			n++
		}
	}
	return n
}

// isGiant reports whether any of a hit's levels is over half of the limit.
func (b *block) isGiant(h boxcar) bool {
	for channel, delay := range b.delays(h.trial) {
		if slices.ContainsFunc(within(b.levels.Channels[channel], h.start+delay, h.start+delay+h.width), func(z int16) bool { return z > recipe.MostLevel/2 }) {
			return true
		}
	}
	return false
}

// standsAlone reports whether a hit has a long sweep, and is far brighter than the tracks on either side.
func (b *block) standsAlone(h boxcar) bool {
	excess, apart := float64(h.sum), min(2*h.width, b.recipe.Widest)
	for _, start := range []int{h.start - apart, h.start + apart} {
		excess -= float64(runningTotals(b.Series(b.levels, h.trial, start, h.width))[h.width]) / 2
	}
	return b.recipe.Strict && b.sweep(h.trial) >= float64(16*h.width) && excess >= max(0.75*float64(h.sum), 1.25*float64(h.least))
}

// isInterference reports whether too little of a hit is left without glare, outlying channels and undispersed bands.
func (b *block) isInterference(h boxcar, glare map[int]float64) bool {
	rival := h.snr
	if b.sweep(h.trial) <= float64(2*h.width+2) {
		rival--
	}
	if b.standsAlone(h) {
		glare = nil
	}
	sums := make([]int, b.meta.NChan)
	for channel, delay := range b.delays(h.trial) {
		for t, z := range within(b.levels.Channels[channel], h.start+delay, h.start+delay+h.width) {
			if glare[max(0, h.start+delay)+t] < rival {
				sums[channel] += int(z)
			}
		}
	}
	noise := 5 * recipe.LevelsPerDeviation * math.Sqrt(b.variance(h.width))
	kept := make([]int, len(sums))
	for channel, sum := range sums {
		near := slices.Sorted(slices.Values(within(sums, channel-4, channel+5)))
		if float64(sum-4*max(0, near[len(near)/2])) <= noise {
			kept[channel] = sum
		}
	}
	if b.fades(h, kept, max(h.least, h.sum/2), b.live/2) {
		return true
	}
	if b.recipe.Thorough {
		return b.comesInSteps(h, kept) || b.leansOnFringes(h)
	}
	return b.clearTreads(h, kept) && b.fades(h, kept, h.least, len(kept))
}

// fades reports whether a hit's sums fall under some least, as its undispersed bands of up to so many channels are cleared.
func (b *block) fades(h boxcar, kept []int, least, widest int) bool {
	for left := runningTotals(kept)[len(kept)]; left >= least; {
		first, n, sum := b.brightestBand(kept)
		if n > widest || b.showsDispersion(h, first, n, sum) || b.tilt(h, first, kept[first:first+n]) > 3 {
			return false
		}
		clear(kept[first : first+n])
		left -= sum
	}
	return true
}

// brightestBand returns the n channels, from some first, in which a hit's sums have the highest S/N, and their sum.
func (b *block) brightestBand(sums []int) (first, n, sum int) {
	totals := runningTotals(sums)
	n, sum = len(sums), totals[len(sums)]
	for _, size := range recipe.Boxcars(len(sums)) {
		for c := 0; 32*size >= b.live && c+size < len(totals); c++ {
			if own := totals[c+size] - totals[c]; float64(own)/math.Sqrt(float64(size)) > float64(sum)/math.Sqrt(float64(n)) {
				first, n, sum = c, size, own
			}
		}
	}
	return first, n, sum
}

// showsDispersion reports whether a hit loses enough of its sum in a band, wherever its track there is straightened.
func (b *block) showsDispersion(h boxcar, first, n, sum int) bool {
	delays := b.delays(h.trial)[first : first+n]
	for quarter := range 5 {
		lost, moved := sum, 0.0
		for c, delay := range delays {
			straight := min(max(delays[quarter*(n-1)/4], delay-h.width), delay+h.width)
			moved += math.Abs(float64(straight - delay))
			for _, z := range within(b.levels.Channels[first+c], h.start+straight, h.start+straight+h.width) {
				lost -= int(z)
			}
		}
		if float64(lost) <= 2*recipe.LevelsPerDeviation*math.Sqrt(2*moved) || float64(lost) <= float64(sum)/(2*math.Pow(float64(32*n)/float64(b.live), 2)) {
			return false
		}
	}
	return true
}

// tilt returns by how many deviations a hit comes later towards the bottom of a band, given its sums there. It is 0 unless the hit is wider than its sweep.
func (b *block) tilt(h boxcar, first int, sums []int) float64 {
	delays := b.delays(h.trial)[first:]
	sweep := delays[len(sums)-1] - delays[0]
	if sweep+4 > h.width {
		return 0
	}
	var all, moment, tilt, variance float64
	for c, sum := range sums {
		all, moment = all+float64(sum), moment+float64(c*sum)
	}
	middle := h.start + delays[0] + (sweep+h.width)/2
	for c := range sums {
		var term float64
		for t, z := range within(b.levels.Channels[first+c], middle-h.width, middle+h.width) {
			term += (float64(c) - moment/all) * float64(z) * math.Copysign(1, float64(max(0, middle-h.width)+t-middle))
		}
		tilt, variance = tilt+term, variance+term*term
	}
	return tilt / math.Sqrt(cmp.Or(variance, 1))
}

// goesOn returns how far a pulse lasts beyond its boxcar, in the direction -1 or 1.
func (b *block) goesOn(h boxcar, direction int) int {
	if 2*h.width <= b.recipe.Widest {
		return 0
	}
	totals, slid := runningTotals(b.Series(b.levels, h.trial, b.start, recipe.SearchBlock+h.width)), 0
	for t := h.start - b.start + direction; 0 <= t && t < recipe.SearchBlock && totals[t+h.width]-totals[t] >= h.sum/2; t += direction {
		slid++
	}
	return min(max(0, slid-h.width/2), 16*b.recipe.Widest)
}

// touch reports whether two hits' tracks meet at some frequency, and returns the difference of their sweeps.
func (s *Search) touch(bright, faint boxcar) (smear float64, _ bool) {
	dm := s.recipe.DMs[faint.trial] - s.recipe.DMs[bright.trial]
	top, bottom := dm*s.edges[0], dm*s.edges[1]
	lag, n := float64(faint.start-faint.before-bright.start+bright.before), bright.length()
	return math.Abs(bottom - top), lag+max(top, bottom) >= -faint.length()-n/2-2 && lag+min(top, bottom) <= 1.5*n+2
}

// explains reports whether a bright hit, which is a pulse or else interference, may be the cause of a faint one.
func (s *Search) explains(bright, faint boxcar, interference bool) bool {
	smear, touches := s.touch(bright, faint)
	n, m := bright.length(), faint.length()
	if interference {
		return touches && faint.snr <= 2*bright.snr*math.Sqrt(n*m)/max(n+smear, m)
	}
	return touches && (bright.giant || faint.snr <= 5+bright.snr*math.Sqrt(16*n/(n+smear)))
}

// sift keeps the brightest of some sorted hits, drops those that it explains, and repeats. It stops
// at so many pulses, or at so many that reject refuses, and reports whether any hits were left.
func (s *Search) sift(hits []boxcar, most, mostRejected int, reject func(*boxcar) bool) (pulses []boxcar, rejected int, crowded bool) {
	for len(hits) > 0 && len(pulses) < most && rejected < mostRejected {
		best := hits[0]
		interference := reject(&best)
		if interference {
			rejected++
		} else {
			pulses = append(pulses, best)
		}
		hits = slices.DeleteFunc(hits[1:], func(h boxcar) bool { return s.explains(best, h, interference) })
	}
	return pulses, rejected, len(hits) > 0
}

// Add searches the levels of one coherent DM.
func (s *Search) Add(ctx context.Context, coherent int, l Levels) error {
	batches := slices.DeleteFunc(slices.Clone(s.recipe.Batches), func(b recipe.Batch) bool { return b.Coherent != coherent })
	blocks := int(s.recipe.Lead+s.meta.Samples+recipe.SearchBlock-1) / recipe.SearchBlock
	return parallel(ctx, blocks*len(batches), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
		b := s.newBlock(l, batches[i/blocks], i%blocks*recipe.SearchBlock-int(s.recipe.Lead))
		pulses, rejected, crowded := b.search()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.cleared[[2]int{b.batch.From, b.origin + b.start}] = b.cleared
		s.unlisted.Rejected += int64(rejected)
		if crowded {
			s.unlisted.CrowdedBlocks++
		}
		for _, p := range pulses {
			p.start, p.crowded = b.origin+p.start, crowded
			s.survivors = append(s.survivors, p)
		}
		return nil
	})
}

// time returns the seconds from the result's start to a boxcar's middle, at the reference frequency.
func (s *Search) time(b boxcar) float64 {
	return s.recipe.Origin + (float64(b.start)+float64(b.width)/2+s.recipe.DMs[b.trial]*s.recipe.ReferenceDelay)/s.meta.Rate
}

// pulses sifts the survivors of all blocks, and returns those within the selected time, the brightest first.
func (s *Search) pulses() []boxcar {
	pulses, _, _ := s.sift(slices.SortedFunc(slices.Values(s.survivors), byBrightness), math.MaxInt, math.MaxInt, func(*boxcar) bool { return false })
	return slices.DeleteFunc(pulses, func(b boxcar) bool { return s.time(b) < s.recipe.Listed.From || s.time(b) >= s.recipe.Listed.To })
}

// Table returns the search's result, once every coherent DM has been added.
func (s *Search) Table() (rows []signal.Pulse, _ recipe.Unlisted) {
	pulses, unlisted := s.pulses(), s.unlisted
	for _, b := range within(pulses, 0, s.recipe.Most) {
		rows = append(rows, signal.Pulse{Time: s.time(b), DM: s.recipe.DMs[b.trial], Width: float64(b.width) / s.meta.Rate, SNR: float32(b.snr), Crowded: b.crowded})
	}
	slices.SortStableFunc(rows, func(a, b signal.Pulse) int { return cmp.Compare(a.Time, b.Time) })
	unlisted.Full = len(pulses) > len(rows)
	return rows, unlisted
}
