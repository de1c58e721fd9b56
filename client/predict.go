package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/tempo2"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// prepare checks a request, and has tempo2 make the predictor of each pulsar that has only an ephemeris.
func (c *Client) prepare(ctx context.Context, r JobRequest) (JobRequest, error) {
	each := r.EachPulsar()
	if err := cmp.Or(finite(r), r.CheckPulsars()); err != nil || !slices.ContainsFunc(each, Args.NeedsPredictor) {
		return r, err
	}
	foldings := make([]recipe.Folding, len(each))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tempo2.AtOnce())
	for i := range each {
		own := r
		own.Args = each[i]
		group.Go(func() error {
			predicted, err := c.predict(ctx, own)
			foldings[i] = predicted.Folding()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return r, err
	}
	r.Args = r.WithFoldings(foldings...)
	return r, nil
}

// predict is prepare for one pulsar.
func (c *Client) predict(ctx context.Context, r JobRequest) (JobRequest, error) {
	if !r.NeedsPredictor() {
		return r, nil
	}
	needed, err := call[api.Tempo2Request](ctx, c, brief, post("/v1/tempo2", r))
	if err != nil {
		return r, err
	}
	if r.Par, r.Predictor = needed.Par, needed.Predictor; r.Predictor == "" {
		r.Predictor, err = tempo2.Predict(ctx, slices.Insert(needed.Finer, 0, needed.Attempt)...)
	}
	return r, err
}

// Timing ties a profile's phase bins to the time of day.
type Timing = recipe.Timing

// Timing returns the timing of a profile that a job folded.
func (c *Client) Timing(_ context.Context, s Signal) (*Timing, error) {
	if s.Made == nil || s.Made.Request.Output != s.Kind || s.Bins == 0 {
		return nil, errs.Invalid.Errorf("%s is not a profile that a job folded, so it has no phases with known times: use the result of dedisperse --output profile", s.Ref())
	}
	start := s.Made.InputStart
	if start == nil && s.Made.Request.Period != 0 {
		return nil, errs.Invalid.Errorf("the phase of %s counts from the start of %s, which release 0.2.0 did not record with it, and which had gone by the upgrade: fold the recording again", s.Ref(), s.Made.Input)
	}
	return recipe.NewTiming(s.Made.Args(), s.Meta, *cmp.Or(start, &s.Start))
}

// prepareSome makes the predictors of the first few of some requests, together, and returns how many it took.
// One that fails is left for its submission to report.
func (c *Client) prepareSome(ctx context.Context, requests []JobRequest) int {
	requests = requests[:min(len(requests), max(1, tempo2.AtOnce()/(1+len(requests[0].OtherPulsars))))]
	var group sync.WaitGroup
	for i, r := range requests {
		group.Go(func() {
			if prepared, err := c.prepare(ctx, r); err == nil {
				requests[i] = prepared
			}
		})
	}
	group.Wait()
	return len(requests)
}
