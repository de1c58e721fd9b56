package format

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Trial turns the export of a search's series into that of one of them, for a .dat.
func (x Export) Trial(s recipe.Searched, trial int) Export {
	read := x.Read
	x.Read = func(ctx context.Context, box signal.Box, dst []byte) error {
		return read(ctx, box.Moved(trial, 0), dst)
	}
	if weights := x.Weights; weights != nil {
		x.Weights = func(ctx context.Context, box signal.Box, dst []float32) error {
			return weights(ctx, box.Moved(trial, 0), dst)
		}
	}
	if gaps := x.Gaps; gaps != nil {
		x.Gaps = func(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
			found, err := gaps(ctx, box.Moved(trial, 0))
			for i := range found {
				found[i].Stream -= trial
			}
			return found, err
		}
	}
	x.Meta.Kind, x.Meta.NChan, x.summedChannels = signal.Filterbank, 1, s.Filterbank.NChan
	x.Meta.Dedispersed = &signal.Dedispersion{DM: s.DMs[trial], Constant: recipe.DispersionConstant}
	return x
}

// TrialPaths returns a name for each DM's file as PRESTO would have it: NAME_DM12.50.dat for NAME.dat.
func TrialPaths(path string, dms []float64) (paths []string) {
	extension, places := filepath.Ext(path), dmPlaces(dms)
	for _, dm := range dms {
		paths = append(paths, fmt.Sprintf("%s_DM%.*f%s", strings.TrimSuffix(path, extension), places, dm, extension))
	}
	return paths
}
