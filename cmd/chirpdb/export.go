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

type exportOptions struct {
	path, label string
	part        partFlags
	export      format.Export
	dms         []float64
}

func init() {
	var o exportOptions
	cmd := &cobra.Command{
		Use:   "export {NAME | --label LABEL} -o FILE",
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
		Args: nameUnless(&o.label),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if o.label != "" {
				return o.exportLabel(ctx, c)
			}
			return reportWritten(o.exportOne(ctx, c, args[0], o.path))
		}),
	}
	outputFlag(cmd, &o.path, "the `file` to write")
	o.part.add(cmd)
	cmd.Flags().Var((*nonEmpty)(&o.label), "label", "write each of your results with this `label`; {} in the file's name stands for its own")
	cmd.Flags().IntVar(&o.export.Bits, "bits", 0, "`bits` of a value in .fil or .sf: 32 (the default) or 8")
	cmd.Flags().StringVar(&o.export.Feeds, "feeds", "", "for four products in .ar or .sf, the `kind` of feeds if the header has no FD_POLN: linear or circular")
	cmd.Flags().IntVar(&o.export.Products, "products", 0, "1 for total power, or 4 (default: all the `products`, but total power in a 32-bit .fil)")
	cmd.Flags().Float64SliceVar(&o.dms, "dm", nil, "of a search's series, write only those at these `DMs`")
	root.AddCommand(cmd)
}

func (o *exportOptions) exportOne(ctx context.Context, c *client.Client, name, path string) (written, error) {
	info, err := c.InfoToRead(ctx, name)
	if err != nil {
		return written{}, err
	}
	toSeries := info.Kind == client.Series && strings.EqualFold(filepath.Ext(path), ".dat")
	if len(o.dms) > 0 && !toSeries {
		return written{}, errs.Invalid.Errorf("--dm chooses which of a search's series go to .dat files: leave it out")
	}
	if info.Kind == client.Pulses {
		return exportTable(ctx, c, info.Signal, &o.part, path)
	}
	s, err := o.part.of(c, info)
	if err != nil {
		return written{}, err
	}
	if info.Open {
		fmt.Fprintf(os.Stderr, "%s is still being ingested; it has %d samples so far\n", info.Ref(), info.Samples)
	}
	ctx, release, err := c.Hold(ctx, info.Ref())
	if err != nil {
		return written{}, err
	}
	defer release()
	export := o.export
	export.Meta, export.From, export.To, export.Read, export.Gaps, export.Weights = s.Meta, s.From, s.To, s.Read, s.Gaps, s.Weights
	export.Meta.Header, export.KeepsWeights, export.Striped = info.ExportedHeader(c.ClusterID()), info.KeepsWeights, info.Stride != 0
	export.Timing = func(ctx context.Context) (*client.Timing, error) { return c.Timing(ctx, info.Signal) }
	if toSeries {
		return exportSeries(ctx, info.Signal, export, o.dms, path)
	}
	return writeFile(ctx, path, export)
}

// writeFile exports with a progress bar.
func writeFile(ctx context.Context, path string, export format.Export) (written, error) {
	bar := newProgress("writing " + path)
	var done atomic.Int64
	read, total := export.Read, (export.To-export.From)*int64(export.Meta.Streams())
	export.Read = func(ctx context.Context, box signal.Box, dst []byte) error {
		defer func() { bar.Set(min(done.Add(box.Len()*int64(box.Streams)), total), total) }()
		return read(ctx, box, dst)
	}
	note, err := export.Write(ctx, path)
	if bar.Close(); errors.Is(err, context.Canceled) {
		return written{}, fmt.Errorf("%s was not written: %w", path, err)
	} else if err != nil {
		return written{}, err
	}
	return writtenFile(path, note)
}

// written is what an export made: one file, or several of a search's series.
type written struct {
	File  string   `json:"file,omitempty"`
	Bytes int64    `json:"bytes,omitempty"`
	Note  string   `json:"note,omitempty"`
	Files []string `json:"files,omitempty"`
}

func writtenFile(path, note string) (written, error) {
	file, err := os.Stat(path)
	if err != nil {
		return written{}, err
	}
	if note != "" {
		fmt.Fprintln(os.Stderr, "note:", note)
	}
	return written{File: path, Bytes: file.Size(), Note: note}, nil
}

func (made written) describe(w io.Writer) {
	if n := len(made.Files); n > 0 {
		fmt.Fprintf(w, "wrote %d series, from %s to %s\n", n, made.Files[0], made.Files[n-1])
	} else {
		fmt.Fprintf(w, "wrote %s (%s)\n", made.File, sizeText(made.Bytes))
	}
}

func reportWritten(made written, err error) error {
	if err != nil {
		return err
	}
	return report(made, made.describe)
}
