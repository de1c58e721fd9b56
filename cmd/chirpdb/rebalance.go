package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() { clusterCommand.AddCommand(rebalanceCommand()) }

func rebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance [--detach] [--cancel]",
		Short: "Even out every disk, moving as little as will do",
		Long: `Even out every disk, moving as little as will do. Users' work goes first.
The cluster goes on with it if this command or any node stops. Run it again to watch.`,
		Args: cobra.NoArgs,
	}
	detach := cmd.Flags().Bool("detach", false, "start it, or say how far it has come, and do not wait")
	cancel := cmd.Flags().Bool("cancel", false, "begin no further moves")
	cmd.MarkFlagsMutuallyExclusive("detach", "cancel")
	cmd.RunE = asAdministrator(func(ctx context.Context, c *client.Client, _ []string) error {
		change := c.StartRebalance
		if *cancel {
			change = c.CancelRebalance
		}
		state, err := change(ctx)
		if err == nil && !*cancel && !*detach {
			state, err = watchRebalance(ctx, c)
		}
		if err != nil {
			return err
		}
		return report(state, func(w io.Writer) {
			switch moved := sizeText(state.MovedBytes); {
			case state.Waiting != "":
				fmt.Fprintf(w, "rebalancing: %s moved, and waiting, as %s\n", moved, state.Waiting)
			case state.Running && state.MovedBytes+state.LeftBytes == 0:
				fmt.Fprintln(w, "rebalancing: the moves are being planned")
			case state.Running:
				fmt.Fprintf(w, "rebalancing: %s moved and %s to go\n", moved, sizeText(state.LeftBytes))
			case *cancel:
				fmt.Fprintln(w, "no rebalance is running")
			default:
				fmt.Fprintf(w, "moved %s; the nodes are within %.1f%% of each other\n", moved, 100*state.Spread)
				if state.Spread > 0.04 {
					fmt.Fprintln(w, "the rest can't be split further: single pieces, and rows confined by --on-segments")
				}
			}
		})
	})
	return cmd
}

func watchRebalance(ctx context.Context, c *client.Client) (client.Rebalancing, error) {
	bar, said := newProgress("rebalance"), ""
	defer bar.Close()
	state, err := c.AwaitRebalance(ctx, func(state client.Rebalancing) {
		if state.Waiting != said && state.Waiting != "" {
			fmt.Fprintln(os.Stderr, "waiting:", state.Waiting)
		}
		said = state.Waiting
		bar.Set(state.MovedBytes, state.MovedBytes+state.LeftBytes)
	})
	if ctx.Err() != nil {
		fmt.Fprintln(os.Stderr, "The rebalance goes on: `chirpdb cluster rebalance --cancel` stops it.")
	}
	return state, err
}
