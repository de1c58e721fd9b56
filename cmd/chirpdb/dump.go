package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

type dumpOptions struct {
	path    string
	ifStale bool
	// find picks the versions, in place of a name.
	find client.ListRequest
}

func init() {
	var o dumpOptions
	cmd := &cobra.Command{
		Use:   "dump {NAME | CONDITIONS} -o FILE",
		Short: "Write a version as it is stored, for load to bring back",
		Long: `Write a version bit for bit, with its gaps, header, provenance, owner, project, date and checksum.
FILE may be a pipe or a device, and - is standard output. A file appears whole or not at all.
A dump is not encrypted: whoever can read it has the samples.

In FILE, {} stands for NAME@VERSION. Conditions such as --kind dump every version that they find, but for
joins and open ingests. So this keeps a copy of all recordings, however often it is run:

  chirpdb dump --kind recording -o 'DIR/{}.dump' --if-stale`,
		Args: func(_ *cobra.Command, names []string) error {
			if finds := o.find.Prefix != "" || len(o.find.Query()) > 0; len(names) > 1 || finds == (len(names) == 1) {
				return errs.Invalid.Errorf("give either one NAME, or conditions such as --kind or --prefix that find several")
			}
			return nil
		},
		RunE: connected(o.run),
	}
	outputFlag(cmd, &o.path, "the `file` to write, or - for standard output")
	cmd.Flags().BoolVar(&o.ifStale, "if-stale", false, "leave alone a file that is a whole dump of its version, with its present embargoes")
	cmd.Flags().Var((*nonEmpty)(&o.find.Prefix), "prefix", "only signals whose names start with this `text`")
	whereFlags(cmd.Flags(), &o.find.Where)
	root.AddCommand(cmd)
}

// dumped is what was done for one version.
type dumped struct {
	client.Ref
	File    string  `json:"file"`
	Bytes   counter `json:"bytes"` // that were written
	Current bool    `json:"current,omitempty"`
}

func (d dumped) describe(w io.Writer) {
	if d.Current {
		fmt.Fprintf(w, "%s has %s already\n", d.File, d.Ref)
	} else {
		fmt.Fprintf(w, "wrote %s to %s (%s)\n", d.Ref, d.File, sizeText(int64(d.Bytes)))
	}
}

func (o *dumpOptions) run(ctx context.Context, c *client.Client, args []string) error {
	if len(args) == 0 {
		return o.dumpAll(ctx, c)
	}
	info, err := c.Info(ctx, args[0])
	if err != nil {
		return err
	}
	done, err := o.dumpOne(ctx, c, &info.Signal)
	if err != nil || isStdout(done.File) {
		return err
	}
	return report(done, done.describe)
}

func (o *dumpOptions) dumpOne(ctx context.Context, c *client.Client, v *client.Signal) (done dumped, err error) {
	done.Ref, done.File = v.Ref(), strings.ReplaceAll(o.path, api.InputName, v.Ref().String())
	if o.ifStale {
		if done.Current, err = holdsDump(done.File, v, done.File != o.path); done.Current || err != nil {
			return done, err
		}
	}
	err = writeOutput(done.File, 0o666, func(w io.Writer) error {
		bar := newProgress("dump " + done.String())
		defer bar.Close()
		_, err := c.Dump(ctx, done.String(), io.MultiWriter(w, &done.Bytes), bar.Set)
		return err
	})
	return done, err
}

// counter counts the bytes that are written to it.
type counter int64

func (c *counter) Write(data []byte) (int, error) {
	*c += counter(len(data))
	return len(data), nil
}
