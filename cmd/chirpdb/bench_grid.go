package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

type gridBench struct {
	bench.Grid
	log2s                  []int
	sweeps                 []float64
	codings, layouts, jobs []string
	each                   bool
}

func init() {
	var b gridBench
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Set the planner's choices against forced plans, over sizes and placements",
		Long: "For each size, coding, sweep, layout and job, time the planner's choice and each forced plan over repeated jobs on one\n" +
			"fresh signal, checking every result. A line gives the choice, its mean time and its first job's, the mean over the best forced plan's,\n" +
			"predicted over actual time, the share of the time after the median node ends, and then each forced plan's time over the choice's.",
		Args: cobra.NoArgs,
		RunE: benchmarking(b.run),
	}
	f := cmd.Flags()
	f.IntSliceVar(&b.log2s, "log2", []int{26}, "the signals' sizes, as powers of two")
	f.StringSliceVar(&b.codings, "codings", bench.GridCodings, "how samples are stored")
	f.StringSliceVar(&b.layouts, "layouts", bench.Layouts, "even, packed with paired or scattered mirrors, or hashed: packed in unequal shares")
	f.Float64SliceVar(&b.sweeps, "sweeps", []float64{0, 0.25}, "as shares of the signal's length, up to 4; 0 is a sweep of 2^20 samples at most")
	f.IntVar(&b.Packed, "packed", 3, "a packed signal has its first copies on `N` nodes")
	f.StringSliceVar(&b.jobs, "jobs", []string{"voltages", "fold", "search"}, "voltages, a fold, a search that folds four DMs, or voltages by one method: subbands or transpose")
	f.StringSliceVar(&b.Plans, "plans", bench.GridPlans, "the plans to force")
	f.IntSliceVar(&b.Widths, "widths", nil, "of forced spreads (default: all, half and a quarter of the nodes)")
	f.IntVar(&b.Repeats, "repeats", 3, "jobs for each plan")
	f.StringVar(&b.Hogs.Early, "hog", "", "a shell `command` that loads this machine from before each job is planned")
	f.StringVar(&b.Hogs.Late, "late-hog", "", "a `command` that takes its place once the job is planned")
	f.Float64Var(&b.Hogs.Share, "late-at", 0, "or once this `share` of its tasks is done")
	f.DurationVar(&b.Hogs.Delay, "late-by", 0, "or this long after either")
	f.BoolVar(&b.each, "each", false, "also print each job, with its stages' times and predictions")
	benchCommand.AddCommand(cmd)
}

func (b *gridBench) cases() (all []bench.Case, err error) {
	if min(b.Repeats, b.Packed) < 1 || len(b.log2s) == 0 || slices.Min(b.log2s) < 20 || slices.Max(b.log2s) > 40 {
		return nil, errs.Invalid.Errorf("--repeats and --packed must be positive, and each --log2 between 20 and 40")
	}
	if !(b.Hogs.Share >= 0 && b.Hogs.Share < 1) {
		return nil, errs.Invalid.Errorf("--late-at is %g; give a share of the tasks, from 0 to below 1", b.Hogs.Share)
	}
	if err := cmp.Or(checkSweeps(b.sweeps), checkAmong(b.codings, bench.GridCodings), checkAmong(b.layouts, bench.Layouts),
		checkAmong(b.jobs, bench.GridJobs), checkAmong(b.Plans, bench.GridPlans)); err != nil {
		return nil, err
	}
	for _, log2 := range b.log2s {
		for _, coding := range b.codings {
			for _, sweep := range b.sweeps {
				for _, layout := range b.layouts {
					for _, job := range b.jobs {
						all = append(all, bench.Case{Log2: log2, Coding: coding, Sweep: sweep, Layout: layout, Job: job})
					}
				}
			}
		}
	}
	if len(all) == 0 {
		return nil, errs.Invalid.Errorf("--codings, --sweeps, --layouts and --jobs each need a value")
	}
	return all, nil
}

func checkAmong(values, known []string) error {
	for _, value := range values {
		if !slices.Contains(known, value) {
			return errs.Invalid.Errorf("%q is not one of %s", value, strings.Join(known, ", "))
		}
	}
	return nil
}

func checkSweeps(sweeps []float64) error {
	for _, sweep := range sweeps {
		if !(sweep >= 0 && sweep <= 4) {
			return errs.Invalid.Errorf("--sweeps has %g; give shares of a signal's length, from 0 to 4", sweep)
		}
	}
	return nil
}

func (b *gridBench) run(ctx context.Context, c *client.Client) error {
	cases, err := b.cases()
	if err != nil {
		return err
	}
	if b.Client, b.Log = c, io.Discard; b.each {
		b.Log = os.Stderr
	}
	var outcomes []bench.Outcome
	var overBest, overPredicted, tails []float64
	for _, at := range cases {
		o, err := b.Run(ctx, at)
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, o)
		outcomes, overBest = append(outcomes, o), append(overBest, o.OverBest())
		overPredicted, tails = append(overPredicted, 1/o.Chosen.Predicted()), append(tails, o.Chosen.Tail())
	}
	return report(map[string]any{"cases": outcomes}, func(w io.Writer) {
		fmt.Fprintf(w, "median, p95 and worst of %d cases\n", len(cases))
		fmt.Fprintln(w, "time over the best forced plan's:", bench.Spread(overBest))
		fmt.Fprintln(w, "time over the prediction:", bench.Spread(overPredicted))
		fmt.Fprintln(w, "share after the median node ends:", bench.Spread(tails))
	})
}
