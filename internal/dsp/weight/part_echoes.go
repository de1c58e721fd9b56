package weight

import (
	"context"
	"math"
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// An echo that only a part of the band has is a small share of a whole stream's energy, and a large one of a fine channel's.
// So a real response is also measured in parts, which overlap by half and are tapered. A part of one in k of the bins resolves delays of k samples.
const (
	// leastPart is the fewest bins in a part. With fewer, the ringing of a plain edge would pass for a floor.
	leastPart = 1 << 10
	// partsOfVoltages is how finely the band is cut for voltages, whose channels a later job will choose.
	partsOfVoltages = 64
	// leastPartEcho is the share of a part's energy from which an octave of its delays counts.
	leastPartEcho = 0.01
	// leastFilling is the share of its peak's power that a part must have on average. A sliver at the edge of a stop band has less.
	leastFilling = 0.25
)

// partEchoes gathers the worst of any part, by octaves of delay.
type partEchoes struct {
	parts, bins int64 // those that would fill the band without overlapping, and the length of one
	room        *memory.Buffer
	windower    *windower
	octaves     [64]recipe.Echo
	floor       float64
}

// newPartEchoes returns nil if the job has no use for any. Otherwise the caller releases the room.
func newPartEchoes(r *recipe.Recipe) *partEchoes {
	if !r.MeasuresParts() {
		return nil
	}
	parts := int64(partsOfVoltages)
	if d := r.Results[0].Detection; d != nil {
		parts = int64(d.Frame)
	}
	if parts = min(parts, r.Response.Samples/leastPart); parts < 2 {
		return nil
	}
	p := &partEchoes{parts: parts, bins: r.Response.Samples / parts}
	n := windowFor(p.bins)
	p.room = memory.Get(windowerBytes(n))
	p.windower = newWindower(signal.Meta{Coding: signal.Complex64, Samples: p.bins}, n, p.room.Bytes)
	return p
}

// add takes in the parts of a stream. None crosses the channel's edge.
func (p *partEchoes) add(ctx context.Context, m signal.Meta, stream int, read func(context.Context, signal.Box, []byte) error) error {
	raw := memory.Get(int(m.Coding.Plain().Bytes(min(p.bins, longestWindow))))
	defer raw.Release()
	for part := range 2*p.parts - 1 {
		first := (m.Samples+1)/2 + part*p.bins/2
		var energy, tapers, peak float64
		tapered := func(ctx context.Context, box signal.Box, dst []byte) error {
			bins := signal.As[complex64](dst)
			if err := readRepeating(ctx, m, stream, first+box.From, bins, raw.Bytes, read); err != nil {
				return err
			}
			for i, bin := range bins {
				sin, h := math.Sin(math.Pi*(float64(box.From+int64(i))+0.5)/float64(p.bins)), float64(real(bin))
				taper := sin * sin
				energy, tapers, peak = energy+h*h*taper*taper, tapers+taper*taper, max(peak, h*h*taper*taper)
				bins[i] = complex(float32(h*taper), 0)
			}
			return nil
		}
		if _, err := p.windower.measure(ctx, 0, tapered); err != nil {
			return err
		}
		if !(energy > leastFilling*peak*tapers) {
			continue
		}
		s, err := p.windower.spread(ctx)
		if err != nil {
			return err
		}
		p.take(s)
	}
	return nil
}

// take adds the echoes of one part, but for those that its taper could have made, or the scatter of its floor.
func (p *partEchoes) take(s spread) {
	p.floor = max(p.floor, s.floor)
	blurred := max(blurredSteps, s.delay(blurredSteps))
	for step := 0; step < len(s.shares); {
		octave, first := bits.Len64(uint64(s.delay(step))), step
		var sum, most float64
		for ; step < len(s.shares) && bits.Len64(uint64(s.delay(step))) == octave; step++ {
			if s.delay(step) <= blurred {
				first = step + 1
				continue
			}
			sum, most = sum+s.shares[step], max(most, s.shares[step])
		}
		const deviations = 12 // the steps are not independent
		if sum < leastPartEcho+deviations*s.floor*math.Sqrt(float64(step-first))/float64(len(s.shares)) {
			continue
		}
		last := step - 1
		for s.shares[first] < most/10 {
			first++
		}
		for s.shares[last] < most/10 {
			last--
		}
		found, known := recipe.Echo{Least: s.delay(first) * p.parts, Most: s.delay(last) * p.parts, Share: sum}, &p.octaves[octave]
		if known.Share > 0 {
			found = recipe.Echo{Least: min(found.Least, known.Least), Most: max(found.Most, known.Most), Share: max(sum, known.Share)}
		}
		*known = found
	}
}

// beyond returns what the parts' echoes have that some echoes of whole streams don't account for.
func (p *partEchoes) beyond(whole []recipe.Echo) (more []recipe.Echo) {
	for _, e := range p.octaves {
		var known float64
		for _, w := range whole {
			if w.Most >= e.Least-blurredSteps*p.parts && w.Least <= e.Most+blurredSteps*p.parts {
				known += w.Share
			}
		}
		if e.Share -= known; e.Share >= max(leastPartEcho, known/2) {
			more = append(more, e)
		}
	}
	return more
}
