package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	benchCommand.AddCommand(&cobra.Command{
		Use:   "stages JOB",
		Short: "Show where a job's time went: when its nodes finished each stage, and why the last were last",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			job, err := c.Job(ctx, args[0])
			if err != nil {
				return err
			}
			timeline, err := c.Timeline(ctx, job.ID)
			if err != nil {
				return err
			}
			stages := bench.Stages(job, timeline)
			return report(stages, func(w io.Writer) { bench.PrintStages(w, job, stages) })
		}),
	})
}
