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
		Use:   "undrop NAME",
		Short: "Bring a recording back from the trash",
		Long: `Bring every version of a recording back from the trash, or with NAME@VERSION one.
chirpdb list --trash shows what is there.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			back, err := c.Undrop(ctx, args[0])
			if err != nil {
				return err
			}
			return report(back, func(w io.Writer) {
				for _, version := range back.Versions {
					fmt.Fprintf(w, "%s@%d is back\n", back.Name, version)
				}
			})
		}),
	}
	root.AddCommand(cmd)
}
