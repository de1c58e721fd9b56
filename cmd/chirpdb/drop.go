package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var purge bool
	cmd := &cobra.Command{
		Use:   "drop NAME",
		Short: "Remove a signal, or with NAME@VERSION one version of it",
		Long: `Remove a signal, or with NAME@VERSION one version of it.
A recording goes to the trash for 7 days, or until an ingest needs its space,
and undrop brings it back. A job's result is deleted at once.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			drop := c.Drop
			if purge {
				drop = c.Purge
			}
			dropped, err := drop(ctx, args[0])
			if err != nil {
				return err
			}
			return report(dropped, func(w io.Writer) {
				fmt.Fprintf(w, "dropped %s\n", args[0])
				if !dropped.TrashUntil.IsZero() {
					fmt.Fprintf(w, "It is in the trash until %s, unless an ingest needs the space: `chirpdb undrop %s` brings it back.\n", dropped.TrashUntil.Format(time.DateOnly), args[0])
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&purge, "purge", false, "delete it for good, with any of its versions that are in the trash")
	root.AddCommand(cmd)
}
