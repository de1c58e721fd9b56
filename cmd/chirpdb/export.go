package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func init() {
	var path string
	var part sampleRange
	cmd := &cobra.Command{
		Use:   "export NAME -o FILE",
		Short: "Write a signal, or some of its samples, to a file",
		Long: `The extension chooses the format:

  .npy   any signal, decoded, with shape (time, channel, polarisation)
  .dada  voltages, as PSRDADA
  .fil   a filterbank's total power, for SIGPROC
  .dat   a filterbank summed over the band, with an .inf, for PRESTO

The file appears whole or not at all.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.Info(ctx, args[0])
			if err != nil {
				return err
			}
			from, to, err := part.of(info.Signal)
			if err != nil {
				return err
			}
			if info.Open {
				fmt.Fprintf(os.Stderr, "%s is still being ingested; it has %d samples so far\n", info.Ref(), info.Samples)
			}
			ctx, release, err := c.Hold(ctx, info.Ref())
			if err != nil {
				return err
			}
			defer release()
			return writeFile(ctx, path, info.Meta, from, to, c.Reader(info.Signal))
		}),
	}
	outputFlag(cmd, &path, "the `file` to write")
	part.flags(cmd.Flags())
	root.AddCommand(cmd)
}

// writeFile exports with a progress bar, and reports what it wrote.
func writeFile(ctx context.Context, path string, m signal.Meta, from, to int64, read format.Source) error {
	bar := newProgress("writing " + path)
	var done atomic.Int64
	err := format.Export(ctx, path, m, from, to, func(ctx context.Context, box signal.Box, dst []byte) error {
		defer func() { bar.Set(done.Add(box.Len()), to-from) }()
		return read(ctx, box, dst)
	})
	if bar.Close(); errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s was not written: %w", path, err)
	} else if err != nil {
		return err
	}
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	return report(map[string]any{"file": path, "bytes": file.Size()}, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s (%s)\n", path, sizeText(file.Size()))
	})
}
