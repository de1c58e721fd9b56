package service

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Tempo2Request says what a client must ask of tempo2, for a job that folds by an ephemeris.
// A repeat of a job gets that job's predictor, since its input may have grown or gone.
func (s *Service) Tempo2Request(ctx context.Context, caller api.Caller, request api.JobRequest) (api.Tempo2Request, error) {
	if request.IfStale {
		needed, err := s.tempo2Runs(ctx, caller, request)
		if err == nil {
			request.Par = needed.Par
			needed.Predictor = s.storedPredictor(ctx, caller, request)
		}
		return needed, err
	}
	var err error
	if request.Key, err = s.presentKey(ctx, caller, request); err != nil {
		return api.Tempo2Request{}, err
	}
	needed, failure := s.tempo2Runs(ctx, caller, request)
	earlier, err := s.jobOfKey(ctx, caller, request.Key)
	if errors.Is(err, errs.NotFound) {
		return needed, failure
	} else if err != nil {
		return needed, err
	}
	for _, args := range earlier.Request.EachPulsar() {
		was, again := earlier.Request, request
		if was.Args = args; polyco.SameModel(request.Par, was.Par) {
			again.Par = was.Par
		}
		if again.Predictor = was.Predictor; was.Predictor != "" && was.Same(again) {
			needed.Par, needed.Predictor = was.Par, was.Predictor
			return needed, nil
		}
	}
	return needed, failure
}

func (s *Service) tempo2Runs(ctx context.Context, caller api.Caller, request api.JobRequest) (needed api.Tempo2Request, err error) {
	input, err := s.Store.Peek(ctx, request.Input)
	if err == nil {
		err = s.Store.MayRead(ctx, caller, input.Signal)
	}
	if err != nil {
		return needed, err
	}
	meta := input.Meta
	if request.SoFar && input.Open {
		const lead = 300 // seconds that may be recorded before the job is submitted
		meta.Samples += int64(min(lead*meta.Rate, recipe.MaxLength/2))
	}
	model, attempts, err := recipe.Tempo2Request(request.Args, meta)
	if err != nil {
		return needed, err
	}
	return api.Tempo2Request{Attempt: attempts[0], Finer: attempts[1:], SpinHz: model.SpinHz()}, nil
}
