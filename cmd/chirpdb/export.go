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
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

func init() {
	var path string
	var part partFlags
	cmd := &cobra.Command{
		Use:   "export NAME -o FILE",
		Short: "Write a signal, or a part of it, to a file",
		Long: `The extension chooses the format:

  .npy   any signal, decoded, with shape (time, channel, polarisation)
  .dada  voltages, as PSRDADA
  .fil   a filterbank's total power, for SIGPROC
  .dat   a filterbank summed over the band, with an .inf, for PRESTO

In .fil and .dat, gaps are filled with the local mean. The weights of a filterbank
or profile go beside its .npy, in NAME.weights.npy. The file appears whole or not at all.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.Info(ctx, args[0])
			if err != nil {
				return err
			}
			s, err := part.of(c, info)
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
			return writeFile(ctx, path, s.Meta, s.From, s.To, s.Read, s.Gaps, s.Weights)
		}),
	}
	outputFlag(cmd, &path, "the `file` to write")
	part.add(cmd)
	root.AddCommand(cmd)
}

// writeFile exports with a progress bar, and reports what it wrote.
func writeFile(ctx context.Context, path string, m signal.Meta, from, to int64, read format.Source, gaps signal.GapReader, weights weight.Reader) error {
	bar := newProgress("writing " + path)
	var done atomic.Int64
	note, err := format.ExportValid(ctx, path, m, from, to, func(ctx context.Context, box signal.Box, dst []byte) error {
		defer func() { bar.Set(min(done.Add(box.Len()), to-from), to-from) }()
		return read(ctx, box, dst)
	}, gaps, weights)
	if bar.Close(); errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s was not written: %w", path, err)
	} else if err != nil {
		return err
	}
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	wrote := map[string]any{"file": path, "bytes": file.Size()}
	if note != "" {
		wrote["note"] = note
		fmt.Fprintln(os.Stderr, "note:", note)
	}
	return report(wrote, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s (%s)\n", path, sizeText(file.Size()))
	})
}
