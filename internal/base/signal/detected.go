package signal

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// DetectedKey marks, in its header, a complex signal that was made from detected
// power, so that it is never mistaken for voltages. Its value is the Kind that an
// inverse transform would give back, or "1" if there is none.
const DetectedKey = "FROM_DETECTED"

// SkySignKey is "1" in the header of four products whose last has the sign that it
// has on the sky, whatever the sideband. The name and meaning are PSRFITS's.
const SkySignKey = "BE_DCC"

// Detected reports whether samples of this kind are powers.
func (k Kind) Detected() bool { return k == Filterbank || k == Profile }

// FromDetected reports whether the signal is detected power, or a transform of it.
func (m Meta) FromDetected() bool { return m.Kind.Detected() || m.Header[DetectedKey] != "" }

// PowerPols returns how many of a channel's streams, from its first, add up to
// its total power. Of four products the last two are cross terms, and of Stokes
// parameters the first is the total already.
func (m Meta) PowerPols() int {
	switch {
	case !m.Kind.Detected():
		return m.NPol
	case m.Header["STATE"] == "Stokes":
		return 1
	}
	return min(m.NPol, 2)
}

// CircularFeeds reports whether the header says that the two polarisations are circular ones.
func (m Meta) CircularFeeds() bool { return strings.HasPrefix(m.feeds(), "CIRC") }

// LinearFeeds reports whether it says that they are linear ones. It may say neither.
func (m Meta) LinearFeeds() bool { return strings.HasPrefix(m.feeds(), "LIN") }

// KnowsStokes reports whether four products give the Stokes parameters: they are those, or the feeds are known.
func (m Meta) KnowsStokes() bool {
	return m.Header["STATE"] == "Stokes" || m.LinearFeeds() || m.CircularFeeds()
}

// PlainFeedAngle returns the FD_SANG of a header that has none: that at which PSRCHIVE turns nothing.
func (m Meta) PlainFeedAngle() float64 {
	if m.CircularFeeds() {
		return 0
	}
	return 45
}

func (m Meta) feeds() string { return strings.ToUpper(cmp.Or(m.Header["FD_POLN"], m.Header["BASIS"])) }

// These keys of a header record the differences between the feeds that jobs have undone.
const (
	RemovedGainKey  = "FEED_GAIN_REMOVED"
	RemovedPhaseKey = "FEED_PHASE_REMOVED"
	RemovedDelayKey = "FEED_DELAY_REMOVED"
)

// RemovedRMKey has, in a header, the rotation measure that jobs have undone, in rad/m^2.
const RemovedRMKey = "RM_REMOVED"

// RemovedRM returns that, or 0.
func (m Meta) RemovedRM() float64 {
	rm, _ := strconv.ParseFloat(m.Header[RemovedRMKey], 64) // 0 if there is none
	if math.IsNaN(rm - rm) {
		return 0
	}
	return rm
}

// listSummary is what a job records of a feed's option that had a value for each channel.
var listSummary = regexp.MustCompile(`^list-[0-9a-f]{16}$`)

// CheckRemovals refuses a header with a value for one of those keys that no job could have recorded.
func (m Meta) CheckRemovals() error {
	for _, key := range []string{RemovedRMKey, RemovedGainKey, RemovedPhaseKey, RemovedDelayKey} {
		text := m.Header[key]
		if text == "" || key != RemovedRMKey && listSummary.MatchString(text) {
			continue
		}
		if v, err := strconv.ParseFloat(text, 64); err != nil || math.IsNaN(v-v) {
			return errs.Invalid.Errorf("the header's %s is %.40q, but must be a finite number: give --header %s=NUMBER to ingest or amend, or no number if nothing was removed", key, text, key)
		}
	}
	return nil
}
