package service

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Tempo2Request says what a client must ask of tempo2, for a job that folds by an ephemeris.
func (s *Service) Tempo2Request(ctx context.Context, caller api.Caller, request api.JobRequest) (needed api.Tempo2Request, err error) {
	input, err := s.Store.Peek(ctx, request.Input)
	if err == nil {
		err = s.Store.MayRead(ctx, caller, input.Signal)
	}
	if err != nil {
		return needed, err
	}
	runs, err := recipe.Tempo2Request(request.Args, input.Meta)
	if err != nil {
		return needed, err
	}
	if needed.Pred = runs[0]; len(runs) > 1 {
		needed.AfterLeap = runs[1]
	}
	ephemeris, err := polyco.ParseEphemeris(request.Par)
	needed.SpinHz = ephemeris.SpinHz()
	return needed, err
}
