package recipe

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Resolve checks a request against its input, and fixes its answer. The
// response is nil unless the job is a filter, and describes its taps if it names those. Every error is errs.Invalid.
//
// Resolve gives the same recipe on every machine, and the same again when
// given the recipe's own Args, unless it folds several pulsars.
func Resolve(args Args, input signal.Meta, response *signal.Meta) (*Recipe, error) {
	if input.Kind.FromSearch() || response != nil && response.Kind.FromSearch() {
		return nil, errs.Invalid.Errorf("no job takes a search's table of pulses or its series: export that, or use the recording that was searched")
	}
	if args.Op != Filter && args.Taps != "" {
		return nil, errs.Invalid.Errorf("%s takes no taps: use filter", args.Op)
	}
	if args.Op == Search {
		return resolveSearch(args, input, response)
	}
	r, err := resolveEdges(args, input, response)
	if err != nil {
		return nil, err
	}
	return r.remembering().complete(r.checkResponse, r.detect, r.checkBits, r.tabulateFrames, r.loseSpoiltEnds, r.zap, r.expectFill)
}

// resolveEdges goes as far as to say which times each result covers.
func resolveEdges(args Args, input signal.Meta, response *signal.Meta) (*Recipe, error) {
	args, pulsars, err := args.settlePulsars(input)
	if err != nil {
		return nil, err
	}
	r := &Recipe{Args: args, pulsars: pulsars, Input: input, Response: response}
	return r.complete(r.convolve, r.derotate, r.selectBand, r.checkInput, r.checkDetection, r.keepReference, r.checkChannels, r.selectTime, r.checkVolume, r.makeResults, r.fitEdges, r.checkAxis)
}

func (r *Recipe) complete(steps ...func() error) (*Recipe, error) {
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// Step returns how many of the input's samples make one of those that a recipe counts.
func (r *Recipe) Step() int64 {
	if r.Halved() {
		return 2
	}
	return 1
}

// samples returns the input's length in those.
func (r *Recipe) samples() int64 { return (r.Input.Samples + r.Step() - 1) / r.Step() }

// rate returns how many of them there are in a second.
func (r *Recipe) rate() float64 { return r.Input.Rate / float64(r.Step()) }

func positive(v float64) bool { return v > 0 && !math.IsInf(v, 1) }

func (r *Recipe) checkInput() error {
	in := r.Input
	switch {
	case in.Samples < 1 || in.NChan < 1 || in.NPol < 1:
		return errs.Invalid.Errorf("the signal has no samples: ingest some first")
	case len(r.Args.DMs) == 0 && !r.Args.Output.Detected():
		return nil // plain arithmetic needs no physics
	case in.FromDetected():
		return errs.Invalid.Errorf("the signal holds detected power, which has lost the phase that this job needs: use the recorded voltages")
	case in.Kind != signal.Voltage:
		return errs.Invalid.Errorf("the signal is a %s, and this job needs voltages against time: run ifft on it first", in.Kind)
	case len(r.Args.DMs) > 0:
		if err := r.checkBand(); err != nil {
			return err
		}
	}
	if !positive(in.Rate) {
		return errs.Invalid.Errorf("the signal has no sample rate: ingest it again with --sample-rate")
	}
	return nil
}

func (r *Recipe) checkBand() error {
	in := r.Input
	width, span := math.Abs(in.ChannelBW()), r.rate()/1e6
	// Complex channels may be oversampled, but twice the rate is the mark of
	// real samples stored as complex ones.
	most := 1.9
	if r.Halved() {
		most = 1.01
	}
	lowest := in.FreqMHz - (math.Abs(in.BWMHz)-width+max(width, span))/2
	switch {
	case !positive(in.FreqMHz):
		return errs.Invalid.Errorf("the signal has no centre frequency, which dedispersion needs: ingest it again with --freq")
	case !positive(width):
		return errs.Invalid.Errorf("the signal has no bandwidth, which dedispersion needs: ingest it again with --bw")
	case in.Mirrored():
		return errs.Invalid.Errorf("the signal is complex at twice the rate that its band needs, as are real samples that were filtered without a DM: give the DM to that filter, or ingest the signal again with the right --bw or --sample-rate")
	case !(span >= 0.99*width && span <= most*width):
		return errs.Invalid.Errorf("a sample rate of %g Hz covers %g MHz, but a channel is %g MHz wide: ingest the signal again with the right --bw or --sample-rate", in.Rate, span, width)
	case lowest <= 0:
		return errs.Invalid.Errorf("a band of %g MHz centred on %g MHz reaches 0 MHz, where the delay is infinite: ingest the signal again with the right --freq and --bw", math.Abs(in.BWMHz), in.FreqMHz)
	case in.Dedispersed != nil && in.Dedispersed.Constant != DispersionConstant:
		return errs.Invalid.Errorf("the signal is already dedispersed with the constant %g, not %g, so that can't be undone: use the original recording", in.Dedispersed.Constant, DispersionConstant)
	}
	return nil
}

// keepReference dedisperses again, at the same DM, voltages that are referred to each channel's centre and are to make other
// channels. Those have other centres, and no description could say that they kept the input's delays.
func (r *Recipe) keepReference() error {
	a, done := &r.Args, r.Input.Dedispersed
	if len(a.DMs) > 0 || done == nil || done.ReferenceMHz != 0 || !a.Output.Detected() || a.Channels == r.Input.NChan || a.Definition == FirstDefinition {
		return nil
	}
	a.DMs, a.Reference, r.Realigned = []float64{done.DM}, Channel, true
	return r.checkBand()
}

// withKey returns a copy of a header with one key set.
func withKey(header map[string]string, key, value string) map[string]string {
	out := make(map[string]string, len(header)+1)
	maps.Copy(out, header)
	out[key] = value
	return out
}

// makeResults describes each result as if it were voltages of the input's length.
func (r *Recipe) makeResults() error {
	if len(r.Args.DMs) == 0 {
		r.Results = []Result{r.plainResult()}
	}
	for _, dm := range r.Args.DMs {
		result, err := r.resultAt(dm)
		if err != nil {
			return err
		}
		r.Results = append(r.Results, result)
	}
	return nil
}

func (r *Recipe) plainResult() Result {
	return Result{Meta: r.transformed(), Samples: r.samples(), Detection: r.detection()}
}

func (r *Recipe) resultAt(dm float64) (Result, error) {
	result := r.plainResult()
	reference, err := r.Args.referenceMHz(r.Input)
	if err != nil {
		return result, err
	}
	result.Meta.Dedispersed = &signal.Dedispersion{DM: dm, ReferenceMHz: reference, Constant: DispersionConstant}
	if r.alignment == nil {
		r.alignment = newAlignment(r.Input, r.rate(), r.Input.Dedispersed, reference, result.group(), 0, r.Input.NChan)
	}
	result.Chirps, err = r.alignment.chirps(dm)
	return result, err
}

// fitEdges chooses the transform's length, and trims the results.
func (r *Recipe) fitEdges() error {
	n := r.samples()
	if r.Input.Samples > MaxLength {
		return errs.Invalid.Errorf("the signal has %d samples in a stream and a job takes at most %d: select a part with --from and --duration", r.Input.Samples, int64(MaxLength))
	}
	shared, err := r.endsAt(r.Args.AxisDMs)
	if err != nil {
		return err
	}
	// Padding is work that the input's size doesn't show, so it is bounded.
	mostPadding := min(max(16*n, 1<<24), MaxLength-n)
	need, clean := n, Range[int64]{0, n}
	if r.Args.Edges == Trim {
		if clean, err = r.unspoilt(); err != nil {
			return err
		}
	}
	usable := clean.To - clean.From
	for i := range r.Results {
		result := &r.Results[i]
		ends := result.ends().with(shared)
		head, tail, moved := r.trims(ends)
		sweep := head + tail
		if r.Args.Edges == Trim && r.Args.Output == signal.Profile && r.Args.Definition > FirstDefinition && result.Chirps != nil {
			head, tail, moved, sweep, result.ragged = ends.leastHead, ends.leastTail, 0, ends.sweep, clean
		}
		switch {
		case r.Args.Edges == Wrap:
			head, tail = 0, 0
		case r.Args.Edges == Pad && sweep <= mostPadding:
			need, head, tail = max(need, n+sweep), 0, 0
		case r.Args.Edges == Pad:
			return r.sweepError(i, sweep, "use a longer recording or a smaller DM; padding is limited to 16 times the signal")
		case sweep >= usable && r.Args.Op == Filter:
			return r.sweepError(i, sweep, "no sample would be clean; use a longer recording or a smaller DM, or take the signal as periodic with --edges wrap")
		case sweep >= usable:
			return r.sweepError(i, sweep, "no sample would be clean; use a longer recording or a smaller DM, or keep polluted samples with --edges pad")
		}
		result.moved = moved
		if err := r.keep(result, moved+clean.From+head, moved+clean.To-tail); err != nil {
			return err
		}
	}
	if r.Args.Edges == Wrap {
		if r.Halved() && r.Input.Samples%4 != 0 {
			return errs.Invalid.Errorf("real samples wrap only if their number is a multiple of 4, and the signal has %d: use --edges pad or trim", r.Input.Samples)
		}
		return r.setLength(n, n, n)
	}
	usual := transformLength(need, r.Halved())
	if h := r.Response; h != nil && r.Args.Edges == Trim && h.Samples != usual && r.evenIfHalved(n) {
		usual = n // a response is most often made at the input's length
	}
	return r.setLength(usual, need, transformLength(n+mostPadding, r.Halved()))
}

// keep limits a result to those of the samples [from, to) that were selected.
func (r *Recipe) keep(result *Result, from, to int64) error {
	if from, to = max(from, r.stretch[0]), min(to, r.stretch[1]); from >= to {
		return errs.Invalid.Errorf("the selected stretch lies within a sweep of the signal's end, so no sample would be clean: move --from, or keep polluted samples with --edges pad")
	}
	if from != 0 && positive(r.Input.Rate) { // taps need no rate
		result.Meta.Start = r.Input.Start.AddSamples(from, r.rate())
	}
	result.First, result.Samples, result.Meta.Samples = from, to-from, to-from
	return nil
}

func (r *Recipe) evenIfHalved(length int64) bool { return !r.Halved() || length%2 == 0 }

// setLength takes the transform length that was asked for, or else the usual one.
func (r *Recipe) setLength(usual, least, most int64) error {
	r.Length = cmp.Or(r.Args.Length, usual)
	if r.Length < least || r.Length > most || !r.evenIfHalved(r.Length) {
		return errs.Invalid.Errorf("--transform-length is %d, and with --edges %s it must be from %d to %d, and even for real samples: leave it out to get %d", r.Length, r.Args.Edges, least, most, usual)
	}
	return nil
}

func (r *Recipe) sweepError(result int, sweep int64, remedy string) error {
	sweep *= r.Step() // the user counts recorded samples
	dm := r.Args.DMs[result]
	if axis := r.Args.AxisDMs; len(axis) > 0 {
		dm = slices.MaxFunc(axis, func(a, b float64) int { return cmp.Compare(math.Abs(a), math.Abs(b)) })
	}
	if r.Args.Timed() {
		return errs.Invalid.Errorf("at DM %g the sweep is %.4g s, and the signal has only %.4g s of the selected stretch and its sweep: %s", dm, float64(sweep)/r.Input.Rate, float64(r.Input.Samples)/r.Input.Rate, remedy)
	}
	if r.Args.Reference != Band && r.Args.Reference != Channel && (!r.movesStart() || len(r.Args.AxisDMs) > 0) {
		remedy += "; the sweep runs to the reference frequency, so one inside the band is shortest"
	}
	in := r.Input
	return errs.Invalid.Errorf("at DM %g the sweep of %d samples (%.4g s) is longer than the signal's %d samples (%.4g s): %s",
		dm, sweep, float64(sweep)/in.Rate, in.Samples, float64(in.Samples)/in.Rate, remedy)
}

// transformLength returns the smallest 2^a 3^b 5^c that is at least n and,
// above 2^20, a multiple of 2^14.
func transformLength(n int64, even bool) int64 {
	unit := int64(1)
	if n > 1<<20 {
		unit = 1 << 14
	} else if even {
		unit = 2
	}
	best := int64(math.MaxInt64)
	for fives := unit; fives < 5*max(n, unit); fives *= 5 {
		for threes := fives; threes < 3*max(n, fives); threes *= 3 {
			length := threes
			for length < n {
				length *= 2
			}
			best = min(best, length)
		}
	}
	return best
}
