package upgrade

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// measureProfile notes how long a stretch a profile folded, and so how long its last sub-integration is.
// Format 1 did not keep that, so it is worked out from the job's inputs, if those still exist.
func (u *Upgrader) measureProfile(ctx context.Context, r *version.Record) error {
	if r.Kind != signal.Profile || r.Made == nil {
		return nil
	}
	var inputs [2]*signal.Meta
	for i, ref := range []signal.Ref{r.Made.Input, r.Made.Response} {
		if ref.Name == "" {
			continue
		}
		v, err := u.input(ctx, ref)
		if errors.Is(err, errs.NotFound) {
			return nil
		} else if err != nil {
			return err
		}
		inputs[i] = &v.Meta
	}
	// Finer channels, which that definition no longer gives, covered the same time to within a frame.
	args := r.Made.Args()
	args.Channels = min(args.Channels, inputs[0].NChan)
	// A request that this release refuses leaves the length unknown.
	if made, err := recipe.Resolve(args, *inputs[0], inputs[1]); err == nil {
		r.Folded = made.Results[r.Made.Result].Meta.Folded
	}
	return nil
}
