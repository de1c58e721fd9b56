package bench

import (
	"context"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// Check compares each result of a job on the observation with the float64
// reference, drops it, and returns the largest error. The reference reads the
// generator, not the cluster, so the ingest is checked as well. Unless whole,
// voltages are compared in random patches of time and frequency.
func (s *Stored) Check(ctx context.Context, c *client.Client, job client.Job, whole bool) (worst float64, err error) {
	recipe, err := recipe.Resolve(job.Request.Args, s.pulsar.Meta(), nil)
	if err != nil {
		return 0, err
	}
	for i, result := range job.Results {
		name := versionOf(result)
		info, err := c.Info(ctx, name)
		if err != nil {
			return 0, err
		}
		var report reference.Report
		if whole {
			report, err = reference.Verify(ctx, recipe, i, s.pulsar.Read, nil, c.Reader(info.Signal))
		} else {
			report, err = reference.SpotCheck(ctx, recipe, i, s.pulsar.Read, nil, c.Reader(info.Signal), rand.Uint64())
		}
		if err == nil {
			err = report.Err()
		}
		if err == nil {
			_, err = c.Purge(ctx, name)
		}
		if err != nil {
			return 0, err
		}
		worst = max(worst, report.RelL2)
	}
	return worst, nil
}

func versionOf(result api.JobResult) string {
	return client.Ref{Name: result.Signal, Version: result.Version}.String()
}
