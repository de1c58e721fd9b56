package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func init() { root.AddCommand(ingestCommand()) }

func ingestCommand() *cobra.Command {
	var overrides client.Overrides
	var options client.IngestOptions
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:   "ingest NAME FILE...",
		Short: "Store a recording as a signal",
		Long: `Store the files of one observation, given in any order, as a signal.
They may be PSRDADA, GUPPI RAW, VDIF or NumPy; - reads standard input.
An interrupted ingest resumes when the same command is run again. That also
restores any of its rows that the cluster has lost.`,
		Args: cobra.MinimumNArgs(2),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if err := signal.CheckName(args[0]); err != nil {
				return err
			}
			if forgotName(args) && !options.Append {
				return errs.Invalid.Errorf("%s is a file, but the first argument is the signal's name, so its samples would be left out: put a NAME before the files", args[0])
			}
			recording, err := client.OpenRecording(args[1:], overrides)
			if err != nil {
				return err
			}
			defer recording.Close()
			options.NeverPublic = cmd.Flags().Changed("public-from") && options.PublicFrom.IsZero()
			return ingest(ctx, c, args[0], recording, options)
		}),
	}
	overrides.Flags(cmd.Flags())
	cmd.Flags().Var(headerFlag(&overrides.Header), "header", "set header `keys`, as in SOURCE=B1937+21,TELESCOPE=GBT")
	distributionFlags(cmd.Flags(), &options.Distribution)
	cmd.Flags().Var((*nonEmpty)(&options.Project), "project", "let only the owner, this `project`'s members and administrators read the samples")
	dateFlag(cmd.Flags(), &options.PublicFrom)
	cmd.Flags().StringVar(&options.Owner, "owner", "", "store it as this `user`'s; only an administrator may")
	cmd.Flags().BoolVar(&options.Append, "append", false, "make a new version, with these samples after the latest one's, and a gap if they start later")
	return cmd
}

// forgotName reports whether the arguments look like those of `ingest *.dada`.
func forgotName(args []string) bool {
	first, err := os.Stat(args[0])
	if err != nil || !first.Mode().IsRegular() || filepath.Ext(args[0]) != filepath.Ext(args[1]) {
		return false
	}
	return !slices.ContainsFunc(args[1:], func(path string) bool { return filepath.Base(path) == args[0] })
}

func ingest(ctx context.Context, c *client.Client, name string, recording *client.Recording, options client.IngestOptions) error {
	began := time.Now()
	bar := newProgress("ingest " + name)
	var saved, sent int64
	var healed bool
	options.Saved = func(b client.Batch) {
		if saved += b.To - b.From; !b.Earlier {
			sent += b.To - b.From
		}
		healed = healed || b.Again
		bar.Set(saved, recording.Meta.Samples)
	}
	info, err := c.Ingest(ctx, name, client.FromRecording(recording), options)
	bar.Close()
	for _, note := range recording.Notes() {
		fmt.Fprintln(os.Stderr, "note:", note)
	}
	if err != nil {
		return err
	}
	took := time.Since(began).Seconds()
	return report(struct {
		client.SignalInfo
		Sent    int64   `json:"samples_sent"`
		Seconds float64 `json:"seconds"`
	}{info, sent, took}, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s, %s, in %.2f s\n", info.Ref(), shapeText(info.Meta), sizeText(info.Bytes), took)
		switch {
		case healed:
			fmt.Fprintln(w, "Rows that had been lost are stored again.")
		case sent == 0:
			fmt.Fprintln(w, "All of it had been saved before.")
		case sent < saved:
			fmt.Fprintf(w, "Resumed: %d samples had been saved before.\n", saved-sent)
		}
		if info.GapSamples > 0 {
			fmt.Fprintf(w, "Gaps: %s\n", gapsText(info))
		}
	})
}
