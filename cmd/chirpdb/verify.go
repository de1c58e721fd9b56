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
		Use:   "verify NAME",
		Short: "Compare a job's result with a float64 reference worked out on this machine",
		Args:  cobra.ExactArgs(1),
		RunE:  connected(verify),
	})
}

func verify(ctx context.Context, c *client.Client, args []string) error {
	info, err := c.InfoToRead(ctx, args[0])
	if err != nil {
		return err
	}
	found, err := c.Verify(ctx, info.Signal)
	if err != nil {
		return err
	}
	err = report(struct {
		Signal  string `json:"signal"`
		Version int64  `json:"version"`
		client.Report
	}{info.Name, info.Version, found}, func(w io.Writer) {
		if info.Kind == client.Pulses {
			fmt.Fprintf(w, "%s: largest error in S/N %.2g over %d pulses (tolerance %.3g)\n", info.Ref(), found.SNRError, found.Values, found.Tolerance)
			return
		}
		fmt.Fprintf(w, "%s: relative L2 error %.2g over %d values (tolerance %g)\n", info.Ref(), found.RelL2, found.Values, found.Tolerance)
	})
	if found.Err() != nil {
		return found.Err()
	}
	return err
}
