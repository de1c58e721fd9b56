package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var key string
	cmd := &cobra.Command{
		Use:   "remake NAME",
		Short: "Run the job that made a result again, for a new version",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			job, err := c.RemakeWithKey(ctx, args[0], key)
			if err == nil {
				job, err = await(ctx, c, job)
			}
			if err != nil {
				return err
			}
			return report(job, func(w io.Writer) { summarise(w, job) })
		}),
	}
	cmd.Flags().StringVar(&key, "key", "", "a `KEY` of your own: a repeat with the same one gives the same job")
	root.AddCommand(cmd)
}
