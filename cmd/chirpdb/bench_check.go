package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	benchCommand.AddCommand(&cobra.Command{
		Use:   "check NAME",
		Short: "Check a result as the benchmarks do: in patches, which is quicker than verify",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			off, err := bench.Checker{Client: c}.Result(ctx, args[0])
			if err != nil {
				return err
			}
			return report(map[string]any{"rel_l2": off}, func(w io.Writer) { fmt.Fprintf(w, "%s is right, to %.1e\n", args[0], off) })
		}),
	})
}
