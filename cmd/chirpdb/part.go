package main

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/view"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// partFlags choose the part of a signal to export or draw.
type partFlags struct {
	api.JobRequest // for its Selection, whose flags are those of jobs
	start, samples int64
	set            *pflag.FlagSet
}

func (p *partFlags) add(cmd *cobra.Command) {
	p.set = cmd.Flags()
	for _, o := range p.Options() {
		if o.Name == "from" || o.Name == "duration" || o.Name == "band" {
			addOption(p.set, o)
		}
	}
	p.set.Int64Var(&p.start, "start", 0, "the first `sample`, counting from 0")
	p.set.Int64Var(&p.samples, "samples", 0, "how many `samples` of each stream (default: to the end)")
	for _, count := range []string{"start", "samples"} {
		cmd.MarkFlagsMutuallyExclusive(count, "from")
		cmd.MarkFlagsMutuallyExclusive(count, "duration")
	}
}

func (p *partFlags) of(c *client.Client, info client.SignalInfo) (plot.Signal, error) {
	s, err := bandOf(c, info, p.Band)
	if err != nil {
		return s, err
	}
	if p.Timed() {
		s.From, s.To, err = p.Samples(s.Meta)
		return s, err
	}
	n := p.samples
	if !p.set.Changed("samples") {
		n = s.Samples - p.start
	}
	if p.start < 0 || n < 1 || n > s.Samples-p.start {
		return s, errs.Invalid.Errorf("%s has %d samples, and the range asked for is not within them; change --start or --samples", s.Name, s.Samples)
	}
	s.From, s.To = p.start, p.start+n
	return s, nil
}

// bandOf returns all the time of a signal, in a band as --band gives it.
func bandOf(c *client.Client, info client.SignalInfo, band string) (plot.Signal, error) {
	v, err := recipe.Selection{Band: band}.ViewOf(info.Meta)
	if err != nil {
		return plot.Signal{}, err
	}
	read := c.Reader(info.Signal)
	if v.Narrowing != nil { // a part of a channel is floats, whose levels can't be set later
		read = detect.ReaderOfPower(read, info.Meta)
	}
	s := plot.Signal{Meta: v.Meta, Name: info.Ref().String(), To: v.Meta.Samples, Read: view.NewReader(v, read)}
	if info.HasGaps {
		viewed := v.Gaps(c.GapReader(info.Signal))
		s.Gaps = func(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
			gaps, err := viewed(ctx, box)
			for i := range gaps { // a part of a channel is computed, and has values in its gaps as a job's result does
				gaps[i].Inherited = gaps[i].Inherited || v.Narrowing != nil
			}
			return signal.MergeGaps(gaps), err
		}
	}
	if stored := c.WeightReader(info); stored != nil {
		s.Weights = func(ctx context.Context, box signal.Box, dst []float32) error {
			if v.Narrowing == nil {
				return stored(ctx, v.Source(box), dst)
			}
			signal.FillOnes(dst)
			return weight.Apply(ctx, v.Meta, s.Gaps, box, dst)
		}
	}
	return s, nil
}
