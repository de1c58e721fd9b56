package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func init() {
	var path string
	var part partFlags
	var export format.Export
	var dms []float64
	cmd := &cobra.Command{
		Use:   "export NAME -o FILE",
		Short: "Write a signal, or a part of it, to a file",
		Long: `The extension chooses the format:

  .npy   any signal, decoded, with shape (time, channel, polarisation)
  .dada  voltages, as PSRDADA
  .ar    a profile, as a PSRFITS fold archive, for PSRCHIVE
  .sf    a filterbank, as PSRFITS search mode
  .fil   a filterbank, for SIGPROC
  .dat   a filterbank summed over the band, with an .inf, for PRESTO

A search's table of pulses goes to .csv, or to PRESTO's .singlepulse. Its series go to .npy,
or to a .dat and an .inf each, named FILE_DM12.50.dat unless there is only one.

In .sf, .fil and .dat, gaps are filled with the local mean. The weights of a filterbank
or profile go beside its .npy, in NAME.weights.npy. The file appears whole or not at all.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.InfoToRead(ctx, args[0])
			if err != nil {
				return err
			}
			toSeries := info.Kind == client.Series && strings.EqualFold(filepath.Ext(path), ".dat")
			if len(dms) > 0 && !toSeries {
				return errs.Invalid.Errorf("--dm chooses which of a search's series go to .dat files: leave it out")
			}
			if info.Kind == client.Pulses {
				return exportTable(ctx, c, info.Signal, &part, path)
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
			export.Meta, export.From, export.To, export.Read, export.Gaps, export.Weights = s.Meta, s.From, s.To, s.Read, s.Gaps, s.Weights
			export.Meta.Header, export.KeepsWeights, export.Striped = info.ExportedHeader(), info.KeepsWeights, info.Stride != 0
			export.Timing = func(ctx context.Context) (*client.Timing, error) { return c.Timing(ctx, info.Signal) }
			if toSeries {
				return exportSeries(ctx, info.Signal, export, dms, path)
			}
			return writeFile(ctx, path, export)
		}),
	}
	outputFlag(cmd, &path, "the `file` to write")
	part.add(cmd)
	cmd.Flags().IntVar(&export.Bits, "bits", 0, "`bits` of a value in .fil or .sf: 32 (the default) or 8")
	cmd.Flags().IntVar(&export.Products, "products", 0, "1 for total power, or 4 (default: all the `products`, but total power in a 32-bit .fil)")
	cmd.Flags().Float64SliceVar(&dms, "dm", nil, "of a search's series, write only those at these `DMs`")
	root.AddCommand(cmd)
}

// writeFile exports with a progress bar, and reports what it wrote.
func writeFile(ctx context.Context, path string, export format.Export) error {
	bar := newProgress("writing " + path)
	var done atomic.Int64
	read, total := export.Read, (export.To-export.From)*int64(export.Meta.Streams())
	export.Read = func(ctx context.Context, box signal.Box, dst []byte) error {
		defer func() { bar.Set(min(done.Add(box.Len()*int64(box.Streams)), total), total) }()
		return read(ctx, box, dst)
	}
	note, err := export.Write(ctx, path)
	if bar.Close(); errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s was not written: %w", path, err)
	} else if err != nil {
		return err
	}
	return reportFile(path, note)
}

func reportFile(path, note string) error {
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
