package api

import (
	"fmt"
	"maps"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// RemakeRequest returns the request that makes a result again, to be kept for as long. It refuses if describe shows that
// a source is no longer what it was made from, as when the result was loaded from another cluster's dump.
func (s *Signal) RemakeRequest(describe func(signal.Ref) (Signal, error)) (JobRequest, error) {
	made := s.Made
	if made == nil {
		return JobRequest{}, errs.Invalid.Errorf("%s is a recording, which no job made: if rows are lost, %s", s.Ref(), Remedy(s.Ref(), false))
	}
	r, checksums := made.Request, map[signal.Ref]string{made.Input: made.InputChecksum}
	r.Input, r.Into, r.Key = made.Input.String(), s.Name, ""
	if made.Response.Name != "" {
		r.Response, checksums[made.Response] = made.Response.String(), made.ResponseChecksum
	}
	sources := map[signal.Ref]*Signal{}
	for ref, was := range checksums {
		now, err := describe(ref)
		if err != nil {
			return JobRequest{}, fmt.Errorf("%s can't be made again without %s: %w", s.Ref(), ref, err)
		} else if was != "" && now.Checksum != was {
			return JobRequest{}, errs.Conflict.Errorf("%s can't be made again, since it was made from %s with checksum %s, which now has %s", s.Ref(), ref, was, now.Checksum)
		}
		sources[ref] = &now
	}
	if err := s.CheckDescription(sources[made.Input], sources[made.Response]); err != nil {
		return JobRequest{}, err
	}
	r.Args = made.Args().ToFoldAgain(sources[made.Input].Meta, s.Meta)
	if !s.Expires.IsZero() {
		r.Keep = s.Expires.Sub(s.Created).Seconds()
	}
	if made.Release == "" { // 0.2.0 kept the whole request, as it was sent
		if r.Width, r.Placement, r.SecondCopy = 0, "", ""; 0 <= made.Result && made.Result < len(r.DMs) {
			r.DMs = r.DMs[made.Result:][:1]
		}
	}
	return r, nil
}

// CheckDescription refuses an input that is not described as it was when it gave the result s. response is nil if there was none.
// A checksum covers only samples, so it can't tell a recording from the loaded dump of its amendment.
//
// The request must give the result's own description again. That shows all of the input's
// but for its start and centre, which a selection can hide, and which the record therefore keeps.
func (s *Signal) CheckDescription(input, response *Signal) error {
	made := s.Made
	same := made.InputFreqMHz == 0 || made.InputFreqMHz == input.FreqMHz
	if start := input.RecordingStart(); start != nil && made.RecordingStart != nil {
		same = same && sameTime(*start, *made.RecordingStart)
	}
	var filter *signal.Meta
	if response != nil {
		filter = &response.Meta
	}
	// A request that does not resolve is refused, with the cause, by whatever runs it.
	if r, err := recipe.Resolve(made.Args().AsFolded(s.Meta), input.Meta, filter); err == nil {
		same = same && 0 <= made.Result && made.Result < len(r.Results) && sameDescription(r.Results[made.Result].Meta, s.Meta)
	}
	if !same {
		return errs.Conflict.Errorf("%s was made from %s with another description (frequency, bandwidth, sample rate, start or header): run a new job on the signal as it is now", s.Ref(), made.Input)
	}
	return nil
}

// sameDescription compares all that can be amended, allowing for rounding.
func sameDescription(a, b signal.Meta) bool {
	same := func(a, b float64) bool { return math.Abs(a-b) <= 1e-14*math.Abs(a) }
	return same(a.FreqMHz, b.FreqMHz) && same(a.BWMHz, b.BWMHz) && same(a.Rate, b.Rate) && sameTime(a.Start, b.Start) && maps.Equal(a.Header, b.Header)
}

func sameTime(a, b signal.Time) bool { return math.Abs(a.Sub(b)) < 1e-11 }
