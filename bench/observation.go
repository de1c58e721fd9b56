// Package bench measures a cluster through its public client, on data made from
// a seed. Every result is checked, and dropped as soon as it has been.
package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/generate"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The band of every benchmark, in MHz.
const (
	centre = 1400
	band   = 400
)

// Observation describes a synthetic recording, and where to store it.
type Observation struct {
	Samples int64 // in each stream
	// Sweep is the delay across the band in samples of the whole band, which
	// sets the DM.
	Sweep       int64
	NChan, NPol int
	Float       bool
	Seed        uint64
	client.Distribution
}

// DM returns the dispersion measure that gives the sweep.
func (o Observation) DM() float64 {
	perDM := band * 1e6 * recipe.DispersionConstant * (math.Pow(centre-band/2, -2) - math.Pow(centre+band/2, -2))
	return math.Round(float64(o.Sweep)/perDM*1e4) / 1e4
}

// Stored is an observation in a cluster.
type Stored struct {
	client.Signal
	DM     float64
	pulsar *generate.Pulsar
}

// Ingest makes the observation and stores it under a new name.
func (o Observation) Ingest(ctx context.Context, c *client.Client, saved func(client.Batch)) (*Stored, error) {
	pulsar, err := generate.New(generate.Config{
		Samples: o.Samples, NChan: o.NChan, NPol: o.NPol, FreqMHz: centre, BWMHz: band, DM: o.DM(), Seed: o.Seed, Float: o.Float,
	})
	if err != nil {
		return nil, err
	}
	meta := pulsar.Meta()
	info, err := c.Ingest(ctx, newName(), client.Source{
		Meta: meta, Fingerprint: fmt.Sprint("bench ", o.Seed),
		Read: func(dst []byte, from, to int64) (int64, []client.Gap, error) {
			return to - from, nil, pulsar.Read(ctx, meta.Range(from, to), dst[:int64(meta.Streams())*meta.Coding.Bytes(to-from)])
		},
	}, client.IngestOptions{Distribution: o.Distribution, Saved: saved})
	return &Stored{info.Signal, o.DM(), pulsar}, err
}

func newName() string { return fmt.Sprintf("bench-%012x", rand.Uint64N(1<<48)) }

// Drop removes the observation.
func (s *Stored) Drop(ctx context.Context, c *client.Client) error {
	_, err := c.Purge(ctx, s.Name)
	return err
}

// Packed returns the first segments of n nodes that are evenly spaced, so that
// their paired mirrors fall on n others.
func Packed(ctx context.Context, c *client.Client, n int) ([]int, error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	if n > len(nodes) {
		return nil, errs.Invalid.Errorf("a signal cannot be packed on %d of %d nodes", n, len(nodes))
	}
	var segments []int
	for i := range n {
		segments = append(segments, nodes[i*len(nodes)/n].Segments[0])
	}
	return segments, nil
}

// Quantile returns the least value that a share q of the values do not exceed.
func Quantile(values []float64, q float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}
