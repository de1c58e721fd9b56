package recipe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/list"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Interference asks that some of the input be left out, before it is dedispersed.
type Interference struct {
	ZapBand string `json:"zap_band,omitempty" as:"list" for:"dedisperse filter search" help:"leave out the sky frequencies [LO:HI,...], in MHz"`
	ZapTime string `json:"zap_time,omitempty" as:"list" for:"dedisperse filter search" help:"leave out the recording's times [FROM:TO,...]: seconds from its first sample, UTC, or mjd:NUMBER"`
	SK      bool   `json:"sk,omitempty" for:"dedisperse filter search" help:"leave out impulses, and the frequencies that spectral kurtosis condemns"`
	ZapBy   string `json:"zap_by,omitempty" for:"dedisperse filter search" help:"[how] to leave those out: filter the input, or drop frames of fine channels (default: frames, where that loses little)"`
}

const (
	// MaxZapRanges bounds each list of Interference.
	MaxZapRanges = 4096
	// An impulse is found only if it fills under half of its cell. So a cell has up to
	// four times the usual number of blocks, until it lasts leastCell seconds.
	cellBlocks, leastCell = 1024, 2.5e-3
	// An impulse takes up to mostMargin blocks on each side, as far as they last no more than longestMargin seconds.
	mostMargin, longestMargin = 2, 260e-6
	// In a narrowed band, the hole that a listed time leaves rings. All but 5e-9
	// of its energy is within listedRinging samples, so those on each side go too.
	listedRinging = 512
	// LeastBlocks is the fewest blocks from which a cell's statistics are taken.
	LeastBlocks = 32
	// leastFolded is the share of a full sub-integration's frames that a bin must keep.
	leastFolded = 0.02
)

// Zap says what a job leaves out of its Input. Time is cut into blocks, and those into cells.
// In each cell a channel has its own stop bands, and some of its time is blanked. Args.ZapBy says how.
type Zap struct {
	// Block is the length of a block in recorded samples. A stop band's tapers lie outside it,
	// and are 1/Block cycles a sample wide.
	Block int64
	// Cell is the length of a cell. The last also takes what is left over.
	Cell int64
	// Margin is the samples on each side of an impulse that go with it. They hold its weak edges, and what rings through a notch.
	Margin int64
	// Times and Bands are those that were listed, in order and apart. They are in the Input's samples, and in MHz.
	Times []Range[int64]
	Bands []Range[float64]
	// Breaks is Times without what a narrowed band adds for its ringing.
	Breaks []Range[int64]
	// Silenced has the listed times in stored samples. They are read as zeros, so no filter can spread what they hold.
	Silenced []Range[int64]
	// Gapped says that the stored signal has gaps.
	Gapped bool
}

// Range is the numbers [From, To).
type Range[T int64 | float64] struct{ From, To T }

// Joined sorts ranges in place, and joins those that are no more than some distance apart.
func Joined[T int64 | float64](all []Range[T], apart T) []Range[T] {
	slices.SortFunc(all, func(a, b Range[T]) int { return cmp.Compare(a.From, b.From) })
	kept := all[:0]
	for _, r := range all {
		if last := len(kept) - 1; last >= 0 && r.From <= kept[last].To+apart {
			kept[last].To = max(kept[last].To, r.To)
		} else {
			kept = append(kept, r)
		}
	}
	return kept
}

// Meeting returns those of some ranges, in order and apart, that have any of [from, to).
func Meeting(all []Range[int64], from, to int64) []Range[int64] {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].To > from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].From >= to })]
}

// Notch is a stop band of one channel, in cycles a recorded sample, for the Input's samples [From, To).
type Notch struct {
	Channel  int
	From, To int64
	Stop     Passband
	// A Depth other than 0 marks no further notch. It says that in the Fine channel, such a notch takes that many times what it would of flat noise.
	Fine  int32
	Depth float32
}

// IsDepth reports whether the notch only gives another's depth.
func (n Notch) IsDepth() bool { return n.Depth != 0 }

// MeasuresDepths reports whether the result's channels are so wide that the stop bands of --sk are weighed by the bandpass.
func (r *Recipe) MeasuresDepths() bool {
	return r.Args.SK && r.StoresWeights() && !r.DropsFrames() && r.Results[0].frame() < narrowFrame && r.Args.Definition >= strictDefinition
}

// IsBlank reports whether the notch has no stop band. It then stands for a blank, which takes the whole channel.
func (n Notch) IsBlank() bool { return n.Stop == Passband{} }

// NotchGain returns the amplitude response at u of one stop band with its tapers.
func NotchGain(stop Passband, taper, u float64) float64 {
	return Ramp(0.5 - max(stop.Low-u, u-stop.High)/taper)
}

// LeftOut says how much of its input a job left out, in shares of the input's time and band.
type LeftOut struct {
	Share float64 `json:"share"` // the sum of the next four
	// Listed is for --zap-band and --zap-time. The rest are for --sk.
	Listed   float64 `json:"listed"`
	Impulses float64 `json:"impulses"`
	// Steady and Bursts are the frequencies whose kurtosis was too low, and too high.
	Steady float64 `json:"steady"`
	Bursts float64 `json:"bursts"`
	// Warning is set if what --sk took looks like a pulsar, or may have been a pulse that a search wanted.
	// It is also set if much valid data is lost beside gaps, or to the time axis that a range of DMs shares.
	Warning string `json:"warning,omitempty"`
}

func (l LeftOut) String() string {
	text := fmt.Sprintf("%.3g%% of the input: %.3g%% as listed, %.3g%% as impulses, %.3g%% as steady tones and %.3g%% as bursts",
		100*l.Share, 100*l.Listed, 100*l.Impulses, 100*l.Steady, 100*l.Bursts)
	if l.Share == 0 && l.Warning != "" {
		text = "no interference"
	}
	if l.Warning != "" {
		text += ". Warning: " + l.Warning
	}
	return text
}

// Cells returns the number of cells.
func (r *Recipe) Cells() int64 { return max(1, r.Input.Samples/r.Zap.Cell) }

// Cell returns the Input's samples in a cell.
func (r *Recipe) Cell(i int64) (from, to int64) {
	if from = i * r.Zap.Cell; i == r.Cells()-1 {
		return from, r.Input.Samples
	}
	return from, from + r.Zap.Cell
}

// ListedBands returns a channel's listed bands in cycles a recorded sample, or reports that one covers it.
// Those of real samples have positive frequencies.
func (r *Recipe) ListedBands(channel int) (bands []Range[float64], whole bool) {
	in := r.Input
	centre, half := in.ChannelFreq(channel), math.Abs(in.ChannelBW())/2
	slack, middle, lowest := 1e-6*half, 0.0, -0.5
	if !in.Coding.Complex {
		middle, lowest = 0.25, 0
	}
	// Oversampled channels overlap, and hold frequencies beyond their own width.
	held := max(half, in.Rate*float64(in.Coding.Values())/4e6)
	cycles := func(mhz float64) float64 {
		return max(lowest, min(middle+float64((mhz-centre)*1e6)/math.Copysign(in.Rate, in.BWMHz), 0.5))
	}
	for _, b := range r.Zap.Bands {
		low, high := min(cycles(b.From), cycles(b.To)), max(cycles(b.From), cycles(b.To))
		switch {
		case b.From <= centre-half+slack && b.To >= centre+half-slack:
			return nil, true
		case b.From < centre+held-slack && b.To > centre-held+slack && low < high:
			bands = append(bands, Range[float64]{low, high})
		}
	}
	return bands, false
}

// zap reads the lists, and lets the result have weights.
func (r *Recipe) zap() error {
	if r.Args.Interference == (Interference{}) && !r.FindsDropouts() {
		return nil
	}
	return r.survey()
}

// survey has the job look for what it must leave out.
func (r *Recipe) survey() (err error) {
	a, in := r.Args, r.Input
	r.Zap = &Zap{Block: 256}
	if !in.Coding.Complex || in.Coding.Bits == 2 {
		r.Zap.Block = LevelBlock
	}
	switch {
	case a.ZapBy != "" && a.Interference == Interference{ZapBy: a.ZapBy}:
		return errs.Invalid.Errorf("--zap-by means nothing without --zap-band, --zap-time or --sk: give one, or leave it out")
	case a.Op == FFT || a.Op == IFFT:
		return errs.Invalid.Errorf("%s transforms the whole signal as it is: leave out --zap-band, --zap-time and --sk", a.Op)
	case a.Definition == FirstDefinition:
		return errs.Invalid.Errorf("definition 1 has no weights, so nothing can be left out: use the latest definition")
	case in.Kind != signal.Voltage || in.FromDetected() || !positive(in.Rate):
		return errs.Invalid.Errorf("--zap-band, --zap-time and --sk need voltages against time, with a sample rate: use the recording")
	case a.ZapBand != "" && (in.BWMHz == 0 || in.Mirrored()):
		return errs.Invalid.Errorf("--zap-band needs a signal whose bandwidth fits its sample rate: use the recording, ingested with --freq and --bw")
	case a.SK && in.Samples < LeastBlocks*r.Zap.Block:
		return errs.Invalid.Errorf("--sk needs %d samples in a stream, and the job has %d: take a longer stretch, or use --zap-band and --zap-time", LeastBlocks*r.Zap.Block, in.Samples)
	}
	z := r.Zap
	for z.Cell = cellBlocks * z.Block; z.Cell < 4*cellBlocks*z.Block && float64(z.Cell) < leastCell*in.Rate; {
		z.Cell *= 2
	}
	z.Margin = z.Block * int64(min(mostMargin, longestMargin*in.Rate/float64(z.Block)))
	z.Bands, err = parseRanges("--zap-band", a.ZapBand, "the lower and the higher frequency in MHz, as in 1379:1381,1420:1421",
		func(text string) (float64, error) { return strconv.ParseFloat(text, 64) })
	if err != nil {
		return err
	}
	if err := cmp.Or(r.listTimes(), r.chooseZapBy()); err != nil {
		return err
	}
	for _, result := range r.Results {
		if d := result.Detection; d != nil && d.Fold != nil && !r.DropsFrames() {
			// A channel at the edge of a stop band keeps a sliver of every frame, which what leaks in can outweigh.
			frames := min(d.Fold.Subint, r.samples()/int64(d.Frame))
			d.Fold.LeastWeight = leastFolded * float64(frames) / float64(d.Fold.Bins)
		}
	}
	return r.weigh(noGaps)
}

func (r *Recipe) listTimes() error {
	stored, first, ringing := r.Input, 0.0, 0.0
	if v := r.View; v != nil {
		stored, first = v.Stored, float64(v.First)
		if v.Narrowing != nil {
			ringing += listedRinging
		}
	}
	seconds, err := parseRanges("--zap-time", r.Args.ZapTime, "an earlier and a later time, as in 1.5:1.6,20:21. Each is seconds from the first sample, a UTC time, or mjd:NUMBER",
		func(text string) (float64, error) { return secondsAfter(stored.Start, text) })
	sample := func(seconds, more float64) int64 {
		return int64(max(0, min(math.Round(seconds*r.Input.Rate)+more-first, float64(r.Input.Samples))))
	}
	storedSample := func(seconds float64) int64 {
		return int64(max(0, min(math.Round(seconds*stored.Rate), float64(stored.Samples))))
	}
	early, late := r.spoilt()
	before, after := float64(early), float64(late)
	for _, s := range seconds {
		if end := sample(min(s.To-stored.Seconds(), 0), after); r.spoiling().wraps && end > 0 && s.To > 0 && s.From < stored.Seconds() {
			r.Zap.Times, r.Zap.Breaks = append(r.Zap.Times, Range[int64]{0, end}), append(r.Zap.Breaks, Range[int64]{0, end})
		}
		if from, to := sample(s.From, -before-ringing), sample(s.To, after+ringing); from < to && s.To > 0 && s.From < stored.Seconds() {
			r.Zap.Times = append(r.Zap.Times, Range[int64]{from, to})
		}
		if from, to := sample(s.From, -before), sample(s.To, after); from < to {
			r.Zap.Breaks = append(r.Zap.Breaks, Range[int64]{from, to})
		}
		if from, to := storedSample(s.From), storedSample(s.To); from < to && r.Args.Definition >= strictDefinition {
			r.Zap.Silenced = append(r.Zap.Silenced, Range[int64]{from, to})
		}
	}
	r.Zap.Times, r.Zap.Breaks, r.Zap.Silenced = Joined(r.Zap.Times, 0), Joined(r.Zap.Breaks, 0), Joined(r.Zap.Silenced, 0)
	return err
}

// parseRanges reads a list like A:B,C:D, whose ends may have colons of their own.
func parseRanges(option, written, form string, parse func(string) (float64, error)) (ranges []Range[float64], _ error) {
	const longest = 100
	items, err := list.Split(written)
	if err != nil {
		return nil, errs.Invalid.Errorf("%s: %w; give %s", option, err, form)
	}
	if n := len(items); n > MaxZapRanges {
		return nil, errs.Invalid.Errorf("%s has %d ranges, and may have %d: join some", option, n, MaxZapRanges)
	}
	end := func(text string) float64 {
		text = strings.TrimSpace(text)
		if v, err := parse(text); err == nil && text != "" {
			return v
		}
		return math.NaN()
	}
	for _, text := range items {
		var r Range[float64]
		for i := 0; i < len(text) && len(text) <= longest && !(r.From < r.To); i++ {
			if text[i] == ':' {
				r = Range[float64]{end(text[:i]), end(text[i+1:])}
			}
		}
		if !(r.From < r.To) {
			return nil, errs.Invalid.Errorf("%s has %.*q: give %s", option, longest, text, form)
		}
		ranges = append(ranges, r)
	}
	return Joined(ranges, 0), nil
}

// LeastWeight returns the least weight that a value of the result may have.
func (d *Detection) LeastWeight() float64 {
	if d.Fold == nil {
		return MinWeight
	}
	return max(MinWeight, d.Fold.LeastWeight)
}
