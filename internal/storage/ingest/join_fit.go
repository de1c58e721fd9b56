package ingest

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// Headers give frequencies to the hertz and times to the nanosecond, and each of two may be rounded.
	roundedMHz, roundedSeconds = 1.001e-6, 1.001e-9
	// A join that is this many times as wide or long as what was recorded has a wrong header, or is of several observations.
	widest, longest = 64, 11
)

// fitTogether describes the join of some recordings, in any order, or says why they don't fit.
// Invariant: the members are in order of channel, share none, and reach each of the join's four edges.
func fitTogether(members []api.Signal) (join api.Signal, err error) {
	for _, m := range members {
		if err := cmp.Or(checkJoinable(m), checkAlike(members[0], m)); err != nil {
			return join, err
		}
	}
	// The join is lower sideband, with its channels from the top down, only if all its members are.
	sideband := -1.0
	if slices.ContainsFunc(members, func(m api.Signal) bool { return m.BWMHz > 0 }) {
		sideband = 1
	}
	edge := func(m api.Signal) float64 { return sideband*m.FreqMHz - math.Abs(m.BWMHz)/2 }
	members = slices.SortedStableFunc(slices.Values(members), func(a, b api.Signal) int { return cmp.Compare(edge(a), edge(b)) })
	first, earliest := members[0], slices.MinFunc(members, func(a, b api.Signal) int { return cmp.Compare(a.Start.Sub(b.Start), 0) })
	width, channels, samples := math.Abs(first.ChannelBW()), 0, int64(0)
	for _, m := range members {
		channels, samples = channels+m.NChan, max(samples, m.Samples)
	}
	join.Meta = first.Meta
	join.NChan, join.Samples, join.Start = 0, 0, earliest.Start
	for i, m := range members {
		offset, late := edge(m)-edge(first), m.Start.Sub(join.Start)
		if offset > widest*width*float64(channels) {
			return join, errs.Invalid.Errorf("%s is at %.10g MHz and %s at %.10g MHz, so nearly all of the join would be a gap: if one is wrong, amend its --freq", first.Ref(), first.FreqMHz, m.Ref(), m.FreqMHz)
		} else if late*join.Rate+float64(m.Samples) > longest*float64(samples) {
			return join, errs.Invalid.Errorf("%s starts at %s, %g s after %s, so nearly all of the join would be a gap: if one is wrong, amend its --start", m.Ref(), m.Start, late, earliest.Ref())
		}
		placed := m.AsMember()
		placed.Channel, placed.First, placed.Flipped = int(math.Round(offset/width)), int64(math.Round(late*join.Rate)), m.BWMHz*sideband < 0
		astray, nearest := offset-float64(placed.Channel)*width, join.Start.AddSamples(placed.First, join.Rate)
		switch tolerance := min(roundedMHz, width/1000); {
		case offset < float64(join.NChan)*width-tolerance:
			return join, errs.Invalid.Errorf("the bands of %s and %s overlap, at %.10g and %.10g MHz: give each band once, or if one is wrong, amend its --freq", members[i-1].Ref(), m.Ref(), members[i-1].FreqMHz, m.FreqMHz)
		case math.Abs(astray) > tolerance:
			return join, errs.Invalid.Errorf("the channels of %s lie %.3g MHz off the frequency grid of %s, whose channels are %.10g MHz wide: if its frequency is only rounded, amend it with --freq %.12g",
				m.Ref(), math.Abs(astray), first.Ref(), width, m.FreqMHz-sideband*astray)
		case math.Abs(nearest.Sub(m.Start)) > roundedSeconds:
			return join, errs.Invalid.Errorf("%s starts at %s, between two samples of %s: if its time is only rounded, amend it with --start %s", m.Ref(), m.Start, earliest.Ref(), nearest)
		case placed.Flipped && m.Mirrored():
			return join, errs.Invalid.Errorf("%s has another sideband than the join, and can't be conjugated, since it holds its channels' mirror images", m.Ref())
		}
		if placed.Flipped && join.Coding.Plain().Bits == 8 {
			join.Coding.Bits = 16 // -128 has no negative in 8
		}
		join.Members, join.NChan, join.Samples = append(join.Members, placed), placed.Channel+m.NChan, max(join.Samples, placed.First+m.Samples)
	}
	if len(members) > 1 {
		join.BWMHz = sideband * width * float64(join.NChan)
		join.FreqMHz = sideband*edge(first) + join.BWMHz/2
	}
	if join.VersionsRead() > api.MaxMembers {
		return join, errTooManyMembers
	}
	join.Header, err = sharedHeader(members)
	return join, cmp.Or(err, checkIngest(api.IngestRequest{Name: first.Name, Source: first.Checksum, Meta: join.Meta}, maxHeaderBytes))
}

func isRecordedVoltage(s api.Signal) bool {
	return s.Made == nil && s.Kind == signal.Voltage && s.Dedispersed == nil && !s.FromDetected()
}

// checkJoinable refuses all but a closed recording of voltages with a band.
func checkJoinable(m api.Signal) error {
	switch {
	case m.Open:
		return errs.Invalid.Errorf("%s is still being ingested: finish the ingest, or close it", m.Ref())
	case !isRecordedVoltage(m):
		return errs.Invalid.Errorf("%s has been processed, and only recorded voltages can be joined: join the recordings, and run the job on that", m.Ref())
	case m.FreqMHz <= 0 || m.BWMHz == 0:
		return errs.Invalid.Errorf("%s does not give its band: amend it with --freq and --bw", m.Ref())
	case m.Samples == 0:
		return errs.Invalid.Errorf("%s has no samples: leave it out", m.Ref())
	}
	return nil
}

// checkAlike refuses two members whose channels are not of one kind.
func checkAlike(a, b api.Signal) error {
	differ := func(what string, ofA, ofB any) error {
		return errs.Invalid.Errorf("%s and %s differ in %s, %v and %v, so they can't be joined", a.Ref(), b.Ref(), what, ofA, ofB)
	}
	switch widthA, widthB := math.Abs(a.ChannelBW()), math.Abs(b.ChannelBW()); {
	case a.NPol != b.NPol:
		return differ("their number of polarisations", a.NPol, b.NPol)
	case a.Coding.Complex != b.Coding.Complex:
		return differ("whether their samples are complex", a.Coding.Complex, b.Coding.Complex)
	case !sameButForRounding(widthA, widthB):
		return differ("their channels' width in MHz", widthA, widthB)
	case !sameButForRounding(a.Rate, b.Rate):
		return differ("their sample rate in Hz", a.Rate, b.Rate)
	case a.Coding.Bits != b.Coding.Bits:
		return differ("the bits of their sample coding", a.Coding.Bits, b.Coding.Bits)
	case !slices.Equal(a.Coding.Levels, b.Coding.Levels):
		return differ("the levels of their sample coding, which begin", a.Coding.Levels[:min(4, len(a.Coding.Levels))], b.Coding.Levels[:min(4, len(b.Coding.Levels))])
	}
	return nil
}
