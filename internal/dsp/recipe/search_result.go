package recipe

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// intervalKey gives, in the header of a search's result, the seconds in each sample that was searched.
const intervalKey = "SEARCH_INTERVAL"

// result describes what a search stores, given the samples of a filterbank that were selected.
func (s *PulseSearch) result(kind signal.Kind, m signal.Meta, from, to int64) Result {
	m.Kind, m.Start, m.Dedispersed = kind, m.Start.AddSamples(from, m.Rate), nil
	m.Header = withKey(m.Header, intervalKey, strconv.FormatFloat(s.Interval, 'g', -1, 64))
	delete(m.Header, "STATE")
	m.NChan, m.Samples = len(s.DMs), to-from
	if kind == signal.Pulses { // its rate is such that it lasts as long as what was searched
		m.NChan, m.Samples, m.Rate = signal.PulseStreams, int64(s.Most), m.Rate*float64(s.Most)/float64(to-from)
	}
	return Result{Meta: m, Samples: m.Samples}
}

// Searched describes the search that made a stored result.
type Searched struct {
	// Filterbank describes the power that was searched, over the time that the result covers.
	Filterbank signal.Meta
	DMs        []float64
	// ReferenceMHz is the frequency at which a table times its pulses.
	ReferenceMHz float64
}

// Searched is for the arguments that a search recorded with a result, and is given that result.
func (a Args) Searched(m signal.Meta) (s Searched, err error) {
	interval, _ := strconv.ParseFloat(m.Header[intervalKey], 64)
	if a, err = a.settle(); err == nil && a.Op == Search {
		s.DMs, err = a.trials()
	}
	if streams := map[signal.Kind]int{signal.Pulses: signal.PulseStreams, signal.Series: len(s.DMs)}; len(s.DMs) == 0 || !positive(interval) || a.Channels < 1 || m.Streams() != streams[m.Kind] {
		return s, cmp.Or(err, errs.Invalid.Errorf("the signal's description is not that of a search's result"))
	}
	m.Kind, m.NChan, m.Samples, m.Rate = signal.Filterbank, a.Channels, int64(math.Round(m.Seconds()/interval)), 1/interval
	s.Filterbank, a.Reference = m, cmp.Or(a.Reference, Band)
	s.ReferenceMHz, err = a.referenceMHz(m)
	return s, err
}

// Unlisted says what a search found and did not list.
type Unlisted struct {
	// Full says that there were more pulses than the table has room for.
	Full bool `json:"full"`
	// CrowdedBlocks counts the blocks, of each batch of DMs, that had more candidates than are sifted.
	CrowdedBlocks int64 `json:"crowded_blocks"`
	// Rejected counts the candidates that were taken for interference. One burst of it can give many.
	Rejected int64 `json:"rejected"`
	// Unseen lists the stretches in which a pulse may have been missed, as FROM:TO in seconds from the table's start. If they are many,
	// the nearest are joined. UnseenSeconds is how long they were before that.
	Unseen        string  `json:"unseen,omitempty"`
	UnseenSeconds float64 `json:"unseen_seconds,omitempty"`
	// Warning puts the first two in words. It is empty if the search met no limit.
	Warning string `json:"warning,omitempty"`
}

// Warn sets the Warning, given the table's room.
func (u *Unlisted) Warn(most int) {
	var limits []string
	if u.Full {
		limits = append(limits, fmt.Sprintf("the table met its limit of %d pulses, and leaves out fainter ones: raise --most or --sigma", most))
	}
	if u.CrowdedBlocks > 0 {
		limits = append(limits, fmt.Sprintf("%d blocks of %d samples met the limit of %d pulses, or of %d rejected candidates, so fainter pulses there may be missing: raise --sigma, use a smaller --average, or leave out interference",
			u.CrowdedBlocks, SearchBlock, MostInBlock, MostRejected))
	}
	u.Warning = strings.Join(limits, "; ")
}
