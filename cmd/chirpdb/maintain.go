package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() { clusterCommand.AddCommand(maintainCommand()) }

func maintainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintain NODE [--for 30m] [--cancel]",
		Short: "Make sure that a node is safe to stop, and rebuild nothing while it is away",
		Long: `Make sure that a node is safe to stop, and rebuild nothing while it is away.
It fails if stopping the node would put any row or the catalog out of reach. It does not stop the node.`,
		Args: cobra.ExactArgs(1),
	}
	var seconds secondsFlag
	cmd.Flags().Var(&seconds, "for", "how long from now the maintenance lasts (default 30m)")
	cancel := cmd.Flags().Bool("cancel", false, "end the maintenance")
	cmd.MarkFlagsMutuallyExclusive("for", "cancel")
	cmd.RunE = asAdministrator(func(ctx context.Context, c *client.Client, args []string) error {
		id, err := nodeNumber(args[0])
		if err != nil {
			return err
		}
		if *cancel {
			n, err := c.EndMaintenance(ctx, id)
			if err != nil {
				return err
			}
			return report(n, func(w io.Writer) { fmt.Fprintf(w, "node %d is not under maintenance\n", id) })
		}
		n, err := c.MaintainNode(ctx, id, time.Duration(min(float64(seconds), 1e9)*float64(time.Second)))
		if err != nil {
			return err
		}
		return report(n, func(w io.Writer) {
			fmt.Fprintf(w, "node %d is safe to stop, and nothing of it is rebuilt until %s\n", id, n.MaintainedUntil.Format(time.RFC3339))
		})
	})
	return cmd
}
