// Package bench measures a cluster through its public client, on data made from
// a seed. Every result is checked, and dropped as soon as it has been.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/generate"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// Band is what a receiver records. The zero Band is one stream of 400 MHz at 1400 MHz.
type Band struct {
	FreqMHz, BWMHz float64
	NChan, NPol    int
}

func (b Band) filled() Band {
	return Band{cmp.Or(b.FreqMHz, 1400), cmp.Or(b.BWMHz, 400), cmp.Or(b.NChan, 1), cmp.Or(b.NPol, 1)}
}

// SweepPerDM returns the delay across the lowest channel at DM 1, in its own samples.
func (b Band) SweepPerDM() float64 {
	b = b.filled()
	low, width := b.FreqMHz-math.Abs(b.BWMHz)/2, math.Abs(b.BWMHz)/float64(b.NChan)
	return width * 1e6 * recipe.DispersionConstant * (math.Pow(low, -2) - math.Pow(low+width, -2))
}

// DMFor returns the dispersion measure that gives a sweep across the whole band, in samples of the whole band.
func (b Band) DMFor(sweep int64) float64 {
	b.NChan = 1
	return math.Round(float64(sweep)/b.SweepPerDM()*1e4) / 1e4
}

// Observation describes a synthetic recording, and where to store it.
type Observation struct {
	Band
	Samples int64 // in each stream
	DM      float64
	Float   bool
	Seed    uint64
	Name    string // a new one, if empty
	client.Distribution
	// Sealed has it sealed, and its spare freed, unless it is placed by hand.
	Sealed bool
}

func (o Observation) generator() (*generate.Pulsar, error) {
	b := o.filled()
	return generate.New(generate.Config{
		Samples: o.Samples, NChan: b.NChan, NPol: b.NPol, FreqMHz: b.FreqMHz, BWMHz: b.BWMHz, DM: o.DM, Seed: o.Seed, Float: o.Float,
	})
}

// Stored is an observation in a cluster.
type Stored struct {
	client.Signal
	DM     float64
	band   Band
	placed client.SignalInfo // as it was when ingested
	pulsar *generate.Pulsar  // nil if another run stored it
}

// Ingest makes the observation and stores it.
func (o Observation) Ingest(ctx context.Context, c *client.Client, saved func(client.Batch)) (*Stored, error) {
	pulsar, err := o.generator()
	if err != nil {
		return nil, err
	}
	meta := pulsar.Meta()
	info, err := c.Ingest(ctx, cmp.Or(o.Name, newName()), client.Source{
		Meta: meta, Fingerprint: fmt.Sprint("bench ", o.Seed),
		Read: func(dst []byte, from, to int64) (int64, []client.Gap, error) {
			return to - from, nil, pulsar.Read(ctx, meta.Range(from, to), dst[:int64(meta.Streams())*meta.Coding.Bytes(to-from)])
		},
	}, client.IngestOptions{Distribution: o.Distribution, Saved: saved})
	if err == nil && o.Sealed && placement.Sealable(&info.Signal) {
		var sealed client.Sealed
		if sealed, err = c.Seal(ctx, client.SealRequest{Signal: info.Ref().String(), FreeSpare: true}); err == nil {
			info = sealed.SignalInfo
		}
	}
	return &Stored{info.Signal, o.DM, o.Band, info, pulsar}, err
}

// FindOrIngest returns the signal that has the observation's name, whatever it holds, or else stores the observation.
func (o Observation) FindOrIngest(ctx context.Context, c *client.Client) (*Stored, error) {
	if o.Name != "" {
		if info, err := c.Info(ctx, o.Name); !errors.Is(err, errs.NotFound) {
			return &Stored{info.Signal, o.DM, Band{info.FreqMHz, info.BWMHz, info.NChan, info.NPol}, info, nil}, err
		}
	}
	return o.Ingest(ctx, c, nil)
}

func newName() string { return fmt.Sprintf("bench-%012x", rand.Uint64N(1<<48)) }

// Drop removes the observation.
func (s *Stored) Drop(ctx context.Context, c *client.Client) error {
	_, err := c.Purge(ctx, s.Name)
	return err
}

// Quantile returns the least value that a share q of the values do not exceed.
func Quantile(values []float64, q float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return sorted[max(0, int(math.Ceil(q*float64(len(sorted))))-1)]
}

// Spread prints the median, the 95th percentile and the largest of some values.
func Spread(values []float64) string {
	return fmt.Sprintf("%.2f %.2f %.2f", Quantile(values, 0.5), Quantile(values, 0.95), Quantile(values, 1))
}
