package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var freeSpare bool
	cmd := &cobra.Command{
		Use:   "seal NAME...",
		Short: "Seal recordings into stripes now, and wait until those are proven",
		Long: `Seal recordings into stripes now, and wait until those are proven.
A sealed recording survives any three lost nodes, or two on 8 to 13 nodes.
Its old copies are kept as a spare for a week. Reads and jobs go on meanwhile.`,
		Args: cobra.MinimumNArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, names []string) (failures error) {
			var all []client.Sealed
			for _, name := range names {
				sealed, err := c.Seal(ctx, client.SealRequest{Signal: name, FreeSpare: freeSpare})
				if failures = errors.Join(failures, err); err == nil {
					all = append(all, sealed)
				} else if ctx.Err() != nil {
					break
				}
			}
			if len(all) == 0 {
				return failures
			}
			return errors.Join(failures, report(map[string]any{"sealed": all}, func(w io.Writer) {
				for _, s := range all {
					fmt.Fprintln(w, s.Outcome())
				}
			}))
		}),
	}
	cmd.Flags().BoolVar(&freeSpare, "free-spare", false, "free the old copies then, and not a week later")
	root.AddCommand(cmd)
}
