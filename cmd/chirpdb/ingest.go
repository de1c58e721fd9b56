package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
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
	var pipe client.Pipe
	cmd := &cobra.Command{
		Use:   "ingest NAME FILE...",
		Short: "Store a recording as a signal",
		Long: `Store the files of one observation, given in any order, as a signal.
They may be PSRDADA, GUPPI RAW, VDIF or NumPy; - reads standard input.
An interrupted ingest resumes when the same command is run again. That also
restores any of its rows that the cluster has lost.

A pipe is read into a spool on this machine, where its bytes wait until the
cluster has saved them. If the command is stopped, send the rest with
chirpdb ingest NAME - </dev/null
To store a spool under any name, give its directory as the FILE.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := args[0]
			options.NeverPublic = cmd.Flags().Changed("public-from") && options.PublicFrom.IsZero()
			pipe.Credentials, pipe.Connect, pipe.Overrides, pipe.Note = global.cluster, connect, overrides, printNote
			if len(args) == 2 && client.IsSpool(args[1]) {
				return showIngest(name, 0, options, func(o client.IngestOptions) (client.SignalInfo, []string, error) {
					info, err := pipe.Salvage(cmd.Context(), name, args[1], o)
					return info, nil, err
				})
			}
			var err error
			if pipe.File, err = openPipe(args[1:]); err != nil {
				return err
			} else if pipe.File == nil {
				return connected(func(ctx context.Context, c *client.Client, args []string) error {
					return ingestFiles(ctx, c, args, overrides, options)
				})(cmd, args)
			}
			return ingestPipe(cmd.Context(), pipe, name, options)
		},
	}
	overrides.Flags(cmd.Flags())
	cmd.Flags().Var(headerFlag(&overrides.Header), "header", "set header `keys`, as in SOURCE=B1937+21,TELESCOPE=GBT")
	distributionFlags(cmd.Flags(), &options.Distribution)
	cmd.Flags().Var((*nonEmpty)(&options.Project), "project", "let only the owner, this `project`'s members and administrators read the samples")
	dateFlag(cmd.Flags(), &options.PublicFrom)
	cmd.Flags().StringVar(&options.Owner, "owner", "", "store it as this `user`'s; only an administrator may")
	cmd.Flags().BoolVar(&options.Append, "append", false, "make a new version, with these samples after the latest one's, and a gap if they start later")
	cmd.Flags().StringVar(&pipe.SpoolDir, "spool", "", "the `directory` where a pipe's bytes wait (default ~/.local/state/chirpdb/spool)")
	cmd.Flags().Var((*sizeFlag)(&pipe.SpoolBytes), "spool-size", "how many of them may wait (default: half of that disk's free room)")
	cmd.Flags().BoolVar(&pipe.UnknownOrigin, "unknown-origin", false, "the pipe's samples may have been made from private ones, as Python's arrays may")
	cmd.Flags().Lookup("unknown-origin").Hidden = true
	return cmd
}

func ingestPipe(ctx context.Context, pipe client.Pipe, name string, options client.IngestOptions) error {
	global.tookPipe = true
	outliveLog()
	var failure error
	unshown := showIngest(name, 0, options, func(o client.IngestOptions) (info client.SignalInfo, _ []string, _ error) {
		info, failure = pipe.Ingest(ctx, name, o)
		return info, nil, failure
	})
	if errors.Is(unshown, syscall.EPIPE) || errors.Is(unshown, syscall.EIO) { // the scan is saved, though nobody is left to hear it
		return failure
	}
	return unshown
}

// openPipe returns the one input if it can't be read twice, and otherwise nil.
func openPipe(paths []string) (*os.File, error) {
	if len(paths) > 1 {
		if i := slices.IndexFunc(paths, isRecordersPipe); i >= 0 { // which must not be opened, and then closed on its writer
			return nil, errs.Invalid.Errorf("%s: a pipe must be the only input; add further data with --append", paths[i])
		}
		return nil, nil
	}
	if paths[0] == "-" {
		if info, err := os.Stdin.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			return nil, nil
		}
		return os.Stdin, nil
	}
	if info, _ := os.Stat(paths[0]); info == nil || info.Mode().IsRegular() || info.IsDir() {
		return nil, nil
	}
	return os.Open(paths[0])
}

func ingestFiles(ctx context.Context, c *client.Client, args []string, overrides client.Overrides, options client.IngestOptions) error {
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
	return showIngest(args[0], recording.Meta.Samples, options, func(o client.IngestOptions) (client.SignalInfo, []string, error) {
		info, err := c.Ingest(ctx, args[0], client.FromRecording(recording), o)
		return info, recording.Notes(), err
	})
}

func printNote(note string) { fmt.Fprintln(os.Stderr, "note:", note) }

// forgotName reports whether the arguments look like those of `ingest *.dada`.
func forgotName(args []string) bool {
	first, err := os.Stat(args[0])
	if err != nil || !first.Mode().IsRegular() || filepath.Ext(args[0]) != filepath.Ext(args[1]) {
		return false
	}
	return !slices.ContainsFunc(args[1:], func(path string) bool { return filepath.Base(path) == args[0] })
}

// showIngest runs an ingest of some samples, or 0 if they are not known, and prints its progress, its notes and its result.
func showIngest(name string, samples int64, options client.IngestOptions, run func(client.IngestOptions) (client.SignalInfo, []string, error)) error {
	began := time.Now()
	bar := newProgress("ingest " + name)
	var saved, sent int64
	var healed bool
	options.Saved = func(b client.Batch) {
		if saved += b.To - b.From; !b.Earlier {
			sent += b.To - b.From
		}
		healed = healed || b.Again
		bar.Set(saved, samples)
	}
	info, notes, err := run(options)
	bar.Close()
	for _, note := range notes {
		printNote(note)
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
