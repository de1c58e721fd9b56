package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// A sample is this many windows, of which each later result is compared with one.
const (
	windows       = 32
	windowSamples = 1 << 15
)

// Sample is parts of a result that passed its check. It checks repeats of the
// same job cheaply enough to keep up with a whole cluster.
type Sample struct {
	windows []window
	power   float64 // the mean square of all their numbers
}

type window struct {
	box    client.Box
	values []float32
}

// Sample runs a job on the observation, checks it, keeps parts of its last result, and drops them all.
func (s *Stored) Sample(ctx context.Context, c *client.Client, request client.JobRequest) (*Sample, error) {
	job, err := c.Run(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	sample, err := s.sampleOf(ctx, c, job)
	return sample, errors.Join(err, DropResults(ctx, c, job))
}

// sampleOf checks a job, and keeps parts of its last result.
func (s *Stored) sampleOf(ctx context.Context, c *client.Client, job client.Job) (*Sample, error) {
	if _, err := (Checker{Client: c, Generated: s}).Job(ctx, job); err != nil {
		return nil, err
	}
	return takeSample(ctx, c, lastResult(job))
}

func lastResult(job client.Job) api.JobResult { return job.Results[len(job.Results)-1] }

func takeSample(ctx context.Context, c *client.Client, result api.JobResult) (*Sample, error) {
	return takeWindows(ctx, c, result, windows)
}

func takeWindows(ctx context.Context, c *client.Client, result api.JobResult, windows int) (*Sample, error) {
	info, err := c.Info(ctx, versionOf(result))
	if err != nil {
		return nil, err
	}
	sample := &Sample{}
	for range windows {
		box := randomBox(info.Meta, windowSamples)
		values, err := readFloats(ctx, c, info.Signal, box)
		if err != nil {
			return nil, err
		}
		for _, v := range values {
			sample.power += float64(v) * float64(v) / float64(windows*len(values))
		}
		sample.windows = append(sample.windows, window{box, values})
	}
	return sample, nil
}

// randomBox returns up to n samples of a signal, from as few streams as have them.
func randomBox(m client.Meta, n int64) client.Box {
	length := min(n, m.Samples)
	streams, from := min(int(n/length), m.Streams()), rand.Int64N(m.Samples-length+1)
	return client.Box{Stream: rand.IntN(m.Streams() - streams + 1), Streams: streams, From: from, To: from + length}
}

func readFloats(ctx context.Context, c *client.Client, s client.Signal, box client.Box) ([]float32, error) {
	values := make([]float32, s.BoxBytes(box)/4)
	return values, c.Read(ctx, s, box, signal.As[byte](values))
}

// checkAll is Check with every window.
func (s *Sample) checkAll(ctx context.Context, c *client.Client, job client.Job) error {
	return errors.Join(s.matchesIn(ctx, c, job, s.windows), DropResults(ctx, c, job))
}

// Check compares a window of a job's last result with the sample, and drops them all.
func (s *Sample) Check(ctx context.Context, c *client.Client, job client.Job) error {
	if err := s.matchesIn(ctx, c, job, s.windows[rand.IntN(windows):][:1]); err != nil {
		return err
	}
	return DropResults(ctx, c, job)
}

func (s *Sample) matchesIn(ctx context.Context, c *client.Client, job client.Job, some []window) error {
	info, err := c.Info(ctx, versionOf(lastResult(job)))
	if err == nil {
		_, err = s.compare(ctx, c, info.Signal, some)
	}
	return err
}

// compare returns the largest relative error of a result in some of the sample's windows.
func (s *Sample) compare(ctx context.Context, c *client.Client, result client.Signal, some []window) (worst float64, err error) {
	tolerance := reference.Tolerance
	if result.Kind.Detected() {
		tolerance = reference.DetectedTolerance
	} else if result.Made != nil {
		tolerance = result.Made.Request.Tolerance()
	}
	for _, w := range some {
		got, err := readFloats(ctx, c, result, w.box)
		if err != nil {
			return 0, err
		}
		var wrong, norm float64
		for i, want := range w.values {
			difference := float64(got[i] - want)
			wrong, norm = wrong+difference*difference, norm+float64(want)*float64(want)
		}
		// A window in a padded end holds little, but has the rounding of the rest. Under a long sweep all of a result may be zero.
		off := math.Sqrt(wrong / max(norm, s.power*float64(len(got)), math.SmallestNonzeroFloat64))
		if !(off <= tolerance) {
			return 0, errs.Corrupt.Errorf("%s differs by %.1e from another result of the same request, in %+v", result.Ref(), off, w.box)
		}
		worst = max(worst, off)
	}
	return worst, nil
}
