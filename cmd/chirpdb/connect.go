package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
)

// connect opens the client that --cluster and --via describe.
func connect() (*client.Client, error) {
	if global.cluster == "" {
		return nil, errs.Invalid.Errorf("no cluster was named: give --cluster DIRECTORY, or set CHIRPDB_CLUSTER")
	}
	return client.Open(global.cluster, global.via...)
}

// connected makes the RunE of a command that is a client.
func connected(run func(ctx context.Context, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd.Context(), c, args)
	}
}
