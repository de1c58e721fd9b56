package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "accept-loss NAME",
		Short: "Turn what a recording has lost in both copies into gaps",
		Long: `Make a new version of a recording, in which each page that is lost in both
copies is a gap, so that jobs can run on the rest. The old version stays.
If you have the original, ingest it again instead: that restores the samples.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.AcceptLoss(ctx, args[0])
			if err != nil {
				return err
			}
			return report(info, func(w io.Writer) { fmt.Fprintf(w, "%s can be read whole. Gaps: %s\n", info.Ref(), gapsText(info)) })
		}),
	}
	root.AddCommand(cmd)
}
