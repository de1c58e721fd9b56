package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var into string
	cmd := &cobra.Command{
		Use:   "undrop NAME",
		Short: "Bring a recording back from the trash",
		Long: `Bring every version of a recording back from the trash, or with NAME@VERSION one.
chirpdb list --trash shows what is there.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			var back client.Dropped
			var err error
			if into == "" {
				back, err = c.Undrop(ctx, args[0])
			} else {
				back, err = c.UndropInto(ctx, args[0], into)
			}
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
	cmd.Flags().StringVar(&into, "into", "", "copy its newest version to this new `name`, if its own has been taken")
	root.AddCommand(cmd)
}
