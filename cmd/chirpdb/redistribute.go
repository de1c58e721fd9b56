package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() { root.AddCommand(redistributeCommand()) }

func redistributeCommand() *cobra.Command {
	var request client.RedistributeRequest
	cmd := &cobra.Command{
		Use:   "redistribute NAME",
		Short: "Move a signal's rows: evenly, unless told",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			request.Signal = args[0]
			done, err := c.Redistribute(ctx, request)
			if err != nil {
				return err
			}
			return report(done, func(w io.Writer) {
				fmt.Fprintf(w, "%s: moved %s; first copies are %s\n", done.Ref(), sizeText(done.MovedBytes), spreadText(done.Segments))
			})
		}),
	}
	distributionFlags(cmd.Flags(), &request.Distribution)
	return cmd
}
