package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

func init() { clusterCommand.AddCommand(maintainCommand()) }

func maintainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "maintain NODE [--for 30m] [--await-restart] [--cancel]",
		Short: "Make sure that a node is safe to stop, and rebuild nothing while it is away",
		Long: `Make sure that a node is safe to stop, and rebuild nothing while it is away.
It fails if stopping the node would put any row or the catalog out of reach. It does not stop the node.`,
		Args: cobra.ExactArgs(1),
	}
	var seconds secondsFlag
	cmd.Flags().Var(&seconds, "for", "how long from now the maintenance lasts (default 30m)")
	cancel := cmd.Flags().Bool("cancel", false, "end the maintenance")
	await := cmd.Flags().Bool("await-restart", false, "only wait until the node has stopped and is up again, and fail if its maintenance ends first")
	cmd.MarkFlagsMutuallyExclusive("for", "await-restart", "cancel")
	cmd.RunE = asAdministrator(func(ctx context.Context, c *client.Client, args []string) error {
		id, err := nodeNumber(args[0])
		if err != nil {
			return err
		}
		if *await {
			return awaitRestart(ctx, c, id)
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

func awaitRestart(ctx context.Context, c *client.Client, id int) error {
	// The node that is asked may have yet to hear of the maintenance, and any may be out of reach for a while.
	const pause, patience = time.Second / 2, 10
	for unmarked := 0; unmarked < patience; {
		nodes, err := c.Nodes(ctx)
		switch {
		case errors.Is(err, errs.Unavailable):
		case err != nil:
			return err
		case id < 0 || id >= len(nodes):
			return errs.NotFound.Errorf("there is no node %d: `chirpdb cluster status` lists the nodes", id)
		case nodes[id].Restarted:
			return report(nodes[id], func(w io.Writer) { fmt.Fprintf(w, "node %d has been restarted\n", id) })
		case nodes[id].MaintainedUntil.IsZero():
			unmarked++
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
	return errs.Conflict.Errorf("node %d is not under maintenance, or that ended before it was restarted: see `chirpdb cluster status`", id)
}
