package detect

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// span is the range [from, to).
type span struct{ from, to int64 }

func (s span) len() int64 { return max(0, s.to-s.from) }

func (s span) has(i int64) bool { return s.from <= i && i < s.to }

func (s span) clip(o span) span { return span{max(s.from, o.from), min(s.to, o.to)} }

// cover returns the units that a span that isn't empty touches.
func (s span) cover(unit int64) span { return span{s.from / unit, fft.CeilDiv(s.to, unit)} }

// placed returns the frames that some of a channel's voltages make.
func (d *Detector) placed(result, channel int, voltages signal.Box) signal.Box {
	kept := d.kept(result, channel)
	return voltages.Moved(0, kept.from).Clip(kept.from, kept.to)
}

// covered returns a box that holds the frames of all a part's channels.
func (d *Detector) covered(result int, p Part) signal.Box {
	all := d.placed(result, p.Channel, p.Box(result))
	for channel := p.Channel + 1; channel < p.Channel+p.Channels && d.Fold != nil; channel++ {
		switch box := d.placed(result, channel, p.Box(result)); {
		case all.Len() == 0:
			all = box
		case box.Len() > 0:
			all = signal.Box{From: min(all.From, box.From), To: max(all.To, box.To)}
		}
	}
	return all
}

// framesOf returns the frames from the first of a box to its last.
func framesOf(box signal.Box) span { return span{box.From, box.To} }

func (d *Detector) fold(result int) *recipe.Fold { return d.recipe.Results[result].Detection.Fold }

// bound returns a span of output samples that holds all that a box touches.
func (d *Detector) bound(result int, box signal.Box) span {
	if box.Len() == 0 {
		return span{}
	}
	f := d.fold(result)
	if f == nil {
		return framesOf(box).cover(int64(d.Average))
	}
	return subintSamples(f, framesOf(box))
}

// subintSamples returns the samples of the sub-integrations that some frames touch. There must be some.
func subintSamples(f *recipe.Fold, frames span) span {
	return span{f.SubintOf(frames.from) * int64(f.Bins), (f.SubintOf(frames.to-1) + 1) * int64(f.Bins)}
}

// framesIn returns the frames of some sub-integrations.
func framesIn(f *recipe.Fold, subints span) span {
	return span{f.FirstFrame(subints.from), f.FirstFrame(subints.to)}
}

// mostSamples bounds, in constant time, how many output samples a box touches.
func (d *Detector) mostSamples(result int, box signal.Box) int64 {
	all := d.bound(result, box).len()
	if all == 0 {
		return 0
	}
	if f := d.fold(result); f != nil {
		const drift = 1.01 // of a polyco's period
		frames := framesOf(box)
		_, step, _ := f.Piece(frames.from)
		turns := drift * float64(frames.len()) * float64(step) / (1 << 64)
		return min(all, int64(turns*float64(f.Bins))+2*all/int64(f.Bins))
	}
	if box.Stride == 0 {
		return all
	}
	length := int64(d.Average)
	each := fft.CeilDiv(box.Run, length)
	if box.Offset%length != 0 || box.Stride%length != 0 {
		each++
	}
	return min(all, ((box.To-box.From)/box.Stride+2)*each)
}

// touched lists, in order and apart, the output samples within a window that
// a task keeps for a box. Both ends of a tile work it out for themselves.
func (d *Detector) touched(result int, box signal.Box, window span) []span {
	if window = window.clip(d.bound(result, box)); window.len() == 0 {
		return nil
	}
	if f := d.fold(result); f != nil {
		return foldedSpans(nil, f, framesOf(box), window)
	}
	var out []span
	length := int64(d.Average)
	for from, to := range box.Clip(window.from*length, window.to*length).Runs() {
		out = appendSpan(out, span{from, to}.cover(length).clip(window))
	}
	return out
}

// appendSpan adds a span to a list that is in order, and joins it to the last if they meet.
func appendSpan(list []span, s span) []span {
	switch last := len(list) - 1; {
	case s.len() == 0:
	case last >= 0 && s.from <= list[last].to:
		list[last].to = max(list[last].to, s.to)
	default:
		list = append(list, s)
	}
	return list
}

// foldedSpans lists, in order and apart, the samples of a profile within a window that some frames touch.
// It reuses the memory of out.
func foldedSpans(out []span, f *recipe.Fold, frames, window span) []span {
	var room [4]span
	out, bins := out[:0], int64(f.Bins)
	subints := window.cover(bins)
	for s := subints.from; s < subints.to; s++ {
		for _, b := range binsOf(room[:0], f, frames.clip(framesIn(f, span{s, s + 1}))) {
			out = appendSpan(out, span{s*bins + b.from, s*bins + b.to}.clip(window))
		}
	}
	return out
}

// binsOf fills an empty list with spans, by first bin, that hold the bins of some frames.
// A task on a wide band sees a small part of one turn, and keeps only that.
func binsOf(out []span, f *recipe.Fold, frames span) []span {
	var swept uint64
	for frame := frames.from; frame < frames.to; {
		phase, step, end := f.Piece(frame)
		end = min(end, frames.to)
		turns, sweep := bits.Mul64(step, uint64(end-frame))
		var carry uint64
		if swept, carry = bits.Add64(swept, sweep, 0); turns+carry > 0 {
			return append(out[:0], span{0, int64(f.Bins)})
		}
		last := phase + sweep - step
		from, to := int64(f.Bin(phase)), int64(f.Bin(last))+1
		if last < phase {
			out, from = append(out, span{from, int64(f.Bins)}), 0
		}
		out, frame = append(out, span{from, to}), end
	}
	slices.SortFunc(out, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return out
}

// cursor walks consecutive frames, and says to which output sample each goes.
type cursor struct {
	frame   int64
	average int64 // of a filterbank
	fold    *recipe.Fold

	// Until frame end, a profile's frames stay in the sub-integration that
	// starts at sample first, and their phase grows by step.
	phase, step uint64
	first, end  int64
}

// next takes from 1 to most frames that go to one sample.
func (c *cursor) next(most int64) (sample, frames int64) {
	f := c.fold
	if f == nil {
		sample = c.frame / c.average
		frames = min(most, (sample+1)*c.average-c.frame)
		c.frame += frames
		return sample, frames
	}
	c.follow()
	bin, within := bits.Mul64(c.phase, uint64(f.Bins))
	frames = 1
	if whole, step := bits.Mul64(c.step, uint64(f.Bins)); whole == 0 && step <= ^within {
		frames = int64(min(^within/max(step, 1), uint64(min(most, c.end-c.frame)-1))) + 1
	}
	c.frame, c.phase = c.frame+frames, c.phase+uint64(frames)*c.step
	return c.first + int64(bin), frames
}

// runs is next for as many runs as samples has room for, within some frames. It sets the sample of
// each and its frames, and returns how many it has set.
func (c *cursor) runs(samples []int64, frames []int32, most int64) (n int) {
	for n < len(samples) && most > 0 {
		sample, first := c.next(most)
		samples[n], frames[n], n, most = sample, int32(first), n+1, most-first
		if c.fold == nil {
			continue
		}
		sample, count, bins := c.wholeBins(most, len(samples)-n)
		for end := n + count; n < end; n, sample = n+1, sample+1 {
			var run int
			bins, run = bins.next()
			samples[n], frames[n], most = sample, int32(run), most-int64(run)
		}
	}
	return n
}

// binLengths counts the frames in consecutive bins without dividing. Within a piece, each has one of two numbers of them.
// Its phases are 2^64 to a bin.
type binLengths struct {
	fewer  uint64 // frames
	step   uint64 // between frames
	short  uint64 // by how much that many steps fall short of a bin
	within uint64 // the phase of the next bin's first frame
}

// next returns the frames in the next bin, and the lengths of those after it.
func (b binLengths) next() (_ binLengths, frames int) {
	within, more := bits.Sub64(b.within, b.short, 0)
	b.within = within + b.step&-more
	return b, int(b.fewer + more)
}

// wholeBins takes up to mostBins consecutive bins of a profile, within most frames, if the cursor is at the start of one.
// It returns the sample of the first, and their number.
func (c *cursor) wholeBins(most int64, mostBins int) (sample int64, count int, _ binLengths) {
	bins := uint64(c.fold.Bins)
	bin, within := bits.Mul64(c.phase, bins)
	whole, step := bits.Mul64(c.step, bins)
	if most = min(most, c.end-c.frame); most <= 0 || whole > 0 || within >= step {
		return 0, 0, binLengths{}
	}
	passed, _ := recipe.Advance(within, step, most)
	if count = min(int(passed), int(bins-bin), mostBins); count == 0 {
		return 0, 0, binLengths{}
	}
	frames, fewer := recipe.StepsToWrap(within, step, int64(count)), math.MaxUint64/step
	c.frame, c.phase = c.frame+frames, c.phase+uint64(frames)*c.step
	return c.first + int64(bin), count, binLengths{fewer, step, -(fewer * step), within}
}

// follow moves on to the next piece of a profile's phase, if the last has ended.
func (c *cursor) follow() {
	if f := c.fold; c.frame >= c.end {
		subint := f.SubintOf(c.frame)
		c.phase, c.step, c.end = f.Piece(c.frame)
		c.first, c.end = subint*int64(f.Bins), min(c.end, f.FirstFrame(subint+1))
	}
}

// each takes a frame for each entry of samples, and sets that to its sample less origin.
func (c *cursor) each(samples []int32, origin int64) {
	if c.fold == nil {
		sample, within := int32(c.frame/c.average-origin), c.frame%c.average
		for i := range samples {
			samples[i] = sample
			if within++; within == c.average {
				sample, within = sample+1, 0
			}
		}
		c.frame += int64(len(samples))
		return
	}
	for len(samples) > 0 {
		c.follow()
		n := min(int64(len(samples)), c.end-c.frame)
		first, phase, step, bins := int32(c.first-origin), c.phase, c.step, uint64(c.fold.Bins)
		for i := range samples[:n] {
			bin, _ := bits.Mul64(phase, bins)
			samples[i], phase = first+int32(bin), phase+step
		}
		c.frame, c.phase, samples = c.frame+n, phase, samples[n:]
	}
}
