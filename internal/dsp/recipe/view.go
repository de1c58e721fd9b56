package recipe

import (
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Selection asks for a stretch of time and a part of the band. Empty fields select all.
type Selection struct {
	From     string  `json:"from,omitempty" for:"dedisperse filter fft search" help:"begin at this [time]: seconds from the first sample, ISO 8601 UTC, or mjd:NUMBER"`
	Duration float64 `json:"duration,omitempty" as:"positive" for:"dedisperse filter fft search" help:"take only so many [seconds] (default: to the end)"`
	Band     string  `json:"band,omitempty" help:"take only the sky frequencies [LO:HI], in MHz"`
}

// Timed reports whether a stretch of time is selected.
func (s Selection) Timed() bool { return s.From != "" || s.Duration != 0 }

// asked returns the selected samples of a signal, which may lie beyond its ends. An end that was not given is infinite.
func (s Selection) asked(m signal.Meta) (Range[float64], error) {
	all := Range[float64]{math.Inf(-1), math.Inf(1)}
	switch {
	case !s.Timed():
		return all, nil
	case m.Kind == signal.Spectrum || !positive(m.Rate):
		return all, errs.Invalid.Errorf("--from and --duration need samples against time, with a sample rate, and this %s has none", m.Kind)
	case s.Duration != 0 && !positive(s.Duration):
		return all, errs.Invalid.Errorf("--duration is %g: give a positive number of seconds", s.Duration)
	}
	seconds, err := secondsAfter(m.Start, s.From)
	first := math.Round(seconds * m.Rate)
	if s.From != "" {
		all.From = first
	}
	if s.Duration != 0 {
		all.To = first + max(1, math.Round(s.Duration*m.Rate))
	}
	return all, err
}

// Samples returns the samples [from, to) of a signal that lie in the selected
// stretch. Of a profile, they are the sub-integrations that it touches.
func (s Selection) Samples(m signal.Meta) (from, to int64, err error) { return s.movedSamples(m, 0) }

// movedSamples is Samples for a signal whose samples are timed later by some of them. From still counts from its start.
func (s Selection) movedSamples(m signal.Meta, moved float64) (from, to int64, err error) {
	if !s.Timed() {
		return 0, m.Samples, nil
	}
	asked, err := s.asked(m)
	if err != nil {
		return 0, 0, err
	}
	if s.From == "" {
		asked.To += moved
	}
	first, end := max(asked.From-moved, 0), min(asked.To-moved, float64(m.Samples))
	switch {
	case first < end:
	case moved != 0:
		return 0, 0, errs.Invalid.Errorf("at the reference frequency the signal runs from %.9g to %.9g s after its first sample, and the stretch that begins at %.9g s is outside that: change --from or --reference", moved/m.Rate, (moved+float64(m.Samples))/m.Rate, asked.From/m.Rate)
	default:
		return 0, 0, errs.Invalid.Errorf("the signal lasts %.9g s from %s, and the stretch that begins %.9g s after that is outside it: change --from", float64(m.Samples)/m.Rate, m.Start, asked.From/m.Rate)
	}
	bins := int64(1)
	if m.Kind == signal.Profile {
		bins = int64(max(1, m.Bins))
	}
	return int64(first) / bins * bins, (int64(end) + bins - 1) / bins * bins, nil
}

// secondsAfter returns how long after start a time is, as Selection.From gives it.
func secondsAfter(start signal.Time, text string) (float64, error) {
	if text == "" {
		return 0, nil
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) < math.MaxFloat64 {
		return seconds, nil
	}
	at, ok := signal.ParseTime(text)
	if !ok {
		return 0, errs.Invalid.Errorf("--from is %q: give seconds from the first sample, a UTC time like 2013-07-02T01:39:20.25Z, or one like mjd:56475.069", text)
	}
	return at.Sub(start), nil
}

// View is a part of a stored signal, taken as a whole signal.
type View struct {
	Meta, Stored signal.Meta
	// Stream is the stored stream that is the view's first.
	Stream int
	// Narrowing is nil unless the view is a part of one channel.
	Narrowing *Narrowing
	// First counts the samples that are cut from the start, after any narrowing.
	First int64
}

// ViewOf returns the selected band of a signal, for all of its time.
func (s Selection) ViewOf(m signal.Meta) (*View, error) {
	v := &View{Meta: m, Stored: m}
	if s.Band == "" {
		return v, nil
	}
	lowText, highText, _ := strings.Cut(s.Band, ":")
	low, lowErr := strconv.ParseFloat(lowText, 64)
	high, highErr := strconv.ParseFloat(highText, 64)
	switch {
	case lowErr != nil || highErr != nil || !(low < high):
		return nil, errs.Invalid.Errorf("--band is %q: give the lower and the higher frequency in MHz, as in 1300:1350", s.Band)
	case m.Kind.FromSearch():
		return nil, errs.Invalid.Errorf("a search's result is summed over the band: leave out --band, or give it to the search")
	case m.BWMHz == 0:
		return nil, errs.Invalid.Errorf("the signal has no bandwidth, which --band needs: ingest it again with --freq and --bw")
	}
	// Channel c lies from c to c+1 on this scale.
	place := func(mhz float64) float64 {
		return max(0, min((mhz-m.FreqMHz)/m.ChannelBW()+float64(m.NChan)/2, float64(m.NChan)))
	}
	const slack = 1e-6
	a, b := min(place(low), place(high)), max(place(low), place(high))
	if b-a < slack {
		return nil, errs.Invalid.Errorf("the signal's band is %g to %g MHz, and --band %s has none of it", m.FreqMHz-math.Abs(m.BWMHz)/2, m.FreqMHz+math.Abs(m.BWMHz)/2, s.Band)
	}
	if channel := math.Floor(a + slack); b <= channel+1+slack {
		v.takeChannels(int(channel), int(channel)+1)
		switch {
		case b-a >= 1-2*slack || m.FromDetected():
			return v, nil
		case m.Kind == signal.Spectrum:
			return nil, errs.Invalid.Errorf("--band %s is a part of one channel, and a spectrum is taken in whole channels: give --band to the fft, or to a job on the voltages", s.Band)
		}
		return v, v.narrow((a+b)/2-channel-0.5, b-a)
	}
	first, end := int(math.Ceil(a-0.5-slack)), int(math.Floor(b+0.5+slack))
	if first >= end {
		return nil, errs.Invalid.Errorf("--band %s crosses the edge between two channels and holds the centre of neither: widen it, or keep it within one", s.Band)
	}
	v.takeChannels(first, end)
	return v, nil
}

func (v *View) takeChannels(first, end int) {
	m := v.Stored
	v.Stream, v.Meta.NChan = first*m.NPol, end-first
	if end-first < m.NChan {
		v.Meta.FreqMHz += float64(float64(first+end-m.NChan) / 2 * m.ChannelBW())
		v.Meta.BWMHz = float64(end-first) * m.ChannelBW()
	}
}

// cut keeps only some of the view's samples.
func (v *View) cut(from, to int64) {
	if v.Meta.Kind == signal.Profile && v.Meta.Folded > 0 {
		v.Meta.Folded = v.Meta.SecondsBefore(to) - v.Meta.SecondsBefore(from)
	}
	v.First, v.Meta.Samples, v.Meta.Start = from, to-from, v.Meta.Start.AddSamples(from, v.Meta.Rate)
}

// Source returns the stored samples from which a box of the view is made.
func (v *View) Source(box signal.Box) signal.Box {
	box = box.Moved(v.Stream, v.First)
	n := v.Narrowing
	if n == nil {
		return box
	}
	from, _ := n.Block(box.From / n.Hop())
	_, to := n.Block((box.To - 1) / n.Hop())
	return storedBox(box, from, to, v.Stored, n.FollowsPower)
}

// storedBox returns what must be read for the samples [from, to) of a box's streams.
func storedBox(box signal.Box, from, to int64, stored signal.Meta, followsPower bool) signal.Box {
	if followsPower {
		from, to = from/LevelBlock*LevelBlock, (to+LevelBlock-1)/LevelBlock*LevelBlock
	}
	return signal.Box{Stream: box.Stream, Streams: box.Streams, From: max(0, from), To: min(to, stored.Samples)}
}

// Gaps returns a reader of the view's gaps, given one of the stored signal's.
func (v *View) Gaps(stored signal.GapReader) signal.GapReader {
	in, out := int64(1), int64(1) // so many stored samples make so many of the view's
	if n := v.Narrowing; n != nil {
		in, out = n.In, n.Out
	}
	scaled := func(from, to, by, over int64) (int64, int64) {
		return scaledDown(from, by, over), -scaledDown(-max(to, -signal.Far), by, over)
	}
	return func(ctx context.Context, box signal.Box) (gaps []signal.Gap, err error) {
		// Only a swept gap can lie beyond a signal's ends and touch it.
		inside := box.Clip(0, v.Meta.Samples)
		if v.Stored.Dedispersed == nil {
			box = inside
		}
		source := box.Moved(v.Stream, v.First)
		source.From, source.To = scaled(source.From, source.To, in, out)
		found, err := stored(ctx, source)
		for _, g := range found {
			g.From, g.To = scaled(g.From, g.To, out, in)
			g.Stream, g.From, g.To = g.Stream-v.Stream, g.From-v.First, g.To-v.First
			if g.Swept {
				gaps = signal.ClipGaps(gaps, []signal.Gap{g}, box)
			} else {
				gaps = signal.ClipGaps(gaps, []signal.Gap{g}, inside)
			}
		}
		return signal.MergeGaps(gaps), err
	}
}

// scaledDown returns floor(sample * by / over), exactly, and no further off than signal.Far.
func scaledDown(sample, by, over int64) int64 {
	sample = max(-signal.Far, min(sample, signal.Far))
	rest := (sample%over + over) % over
	return max(-signal.Far, min((sample-rest)/over*by+rest*by/over, signal.Far))
}

// Stored describes the stored signal, and returns its samples from which a box of the Input is made.
func (r *Recipe) Stored(box signal.Box) (signal.Meta, signal.Box) {
	stored := r.Input
	if r.View != nil {
		stored, box = r.View.Stored, r.View.Source(box)
	}
	if d := r.Derotation; d != nil {
		return d.Stored, d.Source(box)
	}
	if c := r.Convolution; c != nil {
		sources := c.Sources(box)
		sources[0].To = max(sources[0].To, sources[len(sources)-1].To)
		return c.Stored, sources[0]
	}
	return stored, box
}

// Reads returns the box of the stored signal outside which the job reads no samples.
func (r *Recipe) Reads() signal.Box {
	_, box := r.Stored(r.Input.Range(0, r.Input.Samples))
	return box
}

// selectBand makes the selected band the job's input.
func (r *Recipe) selectBand() (err error) {
	if r.Args.Selection == (Selection{}) {
		return nil
	}
	if r.View, err = r.Args.ViewOf(r.Input); err != nil {
		return err
	}
	if n := r.View.Narrowing; n != nil && r.Convolution != nil {
		return errs.Invalid.Errorf("--taps can't be used with a --band within one channel: filter to voltages, and give the band to a second job")
	} else if n != nil {
		n.FollowsPower = r.FollowsPower()
	}
	r.Input = r.View.Meta
	return nil
}

// selectTime cuts the input down to the selected stretch and its sweep.
func (r *Recipe) selectTime() error {
	r.stretch = [2]int64{math.MinInt64, math.MaxInt64}
	if !r.Args.Timed() {
		return nil
	}
	e, err := r.endsAt(slices.Concat(r.Args.DMs[:min(1, len(r.Args.DMs))], r.Args.AxisDMs))
	if err != nil {
		return err
	}
	head, tail, moved := r.trims(e)
	from, to, err := r.Args.movedSamples(r.Input, float64(r.Step()*moved))
	if err != nil {
		return err
	}
	// Real samples are cut at multiples of 4, so that centring the band gives the
	// cut-out the phase that it gives the whole.
	step, unit := r.Step(), int64(1)
	if r.Halved() {
		unit = 4
	}
	from, to = from/step, from/step+(to-from+step-1)/step
	first := max(0, step*(from-head)) / unit * unit
	end := min((step*(to+tail)+unit-1)/unit*unit, r.Input.Samples)
	r.View.cut(first, end)
	r.Input, r.stretch = r.View.Meta, [2]int64{moved + from - first/step, moved + to - first/step}
	return nil
}

// cutOff returns how many of the transform's samples were cut from the input's start.
func (r *Recipe) cutOff() int64 {
	if r.View == nil {
		return 0
	}
	return r.View.First / r.Step()
}
