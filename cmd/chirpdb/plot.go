package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

type plotOptions struct {
	path, job, kind string
	part            partFlags
}

func init() {
	var o plotOptions
	cmd := &cobra.Command{
		Use:   "plot {NAME | --job ID} -o FILE.png",
		Short: "Draw a signal, or what each node did for a job",
		Long: `The kinds of plot, each with the signals that get it by default:

  pulse      the brightest pulse before and after dedispersion (dedispersed voltages)
  waterfall  power against frequency and time (other voltages, filterbanks)
  profile    power against pulse phase (folded results)
  spectrum   power against frequency (results of fft)

A panel fetches 2^26 samples at most. Its caption says what was left out.`,
		Args: cobra.MaximumNArgs(1),
		RunE: connected(o.run),
	}
	outputFlag(cmd, &o.path, "the `file` to write: .png or .svg")
	cmd.Flags().StringVar(&o.job, "job", "", "draw the timeline of the job with this `ID`")
	cmd.Flags().StringVar(&o.kind, "kind", "", "the `kind` of plot: pulse, waterfall, profile or spectrum")
	o.part.add(cmd)
	for _, other := range []string{"kind", "start", "samples", "from", "duration", "band"} {
		cmd.MarkFlagsMutuallyExclusive("job", other)
	}
	root.AddCommand(cmd)
}

func (o *plotOptions) run(ctx context.Context, c *client.Client, args []string) (err error) {
	if err := plot.CheckName(o.path); err != nil {
		return err
	}
	var figure *plot.Figure
	switch {
	case len(args) == 1 && o.job == "":
		figure, err = o.drawSignal(ctx, c, args[0])
	case len(args) == 0 && o.job != "":
		figure, err = drawJob(ctx, c, o.job)
	default:
		err = errs.Invalid.Errorf("say what to draw: give either a signal's NAME or --job ID")
	}
	if err != nil {
		return err
	}
	if err := figure.Save(o.path); err != nil {
		return err
	}
	return report(map[string]string{"file": o.path, "title": figure.Title, "caption": figure.Caption}, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s\n%s\n", o.path, figure.Caption)
	})
}

func drawJob(ctx context.Context, c *client.Client, id string) (*plot.Figure, error) {
	job, err := c.Job(ctx, id)
	if err != nil {
		return nil, err
	}
	spans, err := c.Timeline(ctx, id)
	if err != nil {
		return nil, err
	}
	return plot.Timeline(job, spans)
}

func (o *plotOptions) drawSignal(ctx context.Context, c *client.Client, name string) (*plot.Figure, error) {
	info, err := c.Info(ctx, name)
	if err != nil {
		return nil, err
	}
	ctx, release, err := c.Hold(ctx, info.Ref())
	if err != nil {
		return nil, err
	}
	defer release()
	s, err := o.part.of(c, info)
	if err != nil {
		return nil, err
	}
	usual := map[signal.Kind]string{client.Profile: "profile", client.Spectrum: "spectrum"}[s.Kind]
	madeByDedispersion := info.Made != nil && len(info.Made.Request.DMs) > 0
	if s.Kind == client.Voltage && madeByDedispersion {
		usual = "pulse"
	}
	switch cmp.Or(o.kind, usual, "waterfall") {
	case "waterfall":
		return plot.Waterfall(ctx, s)
	case "profile":
		return plot.Profile(ctx, s)
	case "spectrum":
		return plot.Spectrum(ctx, s)
	case "pulse":
		if !madeByDedispersion {
			return nil, errs.Invalid.Errorf("%s was not made by dedispersion, so it has no before and after; give --kind waterfall", s.Name)
		}
		input, err := c.Info(ctx, info.Made.Input.String())
		if errors.Is(err, errs.NotFound) && o.kind == "" {
			fmt.Fprintf(os.Stderr, "the input %s has been dropped, so only the result is drawn\n", info.Made.Input)
			return plot.Waterfall(ctx, s)
		} else if err != nil {
			return nil, err
		}
		before, err := bandOf(c, input, cmp.Or(o.part.Band, info.Made.Request.Band))
		if err != nil {
			return nil, err
		}
		return plot.Pulse(ctx, before, s)
	}
	return nil, errs.Invalid.Errorf("there is no plot %q; give --kind pulse, waterfall, profile or spectrum", o.kind)
}
