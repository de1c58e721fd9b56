package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var samples int64
	cmd := &cobra.Command{
		Use:   "ingest",
		Short: "Time the ingest of one 8-bit recording, then check and drop it",
		Args:  cobra.NoArgs,
		RunE: benchmarking(func(ctx context.Context, c *client.Client) error {
			began := time.Now()
			stored, err := bench.Observation{Samples: samples, Seed: rand.Uint64()}.Ingest(ctx, c, nil)
			if err != nil {
				return err
			}
			seconds := time.Since(began).Seconds()
			if _, err := c.Check(ctx, stored.Name); err != nil {
				return err
			}
			if err := stored.Drop(ctx, c); err != nil {
				return err
			}
			return report(map[string]any{"bytes": stored.Bytes, "seconds": seconds}, func(w io.Writer) {
				fmt.Fprintf(w, "%d bytes in %.2f s, %.0f MB/s\n", stored.Bytes, seconds, float64(stored.Bytes)/seconds/1e6)
			})
		}),
	}
	cmd.Flags().Int64Var(&samples, "samples", 1<<30, "samples of two bytes")
	benchCommand.AddCommand(cmd)
}
