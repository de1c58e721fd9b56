package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// mostWhole is the most input samples for which the reference computes a whole result unasked.
const mostWhole = 1 << 24

// Checker compares results with the float64 reference, in random patches of time
// and frequency. A result that has no patches is compared whole, or if it is large,
// with the result of another method.
type Checker struct {
	Client *client.Client
	// Generated, unless nil, is an input that is read from its generator and not
	// from the cluster, so that its ingest is checked as well.
	Generated *Stored
	Whole     bool // compare every sample, whatever that costs
}

// Job checks each result of a job, and returns the largest error.
func (k Checker) Job(ctx context.Context, job client.Job) (worst float64, err error) {
	for _, result := range job.Results {
		off, err := k.Result(ctx, versionOf(result))
		if err != nil {
			return 0, err
		}
		worst = max(worst, off)
	}
	return worst, nil
}

// Result checks a signal that a job made, and returns its relative error.
func (k Checker) Result(ctx context.Context, name string) (float64, error) {
	c := k.Client
	info, err := c.Info(ctx, name)
	if err != nil {
		return 0, err
	}
	if info.Made == nil {
		return 0, errs.Invalid.Errorf("%s was ingested, not computed, so it has no reference", name)
	}
	r, read, err := k.recipe(ctx, info.Made)
	if errors.Is(err, errs.Invalid) && !k.Whole { // the cluster runs a release with another definition
		return k.byOtherMethod(ctx, info)
	}
	if err != nil {
		return 0, err
	}
	if !k.Whole && !reference.HasPatches(r) && r.Args.Op == client.Dedisperse && r.Input.Samples*int64(r.Input.Streams()) > mostWhole {
		if off, err := k.byOtherMethod(ctx, info); !errors.Is(err, errs.Invalid) { // or else only one method can do it
			return off, err
		}
	}
	var report reference.Report
	if k.Whole || !reference.HasPatches(r) {
		report, err = reference.Verify(ctx, r, info.Made.Result, read[0], read[1], c.Reader(info.Signal))
	} else {
		report, err = reference.SpotCheck(ctx, r, info.Made.Result, read[0], read[1], c.Reader(info.Signal), rand.Uint64())
	}
	if err != nil {
		return 0, err
	}
	return report.RelL2, report.Err()
}

// recipe returns how a result was made, and the readers of its input and any response.
func (k Checker) recipe(ctx context.Context, made *api.Provenance) (_ *recipe.Recipe, read [2]reference.Reader, _ error) {
	input, err := k.Client.Info(ctx, made.Input.String())
	if err != nil {
		return nil, read, err
	}
	if read[0] = k.Client.Reader(input.Signal); k.Generated != nil && k.Generated.pulsar != nil && k.Generated.Name == input.Name {
		read[0] = k.Generated.pulsar.Read
	}
	var response *client.Meta
	if made.Response.Name != "" {
		info, err := k.Client.Info(ctx, made.Response.String())
		if err != nil {
			return nil, read, err
		}
		response, read[1] = &info.Meta, k.Client.Reader(info.Signal)
	}
	input.Samples = cmp.Or(made.Request.InputSamples, input.Samples)
	r, err := recipe.Resolve(made.Args(), input.Meta, response)
	if err == nil && input.HasGaps {
		err = r.SetGaps(k.Client.GapReader(input.Signal))
	}
	return r, read, err
}

// byOtherMethod makes a result again by a method that did not make it, and compares windows of the two.
func (k Checker) byOtherMethod(ctx context.Context, info client.SignalInfo) (worst float64, err error) {
	made, err := k.Client.Job(ctx, info.Made.Job)
	if err != nil {
		return 0, err
	}
	request := client.JobRequest{Args: info.Made.Request.Args, Input: info.Made.Input.String(), Method: method.Transpose}
	if made.Method == method.Transpose {
		request.Method = "blocks"
	}
	job, err := k.Client.Run(ctx, request, nil)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, DropResults(ctx, k.Client, job)) }()
	sample, err := takeSample(ctx, k.Client, job.Results[info.Made.Result])
	if err != nil {
		return 0, err
	}
	return sample.compare(ctx, k.Client, info.Signal, sample.windows)
}

func versionOf(result api.JobResult) string {
	return client.Ref{Name: result.Signal, Version: result.Version}.String()
}

// DropResults removes all that a job made.
func DropResults(ctx context.Context, c *client.Client, job client.Job) error {
	for _, result := range job.Results {
		if _, err := c.Purge(ctx, versionOf(result)); err != nil {
			return err
		}
	}
	return nil
}
