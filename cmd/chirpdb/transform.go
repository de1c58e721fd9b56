package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func init() {
	root.AddCommand(
		transformCommand(recipe.Dedisperse, "dedisperse NAME --dm X[,X...]", "Remove dispersion coherently"),
		transformCommand(recipe.Filter, "filter NAME --response SIGNAL", "Multiply a signal's spectrum by a stored frequency response"),
		transformCommand(recipe.FFT, "fft NAME", "Transform each stream: unscaled, in natural order"),
		transformCommand(recipe.IFFT, "ifft NAME", "Transform each stream back, with the 1/N"),
	)
}

// submission is a job as the command line gives it.
type submission struct {
	client.JobRequest
	polycoFile      string
	explain, detach bool
}

func transformCommand(op recipe.Op, use, short string) *cobra.Command {
	var s submission
	s.Op = op
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1), RunE: connected(s.run)}
	f := cmd.Flags()
	f.SortFlags = false
	if op == recipe.Filter {
		f.StringVar(&s.Response, "response", "", "the `signal` that holds the response, in natural order")
		require(cmd, "response")
	}
	if op == recipe.Dedisperse || op == recipe.Filter {
		f.Float64SliceVar(&s.DMs, "dm", nil, "dispersion `measures` in pc/cm^3; each makes a signal")
		f.StringVar(&s.Edges, "edges", "", "`how` to treat the ends: trim, pad or wrap (default trim, and wrap for filter)")
		f.StringVar(&s.Reference, "reference", "", "the `frequency` that is not delayed: band (the default), channel, or MHz")
		f.StringVar((*string)(&s.Output), "output", "", "`what` to store: voltage (the default), filterbank or profile")
		f.IntVar(&s.Channels, "channels", 0, "channels of a filterbank or profile, over the whole band")
		f.IntVar(&s.Average, "average", 0, "spectra averaged into each sample of a filterbank")
		f.IntVar(&s.Products, "products", 0, "1 for total power (the default), or 4 for all polarisation products")
		f.IntVar(&s.Bins, "bins", 0, "phase bins of a profile")
		f.Float64Var(&s.Period, "period", 0, "fold at this period in `seconds`")
		f.StringVar(&s.polycoFile, "polyco", "", "fold by this polyco `file`")
		f.Float64Var(&s.Subint, "subint", 0, "`seconds` in each sub-integration (default: one in all)")
	}
	f.StringVar(&s.Into, "into", "", "the `signal` to add the result to (default: named after the input, the job and you)")
	f.Var((*secondsFlag)(&s.Keep), "keep", "drop the result after this long, such as 12h or 7d (default: never)")
	f.StringVar(&s.Placement, "placement", "auto", "`where` to compute: auto, stay, spread or rebalance")
	f.StringVar(&s.Method, "method", "auto", "`how` to compute: auto, transpose or blocks")
	f.IntVar(&s.Width, "width", 0, "spread over exactly this many `nodes`")
	f.StringVar(&s.Key, "key", "", "submitting the same `key` twice makes one job")
	f.BoolVar(&s.explain, "explain", false, "show the plans and their prices, and run nothing")
	f.BoolVar(&s.detach, "detach", false, "print the job's ID, and don't wait")
	return cmd
}

func (s *submission) run(ctx context.Context, c *client.Client, args []string) (err error) {
	s.Input = args[0]
	if s.polycoFile != "" {
		if s.Polyco, err = readPolyco(s.polycoFile); err != nil {
			return err
		}
	}
	if s.explain {
		explanation, err := c.Explain(ctx, s.JobRequest)
		if err != nil {
			return err
		}
		return report(explanation, func(w io.Writer) { fmt.Fprint(w, explanation.Text()) })
	}
	job, err := c.Submit(ctx, s.JobRequest)
	if err != nil {
		return err
	}
	if s.detach {
		return report(job, func(w io.Writer) { fmt.Fprintln(w, job.ID) })
	}
	if job, err = await(ctx, c, job); err != nil {
		return err
	}
	return report(job, func(w io.Writer) { summarise(w, job) })
}

func readPolyco(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, polyco.MaxBytes+1))
	if err == nil && (len(text) == 0 || len(text) > polyco.MaxBytes) {
		err = errs.Invalid.Errorf("%s is empty or over %s: give the polycos for just this observation", path, sizeText(polyco.MaxBytes))
	}
	return string(text), err
}
