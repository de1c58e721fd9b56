package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var h hogFlags
	var share float64
	cmd := &cobra.Command{
		Use:   "hog",
		Short: "Load this machine from the middle of each of a cluster's jobs to its end",
		Long: "Watch the jobs of --cluster, one at a time, and load this machine from when a share of a job's tasks is done.\n" +
			"Start it on some of the cluster's machines, and a benchmark on another.",
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if !(share >= 0 && share < 1) {
				return errs.Invalid.Errorf("--at is %g; give a share of the tasks, from 0 to below 1", share)
			}
			return h.check()
		},
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(h.length, cancel).Stop()
			return bench.InMidJob(ctx, c, share, func(ctx context.Context) error { return hog(ctx, h.threads, h.dirs, h.length) })
		}),
	}
	h.declare(cmd)
	cmd.Flags().Float64Var(&share, "at", 0.33, "the `share` of a job's tasks")
	benchCommand.AddCommand(cmd)
}
