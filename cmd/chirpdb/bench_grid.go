package main

import (
	"context"
	"fmt"
	"io"
	"math"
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
	codings, layouts, jobs []string
	each                   bool
}

func init() {
	var b gridBench
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Set the planner's choices against forced plans, over sizes and placements",
		Long: "For each size, coding, layout and job, time the planner's choice and each forced plan over repeated jobs on one\n" +
			"fresh signal, checking every result. A line gives the choice, its mean time, that over the best forced plan's,\n" +
			"predicted over actual time, and then each forced plan's time over the choice's.",
		Args: cobra.NoArgs,
		RunE: benchmarking(b.run),
	}
	f := cmd.Flags()
	f.IntSliceVar(&b.log2s, "log2", []int{26}, "the signals' sizes, as powers of two")
	f.StringSliceVar(&b.codings, "codings", bench.GridCodings, "how samples are stored")
	f.StringSliceVar(&b.layouts, "layouts", bench.GridLayouts, "even, or packed with such mirrors")
	f.IntVar(&b.Packed, "packed", 3, "a packed signal is on one segment of each of `N` nodes")
	f.StringSliceVar(&b.jobs, "jobs", bench.GridJobs, "voltages by a method, or folded profiles at one DM or at four")
	f.StringSliceVar(&b.Plans, "plans", bench.GridPlans, "the plans to force")
	f.IntSliceVar(&b.Widths, "widths", nil, "of forced spreads (default: all, half and a quarter of the nodes)")
	f.IntVar(&b.Repeats, "repeats", 3, "jobs for each plan")
	f.StringVar(&b.Hogs.Early, "hog", "", "a shell `command` that loads this machine from before each job is planned")
	f.StringVar(&b.Hogs.Late, "late-hog", "", "a `command` that takes its place once the job is planned")
	f.DurationVar(&b.Hogs.Delay, "late-by", 0, "or this long after")
	f.BoolVar(&b.each, "each", false, "also print each job, with its stages' times and predictions")
	benchCommand.AddCommand(cmd)
}

func (b *gridBench) cases() (all []bench.Case, err error) {
	if min(b.Repeats, b.Packed) < 1 || len(b.log2s) == 0 || slices.Min(b.log2s) < 20 || slices.Max(b.log2s) > 40 {
		return nil, errs.Invalid.Errorf("--repeats and --packed must be positive, and each --log2 between 20 and 40")
	}
	for _, axis := range [][2][]string{{b.codings, bench.GridCodings}, {b.layouts, bench.GridLayouts}, {b.jobs, bench.GridJobs}, {b.Plans, bench.GridPlans}} {
		for _, value := range axis[0] {
			if !slices.Contains(axis[1], value) {
				return nil, errs.Invalid.Errorf("%q is not one of %s", value, strings.Join(axis[1], ", "))
			}
		}
	}
	for _, log2 := range b.log2s {
		for _, coding := range b.codings {
			for _, layout := range b.layouts {
				for _, job := range b.jobs {
					all = append(all, bench.Case{Log2: log2, Coding: coding, Layout: layout, Job: job})
				}
			}
		}
	}
	return all, nil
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
	var near, predicted int
	for _, at := range cases {
		o, err := b.Run(ctx, at)
		if err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, o)
		if outcomes = append(outcomes, o); o.OverBest() <= 1.1 {
			near++
		}
		if math.Abs(o.Chosen.Predicted()-1) <= 0.25 {
			predicted++
		}
	}
	return report(map[string]any{"cases": outcomes}, func(w io.Writer) {
		fmt.Fprintf(w, "of %d cases, %d within 10%% of the best forced plan, %d predicted within 25%%\n", len(cases), near, predicted)
	})
}
