package recipe

import (
	"fmt"
	"maps"
	"math"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Polarimetry asks to undo Faraday rotation, and before that the differences between the two feeds.
// Each list has one value for all the stored signal's channels, or one for each.
type Polarimetry struct {
	RM        float64   `json:"rm,omitempty" for:"dedisperse filter" help:"undo Faraday rotation by this rotation [measure], in rad/m^2"`
	FeedGain  []float64 `json:"feed_gain,omitempty" for:"dedisperse filter" help:"first divide the second polarisation's voltages by these [gains]: one, or one for each recorded channel"`
	FeedPhase []float64 `json:"feed_phase,omitempty" for:"dedisperse filter" help:"first take these [degrees] from the second polarisation's phase on the sky"`
	FeedDelay []float64 `json:"feed_delay,omitempty" for:"dedisperse filter" help:"first undo a delay of the second polarisation by these [nanoseconds]"`
	// ZeroRM says that an RM of 0 was given, which puts back the rotation that an earlier job removed.
	ZeroRM bool `json:"zero_rm,omitempty"`
}

func (p Polarimetry) mendsFeeds() bool { return len(p.FeedGain)+len(p.FeedPhase)+len(p.FeedDelay) > 0 }

func (p Polarimetry) isEmpty() bool { return p.RM == 0 && !p.ZeroRM && !p.mendsFeeds() }

// remaining returns what is still to be undone in a signal, and the header that it then has. Like a DM, the options
// describe the recording, so what an earlier job has undone is not undone again.
func (p Polarimetry) remaining(in signal.Meta) (_ Polarimetry, header map[string]string, _ error) {
	header = map[string]string{}
	maps.Copy(header, in.Header)
	phases := len(p.FeedPhase)
	for _, o := range []struct {
		option, key string
		values      *[]float64
	}{{"--feed-gain", signal.RemovedGainKey, &p.FeedGain}, {"--feed-phase", signal.RemovedPhaseKey, &p.FeedPhase}, {"--feed-delay", signal.RemovedDelayKey, &p.FeedDelay}} {
		switch done := in.Header[o.key]; {
		case len(*o.values) == 0:
		case done == "":
			header[o.key] = summary(*o.values)
		case done == summary(*o.values):
			*o.values = nil
		default:
			return p, nil, errs.Invalid.Errorf("the signal was made with another %s (its %s is %.40s): leave that option out, or use the recording", o.option, o.key, done)
		}
	}
	if len(p.FeedPhase) == 0 && len(p.FeedDelay) > 0 { // their number says at which frequencies a delay leaves the phase alone
		p.FeedPhase = make([]float64, phases)
	}
	if p.mendsFeeds() && in.RemovedRM() != 0 && !in.CircularFeeds() {
		return p, nil, errs.Invalid.Errorf("the feeds' options must be undone before the rotation, and the signal was made with --rm %g: leave them out, or use the recording", in.RemovedRM())
	}
	if p.RM != 0 {
		header[signal.RemovedRMKey] = strconv.FormatFloat(p.RM, 'g', -1, 64)
		p.RM -= in.RemovedRM()
	} else if p.ZeroRM {
		delete(header, signal.RemovedRMKey)
		p.RM = -in.RemovedRM()
	}
	if p.RM != 0 {
		return p, header, checkFeeds(in)
	}
	return p, header, nil
}

// summary stands for some values in a header, which has no room for thousands.
func summary(values []float64) string {
	if len(values) == 1 {
		return strconv.FormatFloat(values[0], 'g', -1, 64)
	}
	return fmt.Sprintf("list-%016x", xxh3.HashString(fmt.Sprint(values)))
}

// checkFeeds refuses a signal whose header leaves in doubt how its feeds see a rotation.
func checkFeeds(in signal.Meta) error {
	if !in.LinearFeeds() && !in.CircularFeeds() {
		return errs.Invalid.Errorf("--rm must know whether the feeds are linear or circular, and the header's FD_POLN is %.20q: run `chirpdb amend` with --header FD_POLN=LIN or FD_POLN=CIRC", in.Header["FD_POLN"])
	}
	text := in.Header["FD_HAND"]
	if hand, _ := strconv.ParseFloat(text, 64); text != "" && math.Abs(hand) != 1 {
		return errs.Invalid.Errorf("--rm must know the order of the feeds, and the header's FD_HAND is %.20q: run `chirpdb amend` with --header FD_HAND=1 or FD_HAND=-1", text)
	}
	return nil
}
