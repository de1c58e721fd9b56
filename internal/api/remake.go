package api

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// RemakeRequest returns the request that makes a result again, to be kept for as long. It refuses if describe shows that
// a source is no longer what it was made from, as when the result was loaded from another cluster's dump.
func (s *Signal) RemakeRequest(describe func(signal.Ref) (Signal, error)) (JobRequest, error) {
	made := s.Made
	if made == nil {
		return JobRequest{}, errs.Invalid.Errorf("%s is a recording, which no job made: if rows are lost, %s", s.Ref(), Remedy(s.Ref(), false))
	}
	r, checksums := made.Request, map[signal.Ref]string{made.Input: made.InputChecksum}
	r.Args, r.Input, r.Into, r.Key = made.Args().AsFolded(s.Meta), made.Input.String(), s.Name, ""
	if made.Response.Name != "" {
		r.Response, checksums[made.Response] = made.Response.String(), made.ResponseChecksum
	}
	for ref, was := range checksums {
		if now, err := describe(ref); err != nil {
			return JobRequest{}, fmt.Errorf("%s can't be made again without %s: %w", s.Ref(), ref, err)
		} else if was != "" && now.Checksum != was {
			return JobRequest{}, errs.Conflict.Errorf("%s can't be made again, since it was made from %s with checksum %s, which now has %s", s.Ref(), ref, was, now.Checksum)
		}
	}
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
