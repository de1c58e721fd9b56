package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
)

type plotOptions struct {
	path, job, kind string
	unzoomed        bool
	pulse           int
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
  dm         signal-to-noise against DM and time, from the results of --job ID, or those called NAME.dm*

A search's table is drawn against DM and time. With --pulse, or --kind pulse for the brightest,
a short job dedisperses that pulse, and its waterfall is drawn.

A figure fetches a bounded number of samples. Its caption says what was left out.`,
		Args: cobra.MaximumNArgs(1),
		RunE: connected(o.run),
	}
	outputFlag(cmd, &o.path, "the `file` to write: .png or .svg")
	cmd.Flags().StringVar(&o.job, "job", "", "draw the job with this `ID`: its timeline, or with --kind dm its results")
	cmd.Flags().StringVar(&o.kind, "kind", "", "the `kind` of plot: pulse, waterfall, profile, spectrum or dm")
	cmd.Flags().BoolVar(&o.unzoomed, "no-zoom", false, "show a profile's whole turn, or a dedispersed pulse over its whole sweep")
	cmd.Flags().IntVar(&o.pulse, "pulse", 0, "of a search's table, draw the pulse with this `number`")
	o.part.add(cmd)
	root.AddCommand(cmd)
}

func (o *plotOptions) run(ctx context.Context, c *client.Client, args []string) (err error) {
	if err := plot.CheckName(o.path); err != nil {
		return err
	}
	var figure *plot.Figure
	switch {
	case (len(args) == 1) == (o.job != ""):
		err = errs.Invalid.Errorf("say what to draw: give either a signal's NAME or --job ID")
	case o.kind == "dm":
		figure, err = o.drawSearch(ctx, c, args)
	case o.job == "":
		figure, err = o.drawSignal(ctx, c, args[0])
	case slices.ContainsFunc([]string{"kind", "no-zoom", "start", "samples", "from", "duration", "band"}, o.part.set.Changed):
		err = errs.Invalid.Errorf("a job's timeline takes no other options: leave them out, or give --kind dm")
	default:
		figure, err = drawJob(ctx, c, o.job)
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

// trials returns the results of the job, or else the signals that a job at several DMs would make of a name.
func (o *plotOptions) trials(ctx context.Context, c *client.Client, args []string) (title string, refs []client.Ref, _ error) {
	if o.job == "" {
		found, err := listAll(ctx, c, client.ListRequest{Prefix: args[0] + ".dm"})
		for _, s := range found {
			refs = append(refs, s.Ref())
		}
		return args[0], refs, err
	}
	job, err := c.Job(ctx, o.job)
	if err == nil && job.State != api.Done {
		err = errs.Invalid.Errorf("job %s is %s, and so has no results to draw", job.ID, job.State)
	}
	for _, result := range job.Results {
		refs = append(refs, client.Ref{Name: result.Signal, Version: result.Version})
	}
	return job.Request.Input, refs, err
}

func (o *plotOptions) drawSearch(ctx context.Context, c *client.Client, args []string) (*plot.Figure, error) {
	title, refs, err := o.trials(ctx, c, args)
	if err != nil {
		return nil, err
	}
	signals, release, err := o.holdAll(ctx, c, refs)
	defer release()
	if err != nil {
		return nil, err
	}
	return plot.Search(ctx, title, signals)
}

// holdAll describes some versions, which stay readable until release is called.
func (o *plotOptions) holdAll(ctx context.Context, c *client.Client, refs []client.Ref) (_ []plot.Signal, release func(), _ error) {
	signals, releases := make([]plot.Signal, len(refs)), make([]func(), len(refs))
	var holding errgroup.Group
	holding.SetLimit(16)
	for i, ref := range refs {
		releases[i] = func() {}
		holding.Go(func() error {
			info, err := c.InfoToRead(ctx, ref.String())
			if err != nil {
				return err
			}
			var held context.Context
			if held, releases[i], err = c.Hold(ctx, info.Ref()); err != nil {
				return err
			}
			s, err := o.part.of(c, info)
			signals[i] = readIn(held, s)
			return err
		})
	}
	return signals, func() {
		for _, one := range releases {
			one()
		}
	}, holding.Wait()
}

// readIn returns a signal that is always read in the context of its hold.
func readIn(held context.Context, s plot.Signal) plot.Signal {
	read, gaps, weights := s.Read, s.Gaps, s.Weights
	s.Read = func(_ context.Context, box signal.Box, dst []byte) error { return read(held, box, dst) }
	if gaps != nil {
		s.Gaps = func(_ context.Context, box signal.Box) ([]signal.Gap, error) { return gaps(held, box) }
	}
	if weights != nil {
		s.Weights = func(_ context.Context, box signal.Box, dst []float32) error { return weights(held, box, dst) }
	}
	return s
}

func (o *plotOptions) drawSignal(ctx context.Context, c *client.Client, name string) (*plot.Figure, error) {
	info, err := c.InfoToRead(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case info.Kind == client.Pulses:
		return o.drawTable(ctx, c, info.Signal)
	case info.Kind == client.Series:
		return nil, errs.Invalid.Errorf("%s is a search's series, which has no plot: export it, or draw a search's table of pulses", info.Ref())
	case o.part.set.Changed("pulse"):
		return nil, errs.Invalid.Errorf("--pulse picks a row of a search's table, and %s is not one: leave it out", info.Ref())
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
	s.Unzoomed, s.Read = o.unzoomed, detect.ReaderOfPower(s.Read, s.Meta)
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
		if err == nil && !info.Made.HasInputsRows(&input.Signal) {
			err = errs.NotFound.Errorf("%s is not the signal that %s was made from; give --kind waterfall", input.Ref(), info.Ref())
		} else if err == nil && info.CheckDescription(&input.Signal, nil) != nil {
			err = errs.NotFound.Errorf("%s was made from %s with another description; give --kind waterfall", info.Ref(), input.Ref())
		}
		if err == nil {
			var releaseInput func()
			if ctx, releaseInput, err = c.Hold(ctx, input.Ref()); err == nil {
				defer releaseInput()
			}
		}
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
		before.Read = detect.ReaderOfPower(before.Read, before.Meta)
		return plot.Pulse(ctx, before, s)
	}
	return nil, errs.Invalid.Errorf("there is no plot %q; give --kind pulse, waterfall, profile, spectrum or dm", o.kind)
}
