package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// RemakeRequest returns the request that makes a result again, with no expiry. It refuses if describe shows that
// a source is no longer what it was made from, as when the result was loaded from another cluster's dump. It describes each source once, the input first.
func (s *Signal) RemakeRequest(describe func(signal.Ref) (Signal, error)) (JobRequest, error) {
	made := s.Made
	if made == nil {
		return JobRequest{}, errs.Invalid.Errorf("%s is a recording, which no job made: if rows are lost, %s", s.Ref(), Remedy(s.Ref(), false))
	}
	r, checksums := made.Request, map[signal.Ref]string{made.Input: made.InputChecksum}
	r.Input, r.Into, r.Key, r.IfStale, r.Keep = made.Input.String(), s.Name, "", false, 0
	r.Label = s.Label()
	if made.Response.Name != "" {
		checksums[made.Response] = made.ResponseChecksum
	}
	sources := map[signal.Ref]*Signal{}
	for _, ref := range []signal.Ref{made.Input, made.Response} {
		was, isSource := checksums[ref]
		if !isSource || sources[ref] != nil {
			continue
		}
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
	if made.Response.Name != "" {
		r.SetSecondInput(made.Response)
	}
	if made.Release == "" { // 0.2.0 kept the whole request, as it was sent
		if r.Width, r.Placement, r.SecondCopy = 0, "", ""; 0 <= made.Result && made.Result < len(r.DMs) {
			if r.Edges == recipe.Pad { // the padding was that of the job's largest DM
				whole, err := recipe.Resolve(r.Args, sources[made.Input].Meta, metaOf(sources[made.Response]))
				if err != nil {
					return JobRequest{}, err
				}
				r.Length = whole.Length
			}
			r.DMs = r.DMs[made.Result:][:1]
		}
	}
	return r, nil
}

// CheckDescription refuses an input that is not described as it was when it gave the result s. response is nil if there was none.
// A checksum covers only samples, so it can't tell a recording from the loaded dump of its amendment.
//
// The request must give the result's own description again. The record keeps the input's start, and a digest of whatever else that would not show.
func (s *Signal) CheckDescription(input, response *Signal) error {
	made := s.Made
	same := slices.Contains(releasesWithoutDigest, made.Release) || made.InputDigest == HiddenDigest(made.Request.Args, input, response)
	if start := input.RecordingStart(); start != nil && made.RecordingStart != nil {
		same = same && sameTime(*start, *made.RecordingStart)
	}
	read := input.Meta
	read.Samples = cmp.Or(made.Request.InputSamples, read.Samples)
	// A request that does not resolve is refused, with the cause, by whatever runs it.
	if r, err := recipe.Resolve(made.Args().AsFolded(s.Meta), read, metaOf(response)); err == nil {
		same = same && 0 <= made.Result && made.Result < len(r.Results) && sameDescription(r.Results[made.Result].Meta, s.Meta)
		// Only this shows a profile's input's rate. Release 0.2.0 did not record it.
		same = same && (made.Release == "" || s.Folded == 0 || sameNumber(r.Results[made.Result].Meta.Folded, s.Folded))
	}
	if !same {
		return errs.Conflict.Errorf("%s was made from %s with another description (frequency, bandwidth, sample rate, start or header): run a new job on the signal as it is now", s.Ref(), made.Input)
	}
	for _, source := range []*Signal{input, cmp.Or(response, input)} {
		// Loads and copies keep the times. A cluster never uses a number again, so a result that was made in this one needs no clock.
		if s.Maker == "" && source.Created.After(s.Created) {
			return s.CheckStandIn(source.Ref(), input, response)
		}
	}
	return nil
}

// CheckStandIn is for a source that has the name and number of one of the result's, and is not that very version.
// It refuses unless the result's record is enough for CheckDescription to tell any difference.
func (s *Signal) CheckStandIn(source signal.Ref, input, response *Signal) error {
	made := s.Made
	hidesRate := made.Release == "" && s.Kind == signal.Profile
	if !slices.Contains(releasesWithoutDigest, made.Release) || HiddenDigest(made.Request.Args, input, response) == "" && !hidesRate {
		return nil
	}
	return errs.Conflict.Errorf("%s was made from another version than the present %s, and its release recorded too little to show that the two have one description: "+
		"run a new job on the signal as it is now", s.Ref(), source)
}

func metaOf(s *Signal) *signal.Meta {
	if s == nil {
		return nil
	}
	return &s.Meta
}

var releasesWithoutDigest = []string{"", "0.3.0.dev0", "0.3.0", "0.4.0.dev0"}

// HiddenDigest identifies the descriptions of a job's inputs. It is empty if the result's own shows them, so that earlier commands can load most dumps.
func HiddenDigest(args recipe.Args, input, response *Signal) string {
	joined := input.IsJoin() && !input.IsAmendment()
	hidesRate := args.Output == signal.Profile && (args.Turns != 0 || args.Duration != 0)
	if args.Band == "" && !hidesRate && input.Dedispersed == nil && !joined && response == nil {
		return ""
	}
	digest := xxh3.New()
	for _, s := range []*Signal{input, cmp.Or(response, input)} {
		fmt.Fprintln(digest, s.FreqMHz, s.BWMHz, s.Rate)
		if d := s.Dedispersed; d != nil {
			fmt.Fprintln(digest, d.DM, d.ReferenceMHz, d.Constant)
		}
	}
	if joined {
		for _, m := range input.Members {
			fmt.Fprintln(digest, m.Checksum, m.Channel, m.First, m.Flipped)
		}
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// HasInputsRows reports whether a version has the rows that the job read, as far as its checksum can tell. A recording may have grown since.
func (p *Provenance) HasInputsRows(input *Signal) bool {
	soFar := p.Request.InputSamples
	return p.InputChecksum == "" || input.Checksum == p.InputChecksum || 0 < soFar && soFar < input.Samples
}

// sameDescription compares all that can be amended, allowing for rounding.
func sameDescription(a, b signal.Meta) bool {
	return sameNumber(a.FreqMHz, b.FreqMHz) && sameNumber(a.BWMHz, b.BWMHz) && sameNumber(a.Rate, b.Rate) && sameTime(a.Start, b.Start) && maps.Equal(a.Header, b.Header)
}

func sameNumber(a, b float64) bool { return math.Abs(a-b) <= 1e-14*math.Abs(a) }

func sameTime(a, b signal.Time) bool { return math.Abs(a.Sub(b)) < 1e-11 }
