package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// Verify works out again, on this machine and in float64, the result of the job
// that made s, by the definition that made it, and compares every sample. A wrong result is not an error here:
// see Report.Err.
func (c *Client) Verify(ctx context.Context, s Signal) (Report, error) {
	if s.Made == nil {
		return Report{}, errs.Invalid.Errorf("%s was ingested, not computed, so it has no reference: `chirpdb check` tests its checksums", s.Ref())
	}
	source := func(ref Ref, checksum string) (SignalInfo, error) {
		info, err := c.Info(ctx, ref.String())
		if errors.Is(err, errs.NotFound) {
			err = errs.NotFound.Errorf("%s cannot be verified, since it was made from %s, which has been dropped", s.Ref(), ref)
		}
		if err == nil && checksum != "" && info.Checksum != checksum {
			err = errs.Conflict.Errorf("%s cannot be verified, since it was made from %s with checksum %s, which now has %s", s.Ref(), ref, checksum, info.Checksum)
		}
		return info, err
	}
	input, err := source(s.Made.Input, s.Made.InputChecksum)
	gaps := c.GapReader(input.Signal)
	if soFar, all := s.Made.Request.InputSamples, gaps; soFar > 0 && s.Made.HasInputsRows(&input.Signal) {
		input.Samples, err = soFar, nil // the checksum was that of the beginning
		gaps = func(ctx context.Context, box Box) ([]Gap, error) { return all(ctx, box.Clip(0, soFar)) }
	}
	if err != nil {
		return Report{}, err
	}
	var filter *Signal
	var responseMeta *Meta
	var readResponse reference.Reader
	if s.Made.Response.Name != "" {
		response, err := source(s.Made.Response, s.Made.ResponseChecksum)
		if err != nil {
			return Report{}, err
		}
		filter, responseMeta, readResponse = &response.Signal, &response.Meta, c.Reader(response.Signal)
	}
	if err := s.CheckDescription(&input.Signal, filter); err != nil {
		return Report{}, err
	}
	recipe, err := recipe.Resolve(s.Made.Args().AsFolded(s.Meta), input.Meta, responseMeta)
	if err == nil && input.HasGaps {
		err = recipe.SetGaps(gaps)
	}
	if err != nil {
		return Report{}, fmt.Errorf("%s cannot be verified: %w", s.Ref(), err)
	}
	if want := recipe.Results[s.Made.Result].Meta; want.Samples != s.Samples || want.Streams() != s.Streams() {
		return Report{}, errs.Corrupt.Errorf("%s has %d streams of %d samples, and the reference has %d of %d",
			s.Ref(), s.Streams(), s.Samples, want.Streams(), want.Samples)
	}
	for _, ref := range []Ref{s.Ref(), s.Made.Input, s.Made.Response} {
		if ref.Name == "" {
			continue
		}
		var release func()
		if ctx, release, err = c.Hold(ctx, ref); err != nil {
			return Report{}, err
		}
		defer release()
	}
	recipe.InputWeights = input.HoldsWeights()
	return reference.VerifyWithGaps(ctx, recipe, s.Made.Result, c.Reader(input.Signal), readResponse, c.Reader(s), c.GapReader(s))
}
