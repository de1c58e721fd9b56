package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "check NAME",
		Short: "Read every row of a signal from disk, and test its checksum",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			check, err := c.Check(ctx, args[0])
			if err != nil {
				return err
			}
			return report(check, func(w io.Writer) {
				fmt.Fprintf(w, "%s: %d rows, %s, checksum %s\n", check.Ref, check.Rows, sizeText(check.Bytes), check.Checksum)
				if check.SingleRows > 0 {
					fmt.Fprintf(w, "Only one copy could be read of %d rows: see `chirpdb cluster status`.\n", check.SingleRows)
				}
				if check.ShortRows > 0 {
					fmt.Fprintf(w, "Some file could not be read in the stripes of %d rows: see `chirpdb cluster status`.\n", check.ShortRows)
				}
			})
		}),
	})
}
