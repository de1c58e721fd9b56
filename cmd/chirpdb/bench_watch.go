package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var span time.Duration
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Time the gaps in commits, and list the nodes that count as down",
		Long: "Run it beside a load, while you cause faults. With --via it shows one node's view. It needs the cluster's\n" +
			"directory, in which it adds the user bench-0. Its commits lift that user's quota, five times a second.",
		Args: cobra.NoArgs,
		RunE: benchmarking(func(ctx context.Context, admin *client.Client) error {
			if span <= 0 {
				return errs.Invalid.Errorf("--for must be positive")
			}
			users, err := benchUsers(ctx, admin, 1)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, span)
			defer cancel()
			seen := bench.Watch(ctx, admin, users[0].User(), os.Stderr)
			return report(seen, func(w io.Writer) {
				fmt.Fprintf(w, "\tCOUNT\tP50\tP95\tP99\nseconds\t%s\n", seen.Changes)
				fmt.Fprintf(w, "the longest gap was %.1f s; nodes seen down: %v\n", seen.LongestGap, seen.Down)
			})
		}),
	}
	cmd.Flags().DurationVar(&span, "for", time.Minute, "how long to watch")
	benchCommand.AddCommand(cmd)
}
