package recipe

import (
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// spoiling says which samples a short filter, a Derotation or a Convolution, spoils beside a gap or an end.
type spoiling struct {
	stored        signal.Meta
	before, after int64 // a gap
	mixes         bool  // a gap in one polarisation spoils both
	wraps         bool  // what it spoils after the end is at the start
}

// spoiling returns that of the job's short filter. It spoils nothing if there is none.
func (r *Recipe) spoiling() spoiling {
	if d := r.Derotation; d != nil {
		return spoiling{stored: d.Stored, before: d.Spoilt, after: d.Spoilt, mixes: true}
	} else if c := r.Convolution; c != nil {
		return spoiling{stored: c.Stored, after: c.Taps.Samples - 1, wraps: c.Wraps}
	}
	return spoiling{}
}

// spoilt returns how many of the Input's samples are spoilt before a gap, and after it.
func (r *Recipe) spoilt() (before, after int64) {
	s := r.spoiling()
	if s.after == 0 || r.Input.Rate == s.stored.Rate {
		return s.before, s.after
	}
	scaled := func(n int64) int64 { return int64(math.Ceil(float64(n) * (r.Input.Rate / s.stored.Rate))) }
	return scaled(s.before), scaled(s.after)
}

// unspoilt returns the transform's samples that take nothing from beyond the stored signal's ends.
func (r *Recipe) unspoilt() (clean Range[int64], _ error) {
	before, after := r.spoilt()
	counted := func(n int64) int64 { return (n + r.Step() - 1) / r.Step() }
	if clean = (Range[int64]{max(0, counted(after)-r.cutOff()), r.samples()}); before > 0 {
		clean.To = min(clean.To, int64(math.Round(r.spoiling().stored.Seconds()*r.rate()))-counted(before)-r.cutOff())
	}
	switch {
	case clean.From < clean.To:
		return clean, nil
	case r.Convolution != nil:
		return clean, errs.Invalid.Errorf("the taps spoil the signal's first %d samples, so none would be clean: use a longer recording or a later stretch, or --edges pad or wrap", after)
	}
	return clean, errs.Invalid.Errorf("this --rm and --feed-delay spoil %d samples at each end of the signal, so none would be clean: use a longer recording or stretch, or --edges pad", after)
}

// loseSpoiltEnds gives no weight to the spoilt samples at the ends, if a job that detects keeps them.
func (r *Recipe) loseSpoiltEnds() error {
	if s := r.spoiling(); s.after == 0 || s.wraps || r.Args.Edges == Trim || !r.StoresWeights() || r.checkUnmoved() != nil {
		return nil
	}
	r.losesEnds = true
	return r.weigh(noGaps)
}

// spoil returns a reader of the gaps that the job's short filter leaves, given one of the stored signal's, and has the filter clear them.
func (r *Recipe) spoil(stored signal.GapReader) (signal.GapReader, error) {
	if r.Derotation == nil && r.Convolution == nil {
		return stored, nil
	}
	s := r.spoiling()
	filtered, err := s.gaps(stored, r.losesEnds)
	switch {
	case s.after == 0:
	case r.Derotation != nil:
		d := *r.Derotation
		d.Lost, r.Derotation = filtered, &d
	case len(r.Args.DMs) > 0 || r.StoresWeights(): // plain voltages may keep values in their gaps
		c := *r.Convolution
		c.Lost, r.Convolution = filtered, &c
	}
	return filtered, err
}

// gaps returns a reader of the filtered signal's. The ends may count as gaps too.
func (s spoiling) gaps(stored signal.GapReader, ends bool) (signal.GapReader, error) {
	whole, npol := s.stored.Range(0, s.stored.Samples), s.stored.NPol
	sweeps, err := Sweeps(s.stored, whole)
	if s.after == 0 || sweeps.hides(s.after) {
		sweeps = nil
	}
	head, tail := sweeps.Reach()
	return func(ctx context.Context, box signal.Box) (gaps []signal.Gap, _ error) {
		near := wholeChannels(box, npol)
		if s.after > 0 {
			near = signal.Box{Stream: near.Stream, Streams: near.Streams, From: box.From - s.after - head, To: box.To + s.before + tail}
		}
		found, err := stored(ctx, near)
		if err == nil && s.wraps && near.From < 0 {
			var last []signal.Gap
			near.From, near.To = whole.To+near.From, whole.To+tail
			last, err = stored(ctx, near)
			found = append(found, last...)
		}
		if ends {
			found = append(found, signal.Gap{Streams: whole.Streams}, signal.Gap{Streams: whole.Streams, From: whole.To, To: whole.To})
		}
		for _, g := range found {
			if both := wholeChannels(g.Box(), npol); s.mixes {
				g.Stream, g.Streams, g.Alternate = both.Stream, both.Streams, false
			}
			for _, part := range unswept(g, sweeps, npol) {
				gaps = signal.ClipGaps(gaps, s.widened(part), box)
			}
		}
		return signal.MergeGaps(gaps), err
	}, err
}

// widened returns a gap with the samples that it spoils, unless it is swept.
func (s spoiling) widened(g signal.Gap) []signal.Gap {
	if s.after == 0 || g.Swept {
		return []signal.Gap{g}
	}
	n, start := s.stored.Samples, g
	start.From, start.To = 0, min(min(g.To, n)+s.after-n, n)
	g.From, g.To = max(0, g.From-s.before), min(g.To+s.after, n)
	if s.wraps && g.From < g.To && start.To > 0 {
		return []signal.Gap{start, g}
	}
	return []signal.Gap{g}
}

// unswept returns a gap as it is or, given its sweeps, as all the samples that it touches in each of its channels.
func unswept(g signal.Gap, sweeps *Chirps, npol int) (parts []signal.Gap) {
	if !g.Swept || sweeps == nil {
		return []signal.Gap{g}
	}
	for stream := g.Stream / npol * npol; stream < g.Stream+g.Streams; stream += npol {
		c := sweeps.At(stream / npol)
		parts = append(parts, signal.Gap{Stream: stream, Streams: npol, From: g.From - c.Shift - c.Tail, To: g.To - c.Shift + c.Head, Inherited: true})
	}
	return parts
}

func wholeChannels(box signal.Box, npol int) signal.Box {
	end := (box.Stream + box.Streams + npol - 1) / npol * npol
	box.Stream = box.Stream / npol * npol
	box.Streams = end - box.Stream
	return box
}
