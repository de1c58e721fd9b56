package bench

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/reference"
)

// A sample is this many windows, of which each later result is compared with one.
const (
	windows       = 32
	windowSamples = 1 << 15
)

// Sample is parts of a voltage result that passed the reference. It checks
// repeats of the same job cheaply enough to keep up with a whole cluster.
type Sample struct {
	boxes []client.Box
	data  [][]byte
}

// Sample runs a job on the observation, checks it, and keeps parts of its result.
func (s *Stored) Sample(ctx context.Context, c *client.Client, request client.JobRequest) (*Sample, error) {
	job, err := c.Run(ctx, request, nil)
	if err != nil {
		return nil, err
	}
	info, err := c.Info(ctx, versionOf(job.JobResult))
	if err != nil {
		return nil, err
	}
	sample := &Sample{}
	for range windows {
		from := rand.Int64N(info.Samples - windowSamples)
		box := info.Range(from, from+windowSamples)
		data := make([]byte, info.BoxBytes(box))
		if err := c.Read(ctx, info.Signal, box, data); err != nil {
			return nil, err
		}
		sample.boxes, sample.data = append(sample.boxes, box), append(sample.data, data)
	}
	_, err = s.Check(ctx, c, job, false)
	return sample, err
}

// Check compares a window of a job's first result with the sample, and drops them all.
func (s *Sample) Check(ctx context.Context, c *client.Client, job client.Job) error {
	info, err := c.Info(ctx, versionOf(job.JobResult))
	if err != nil {
		return err
	}
	i := rand.IntN(windows)
	got := make([]byte, len(s.data[i]))
	if err := c.Read(ctx, info.Signal, s.boxes[i], got); err != nil {
		return err
	}
	var wrong, norm float64
	for j, want := range signal.As[float32](s.data[i]) {
		difference := float64(signal.As[float32](got)[j] - want)
		wrong, norm = wrong+difference*difference, norm+float64(want)*float64(want)
	}
	if off := math.Sqrt(wrong / norm); !(off <= reference.Tolerance) {
		return errs.Corrupt.Errorf("job %s differs by %.1e from an earlier one, in %+v", job.ID, off, s.boxes[i])
	}
	return dropResults(ctx, c, job)
}

func dropResults(ctx context.Context, c *client.Client, job client.Job) error {
	for _, result := range job.Results {
		if _, err := c.Purge(ctx, versionOf(result)); err != nil {
			return err
		}
	}
	return nil
}
