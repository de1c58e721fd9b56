package service

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Planning is outside the budget for tasks, and that of many DMs, channels or sub-integrations takes seconds and up to a few hundred MiB.
// So a node has planningTurns for such requests, and the largest take them all. Small searches
// are planned in milliseconds, and have as many turns of their own. Other requests never wait.
const (
	planningTurns = 4
	// A request needs a turn if it has more than either of these.
	fewDMs, fewChirps = 16, 1 << 16
	// It needs another for so many channels, or so many channels times DMs.
	channelsPerTurn, chirpsPerTurn = 1 << 17, 1 << 20
	// The same holds for the sub-integrations of --turns, whose edges are listed.
	fewSubints, subintsPerTurn = 1 << 16, 1 << 20
	// A search is small with fewChirps, and up to so many samples times DMs.
	smallSearch = 1 << 36
)

// awaitPlanning waits until the node has room to plan a request.
func (s *Service) awaitPlanning(ctx context.Context, args recipe.Args, input signal.Meta) (done func(), _ error) {
	dms := len(args.Canonical().DMs)
	chirps := max(1, dms) * input.NChan
	subints := min(args.MostTurnSubints(input), recipe.MaxTurnSubints)
	if dms <= fewDMs && chirps <= fewChirps && subints <= fewSubints || chirps > recipe.MaxChirps { // the last is refused at once
		return func() {}, nil
	}
	line := s.planning
	if 0 < chirps && chirps <= fewChirps && subints <= fewSubints && input.Samples <= smallSearch/int64(chirps) {
		line = s.planningSmall
	}
	turns := int64(min(1+max(input.NChan/channelsPerTurn, chirps/chirpsPerTurn, int(subints)/subintsPerTurn), planningTurns))
	return func() { line.Release(turns) }, line.Acquire(ctx, turns)
}

// RemakeRequest is the result's own. That works the job out again, and so waits for a turn to plan it.
func (s *Service) RemakeRequest(ctx context.Context, result *api.Signal, describe func(signal.Ref) (api.Signal, error)) (api.JobRequest, error) {
	if err := s.checkRulesKept(ctx, result); err != nil {
		return api.JobRequest{}, err
	}
	planned := func() {}
	defer func() { planned() }()
	return result.RemakeRequest(func(source signal.Ref) (api.Signal, error) {
		sig, err := describe(source)
		if err != nil || source != result.Made.Input {
			return sig, err
		}
		done, err := s.awaitPlanning(ctx, result.Made.Request.Args, sig.Meta)
		if err == nil {
			planned = done
		}
		return sig, err
	})
}

// CheckDescription is that of a result with no response, in a turn at planning.
func (s *Service) CheckDescription(ctx context.Context, result, input *api.Signal) error {
	planned, err := s.awaitPlanning(ctx, result.Made.Request.Args, input.Meta)
	if err != nil {
		return err
	}
	defer planned()
	return result.CheckDescription(input, nil)
}
