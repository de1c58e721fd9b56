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
		Use:   "drop NAME",
		Short: "Remove a signal, or with NAME@VERSION one version of it",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			dropped, err := c.Drop(ctx, args[0])
			if err != nil {
				return err
			}
			return report(dropped, func(w io.Writer) { fmt.Fprintf(w, "dropped %s\n", args[0]) })
		}),
	})
}
