package recipe

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Searching holds the options that only a search has.
type Searching struct {
	MaxWidth         float64 `json:"max_width,omitempty" as:"positive" for:"search" help:"look for pulses up to so many [seconds] wide (default 0.016)"`
	Sigma            float64 `json:"sigma,omitempty" as:"positive" for:"search" help:"list pulses that noise makes as rarely as so many Gaussian [deviations] (default 7)"`
	CoherentStep     float64 `json:"coherent_step,omitempty" as:"positive" for:"search" help:"dedisperse coherently at DMs at most this [step] apart (default: one that smears no channel by over a sample)"`
	Most             int     `json:"most,omitempty" for:"search" help:"list only the brightest so many [pulses] (default 65536)"`
	ZeroDM           bool    `json:"zero_dm,omitempty" for:"search" help:"subtract the mean over the channels from each sample"`
	KeepInterference bool    `json:"keep_interference,omitempty" for:"search" help:"also list candidates that are undispersed, or lie in few channels"`
}

// The constants of a search's definition, which package pulse gives in full.
const (
	// LevelsPerDeviation is how many levels one deviation of a channel's noise spans.
	LevelsPerDeviation = 16
	// MostLevel bounds the size of a level, so that 64 channels add up within an int16.
	MostLevel = 511
	// SearchBlock is how many starts of boxcars are sifted together.
	SearchBlock = 4096
	// SearchSlot is how many starts give at most one hit, for each DM and width.
	SearchSlot = 64
	// A block of a batch is crowded if hits are left once it has given MostInBlock pulses, or rejected MostRejected.
	MostInBlock  = 64
	MostRejected = 2048
)

// Limits on a search, and its defaults.
const (
	MaxTrials = 1 << 16 // DMs
	MaxPulses = 1 << 20
	// maxDetected bounds the samples of all streams times the coherent DMs. The commit checks a proof for each 2^26 or so.
	maxDetected = 1 << 46

	// A batch has up to batchTrials DMs, whose sweeps differ by up to batchSweep samples.
	batchTrials, batchSweep = 512, 1 << 13
	// A boxcar has up to widestBoxcar samples, and up to mostSummed levels, whose sum then fits an int32.
	widestBoxcar, mostSummed = 1 << 14, 1 << 22
	// A cell has leastCellSamples, or cellBoxcars of the widest if that is more.
	leastCellSamples, cellBoxcars = 4096, 16
	// leastSearched is the fewest samples from which a channel's noise is measured.
	leastSearched = 256
	// longestSweep bounds the delay across the band, in samples.
	longestSweep = 1 << 24
	// No method's transform is longer than both transformSmears times a channel's smearing, and the lesser of transformFrames and transformSamples.
	transformSmears, transformFrames, transformSamples = 8, 1 << 18, 1 << 26
	leastSigma, mostSigma                              = 4, 1000

	usualWidth, usualSigma, usualMost = 0.016, 7, 1 << 16
	// By default there are as many channels, up to usualChannels, as give a spectrum each usualFrame seconds.
	usualChannels, usualFrame = 4096, 16e-6
)

// PulseSearch fixes the answer of a search. Its channels are numbered from the highest frequency down, and
// its times are the samples of the Filterbank.
type PulseSearch struct {
	Searching
	// Filterbank makes the power that is searched, with a result for each coherent DM. None is stored.
	Filterbank *Recipe
	// DMs are the trials, in ascending order. Batches divide them.
	DMs     []float64
	Batches []Batch
	Samples int64
	// Delays has each channel's delay after the highest, in samples at a DM of 1.
	Delays []float64
	// TopDelay and BottomDelay are those of the band's edges, and ReferenceDelay that of the frequency at which pulses are timed.
	TopDelay, BottomDelay, ReferenceDelay float64
	// Widest is the widest boxcar, and Cell the usual length over which a channel's noise is measured. Both are in samples.
	Widest int
	Cell   int64
	// LeastMean is the mean power at or under which a cell holds only rounding, as it does amid zeros.
	LeastMean float64
	// Echo is how many cells away a transform may carry the rounding of real samples. It is 0 if LeastMean tells that from noise.
	Echo int64
	// Strict is false for the first definition of a search, in which all cells were regular, a thin one was dead, and a flooded one's mean stood for its noise.
	Strict bool
	// Faithful is false for the definitions in which a stair of impulses could pass for a pulse, and only a very bright, broad impulse was left out alone.
	Faithful bool
	// Thorough is false for the definitions in which a block was searched only once, and a candidate's times of arrival were not measured.
	Thorough bool
	// MarksSparks says that bright, undispersed samples are left out.
	MarksSparks bool
	// WidestImpulse is the most samples that one may have, in a train that is left out of a part of the band.
	WidestImpulse int64
	// Lead is how long before the first sample boxcars start, so that a pulse whose sweep began earlier is found. It is whole blocks.
	Lead int64
	Noise
	// Sample n begins Origin + n Interval seconds after the result's Start.
	Origin, Interval float64
	// Listed is the seconds after that Start within which pulses are listed.
	Listed Range[float64]
	// Stored is the samples that were selected, which are those that a series keeps.
	Stored Range[int64]
}

// FeedsSearch reports whether the recipe is the Filterbank of a search, which takes its power in order of time.
func (r *Recipe) FeedsSearch() bool { return r.Args.searched }

// Batch is the trials [From, To), which share a coherent DM and whose hits are sifted together.
type Batch struct{ Coherent, From, To int }

// Cells returns how many regular cells a channel has. Package pulse cuts them again at steps in gain.
func (s *PulseSearch) Cells() int64 { return max(1, s.Samples/s.Cell) }

// CellOf returns the cell that holds a sample.
func (s *PulseSearch) CellOf(sample int64) int64 { return min(sample/s.Cell, s.Cells()-1) }

// CellSamples returns the samples of a cell. The last also takes what is left over.
func (s *PulseSearch) CellSamples(cell int64) (from, to int64) {
	if cell == s.Cells()-1 {
		return cell * s.Cell, s.Samples
	}
	return cell * s.Cell, (cell + 1) * s.Cell
}

// Stream returns the Filterbank's stream that holds a channel. It is its own inverse.
func (s *PulseSearch) Stream(channel int) int {
	if s.Filterbank.Input.BWMHz > 0 {
		return len(s.Delays) - 1 - channel
	}
	return channel
}

// settleSearch is settle for a search. A range of DMs stays a range, since it may be long.
func (a Args) settleSearch() (Args, error) {
	a.Output = cmp.Or(a.Output, signal.Pulses)
	if a.Output == signal.Pulses {
		a.Reference, a.Sigma, a.Most = cmp.Or(a.Reference, Band), cmp.Or(a.Sigma, usualSigma), cmp.Or(a.Most, usualMost)
	}
	switch {
	case len(a.DMs) == 0 && a.DMRange == "":
		return a, errs.Invalid.Errorf("search needs the dispersion measures to try: give --dm LO:HI:STEP")
	case len(a.DMs) > 0 && a.DMRange != "":
		return a, errListAndRange
	case a.hasOtherOptions():
		return a, errs.Invalid.Errorf("search takes no --edges, --bits, --products, --rm, --axis-dm or --transform-length, and does not fold: leave those options out")
	case a.Definition < searchDefinition:
		return a, errs.Invalid.Errorf("definition %d has no search: leave out --definition", a.Definition)
	case a.Reference == Channel:
		return a, errs.Invalid.Errorf("a search times its pulses at one frequency: give --reference band, or a frequency in MHz")
	case a.MaxWidth != 0 && !positive(a.MaxWidth), a.CoherentStep != 0 && !positive(a.CoherentStep):
		return a, errs.Invalid.Errorf("--max-width and --coherent-step must be positive numbers")
	case a.Output == signal.Series:
		if a.Reference != "" || a.Sigma != 0 || a.Most != 0 || a.KeepInterference {
			return a, errs.Invalid.Errorf("--reference, --sigma, --most and --keep-interference describe a table of pulses: leave them out, or leave out --output series")
		}
	case a.Output != signal.Pulses:
		return a, errs.Invalid.Errorf("unknown output %q of a search: use pulses or series", a.Output)
	case !(a.Sigma >= leastSigma && a.Sigma <= mostSigma):
		return a, errs.Invalid.Errorf("--sigma is %g: give %d to %d", a.Sigma, leastSigma, mostSigma)
	case a.Most < 1 || a.Most > MaxPulses:
		return a, errs.Invalid.Errorf("--most is %d: ask for 1 to %d pulses", a.Most, MaxPulses)
	}
	return a, checkDMs(a.DMs)
}

// hasOtherOptions reports whether any option is given that a search does not take.
func (a Args) hasOtherOptions() bool {
	a.Op, a.DMs, a.DMRange, a.Reference, a.Output = "", nil, "", "", ""
	a.Channels, a.Average, a.Definition, a.HasFill = 0, 0, 0, false
	a.Selection, a.Interference, a.Searching = Selection{}, Interference{}, Searching{}
	return !reflect.ValueOf(a).IsZero()
}

// trials lists a search's DMs in ascending order.
func (a Args) trials() (dms []float64, err error) {
	dms = slices.Sorted(slices.Values(a.DMs))
	if a.DMRange != "" {
		if dms, err = expandDMs(a.DMRange, MaxTrials); err != nil {
			return nil, err
		}
	}
	if low, high := dms[0], dms[len(dms)-1]; low < 0 || high > MaxDM {
		return nil, errs.Invalid.Errorf("the DMs run from %g to %g, and a search takes 0 to %g", low, high, MaxDM)
	}
	return dms, nil
}

// resolveSearch is Resolve for a search. The recipe has one result, and reads what its Filterbank reads.
func resolveSearch(args Args, input signal.Meta, response *signal.Meta) (*Recipe, error) {
	args, err := args.settle()
	if err != nil {
		return nil, err
	}
	if done := input.Dedispersed; done != nil && done.DM != 0 && !input.FromDetected() {
		return nil, errs.Invalid.Errorf("the signal is already dedispersed to DM %g: search the recording, with --from and --duration for a part of it", done.DM)
	}
	s := &PulseSearch{}
	if s.DMs, err = args.trials(); err != nil {
		return nil, err
	}
	// A filterbank of the whole signal at DM 0 gives the channels and the sampling, on which all else depends.
	power := Args{
		Op: Dedisperse, DMs: []float64{0}, Edges: Pad, Reference: Channel, Selection: Selection{Band: args.Band},
		Output: signal.Filterbank, Channels: args.Channels, Average: args.Average, Definition: args.Definition, HasFill: args.HasFill, searched: true,
	}
	grid, err := Resolve(power, input, response)
	if err == nil && args.Channels == 0 {
		power.Channels = grid.searchChannels()
		grid, err = Resolve(power, input, nil)
	}
	if err != nil {
		return nil, err
	}
	whole := grid.Results[0].Meta
	referenceMHz := max(whole.ChannelFreq(0), whole.ChannelFreq(whole.NChan-1))
	if args.Output == signal.Pulses {
		if referenceMHz, err = args.referenceMHz(whole); err != nil {
			return nil, err
		}
	}
	s.Searching, s.Noise, s.Interval = args.Searching, grid.noise(), 1/whole.Rate
	s.LeastMean, s.Strict, s.Faithful = leastMeanPower(input.Coding), args.Definition >= strictDefinition, args.Definition >= faithfulDefinition
	s.Thorough = args.Definition >= filledDefinition
	if err := cmp.Or(s.setDelays(whole, referenceMHz), s.setWidths(whole)); err != nil {
		return nil, err
	}
	power.Average, power.Interference = grid.Args.Average, args.Interference
	if power.DMs, err = s.cutBatches(whole); err != nil {
		return nil, err
	}
	if s.LeastMean == 0 {
		smear := s.highestDM() * 2 * (s.BottomDelay - s.Delays[whole.NChan-1])
		longest := min(transformFrames/float64(grid.Args.Average), transformSamples*whole.Rate/grid.rate())
		s.Echo = 1 + int64(max(longest, transformSmears*smear))/s.Cell
	}
	if sweep := int64(s.highestDM() * s.Delays[whole.NChan-1]); args.Output == signal.Pulses {
		// With a shorter sweep, no trial could tell a wide pulse from a spark.
		s.MarksSparks = !s.KeepInterference && sweep >= int64(s.Widest)
		if s.Strict && !s.KeepInterference {
			s.WidestImpulse = sweep
		}
		s.Lead = (sweep + SearchBlock - 1) / SearchBlock * SearchBlock
	}
	asked, from, to, err := s.selected(args, whole)
	if err != nil {
		return nil, err
	}
	s.Listed, s.Stored = Range[float64]{math.Inf(-1), math.Inf(1)}, Range[int64]{from, to}
	if args.Timed() {
		first, end := s.around(from, to)
		power.From, power.Duration = strconv.FormatFloat(float64(first)*s.Interval, 'g', -1, 64), float64(end-first)*s.Interval
		s.Listed, s.Stored = Range[float64]{0, float64(to-from) * s.Interval}, Range[int64]{from - first, to - first}
		if s.Strict { // a pulse's time may lie beyond the signal's ends
			s.Listed = Range[float64]{(asked.From - float64(from)) * s.Interval, (asked.To - float64(from)) * s.Interval}
		}
	}
	if s.Filterbank, err = Resolve(power, input, nil); err != nil {
		return nil, err
	}
	f := s.Filterbank
	result := s.result(args.Output, whole, from, to)
	s.Samples, s.Origin = f.Results[0].Meta.Samples, f.Results[0].Meta.Start.Sub(result.Meta.Start)-0.5/f.rate()
	args.Searching, args.Interference, args.Channels, args.Average = s.Searching, f.Args.Interference, f.Args.Channels, f.Args.Average
	return &Recipe{Args: args, Input: f.Input, View: f.View, Length: f.Length, Results: []Result{result}, Search: s}, nil
}

// selected returns the samples of a filterbank that were asked for, and those of them [from, to) that it has.
// If pulses can have the times asked for although it has none of them, the nearest stands for those.
func (s *PulseSearch) selected(args Args, m signal.Meta) (asked Range[float64], from, to int64, err error) {
	if asked, err = args.asked(m); err != nil {
		return asked, 0, 0, err
	}
	end, beyond := float64(m.Samples), s.Strict && args.Output == signal.Pulses
	switch {
	case beyond && asked.To <= 0 && asked.To > s.highestDM()*(s.ReferenceDelay-s.BottomDelay):
		return asked, 0, 1, nil
	case beyond && asked.From >= end && asked.From < end+s.highestDM()*s.ReferenceDelay:
		return asked, m.Samples - 1, m.Samples, nil
	}
	from, to, err = args.Samples(m)
	return asked, from, to, err
}

// leastMeanPower returns a power far under the noise that rounding to a coding adds. Floats have no such scale.
func leastMeanPower(c signal.Coding) float64 {
	if c.Bits == 32 {
		return 0
	}
	unit := 1.0
	for _, level := range c.Levels {
		if level != 0 {
			unit = min(unit, math.Abs(float64(level)))
		}
	}
	return 1e-3 * unit * unit
}

// searchChannels returns the default number of channels.
func (r *Recipe) searchChannels() int {
	frame := 1
	for !r.oversampled() && 2*frame*r.Input.NChan <= usualChannels && float64(2*frame) <= 1.001*usualFrame*r.rate() {
		frame *= 2
	}
	return frame * r.Input.NChan
}

func (s *PulseSearch) highestDM() float64 { return s.DMs[len(s.DMs)-1] }

// setDelays works out the delays of a filterbank's channels. The conversions forbid
// fused multiplications, which would round a delay differently on some processors.
func (s *PulseSearch) setDelays(m signal.Meta, referenceMHz float64) error {
	mhz := func(channel float64) float64 {
		return m.FreqMHz + float64((float64(m.NChan-1)/2-channel)*math.Abs(m.ChannelBW()))
	}
	delay := func(f float64) float64 { return DispersionConstant * (1/(f*f) - 1/(mhz(0)*mhz(0))) * m.Rate }
	for channel := range m.NChan {
		s.Delays = append(s.Delays, delay(mhz(float64(channel))))
	}
	s.TopDelay, s.BottomDelay, s.ReferenceDelay = delay(mhz(-0.5)), delay(mhz(float64(m.NChan)-0.5)), delay(referenceMHz)
	if sweep := s.highestDM() * s.Delays[m.NChan-1]; sweep > longestSweep {
		return errs.Invalid.Errorf("at DM %g the sweep is %.3g samples, and a search takes %d: use a larger --average, or a smaller DM or --band", s.highestDM(), sweep, longestSweep)
	}
	return nil
}

// setWidths chooses the widest boxcar, and the cells.
func (s *PulseSearch) setWidths(m signal.Meta) error {
	if m.Samples < leastSearched {
		return errs.Invalid.Errorf("the signal gives %d samples of %.3g s, and a search needs %d to measure the noise: use fewer --channels, a smaller --average, or a longer recording", m.Samples, s.Interval, leastSearched)
	}
	most := min(widestBoxcar, mostSummed/int64(m.NChan), m.Samples/2)
	if s.MaxWidth == 0 {
		s.MaxWidth = min(usualWidth, float64(min(most, m.Samples/cellBoxcars))*s.Interval)
	}
	widest := max(1, math.Round(s.MaxWidth*m.Rate))
	if widest > float64(most) {
		return errs.Invalid.Errorf("--max-width is %g s, and this signal, in %d channels with samples of %.3g s, allows %.3g s: ask for less, or use a larger --average on a long enough recording", s.MaxWidth, m.NChan, s.Interval, float64(most)*s.Interval)
	}
	// The last boxcar is the one nearest to what was asked for.
	widths := Boxcars(int(min(widest*math.Sqrt(math.Sqrt2), float64(most))))
	s.Widest = widths[len(widths)-1]
	s.Cell = max(leastCellSamples, cellBoxcars*int64(s.Widest))
	return nil
}

// Boxcars lists the widths up to some number of samples. There are two in each octave.
func Boxcars(widest int) (widths []int) {
	for j := 0.0; math.Round(math.Exp2(j/2)) <= float64(widest); j++ {
		widths = append(widths, int(math.Round(math.Exp2(j/2))))
	}
	return slices.Compact(widths)
}

// cutBatches divides the trials, and returns the coherent DMs. Each lies in the middle of its own trials.
func (s *PulseSearch) cutBatches(m signal.Meta) (coherent []float64, _ error) {
	last := s.Delays[m.NChan-1]
	// Half a step from its coherent DM, a trial smears the lowest channel by a sample.
	s.CoherentStep = cmp.Or(s.CoherentStep, significant(1/(s.BottomDelay-last), 3))
	span := s.highestDM() - s.DMs[0]
	parts := math.Ceil(min(span/s.CoherentStep, 1<<52))
	part := func(trial int) float64 {
		return min(math.Floor((s.DMs[trial]-s.DMs[0])/cmp.Or(span, 1)*parts), parts-1)
	}
	for from, to := 0, 0; from < len(s.DMs); {
		for to < len(s.DMs) && part(to) == part(from) {
			to++
		}
		coherent = append(coherent, (s.DMs[from]+s.DMs[to-1])/2)
		batches := (to - from + batchTrials - 1) / batchTrials
		for each := (to - from + batches - 1) / batches; from < to; {
			end := from + 1
			for end < min(from+each, to) && (s.DMs[end]-s.DMs[from])*last <= batchSweep {
				end++
			}
			s.Batches = append(s.Batches, Batch{len(coherent) - 1, from, end})
			from = end
		}
	}
	if most := min(MaxDMs, max(1, MaxChirps/m.NChan)); len(coherent) > most {
		return nil, errs.Invalid.Errorf("these DMs need %d coherent ones %g apart, and a job takes %d: use a larger --coherent-step or --average, or split the range over several jobs", len(coherent), s.CoherentStep, most)
	}
	return coherent, nil
}

// significant rounds to some decimal digits, and so hides how a processor rounded the last bits.
func significant(x float64, digits int) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', digits, 64), 64)
	return x
}

// around returns the samples that must be searched to find every pulse whose time is in [from, to). They hold
// its whole sweep, and a cell more on each side for the baselines. They may run past the signal's end.
func (s *PulseSearch) around(from, to int64) (first, end int64) {
	before, after := s.highestDM()*s.ReferenceDelay, s.highestDM()*(s.BottomDelay-s.ReferenceDelay)
	margin := func(delay float64) int64 { return int64(min(max(delay, 0), MaxLength)) + s.Cell }
	return max(0, from-margin(before)), to + margin(after)
}
