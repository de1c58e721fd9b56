package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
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
open ingests. For a join they dump its members, even those in the trash. So this keeps a copy of all
recordings, however often it is run:

  chirpdb dump --kind recording -o 'DIR/{}.dump' --if-stale

A recording's dump with the highest number is then its latest version: one that has been undone gets .undone
after its name. With --if-stale, each run rereads a share of the folder, and any file that has changed.`,
		Args: func(_ *cobra.Command, names []string) error {
			if finds := o.find.Prefix != "" || len(o.find.Query()) > 0; len(names) > 1 || finds == (len(names) == 1) {
				return errs.Invalid.Errorf("give either one NAME, or conditions such as --kind or --prefix that find several")
			}
			return nil
		},
		RunE: connected(o.run),
	}
	outputFlag(cmd, &o.path, "the `file` to write, or - for standard output")
	cmd.Flags().BoolVar(&o.ifStale, "if-stale", false, "leave alone a file that is a sound dump of its version, with its present owner and embargoes")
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
	var files []dumpFile
	if strings.Contains(o.path, api.InputName) {
		files = o.listFiles(true) // before the versions, as in dumpAll
	}
	info, err := c.InfoToRead(ctx, args[0])
	if err != nil {
		return err
	}
	done := dumped{Ref: info.Ref(), File: o.pathOf(info.Ref())}
	if o.ifStale {
		done.Current, err = holdsDump(done.File, &info.Signal, done.File != o.path, dump.Verify)
	}
	if err == nil && !done.Current {
		err = done.write(ctx, c, info.Ref(), info.Signal)
	}
	if err == nil && info.Made == nil {
		err = o.setAsideUndoneOf(ctx, c, info.Name, files)
	}
	if err != nil || isStdout(done.File) {
		return err
	}
	return report(done, done.describe)
}

// setAsideUndoneOf does for one recording's files what dumpAll does for all. This may be the last run to see that name.
func (o *dumpOptions) setAsideUndoneOf(ctx context.Context, c *client.Client, name string, files []dumpFile) error {
	files = slices.DeleteFunc(files, func(file dumpFile) bool { return file.Name != name })
	if len(files) == 0 {
		return nil
	}
	versions, err := listAll(ctx, c, client.ListRequest{Name: name, Versions: true})
	if err != nil {
		return err
	}
	f := &dumpFolder{dumpOptions: o, dumpChoice: &dumpChoice{latest: map[string]int64{}}}
	for _, v := range versions {
		if !v.Open {
			f.latest[name] = v.Version
		}
	}
	f.setAsideUndone(files)
	return errors.Join(f.failures...)
}

func (o *dumpOptions) pathOf(ref client.Ref) string {
	return strings.ReplaceAll(o.path, api.InputName, ref.String())
}

// write dumps a version to d.File. listed is that version, or a join that reads it.
func (d *dumped) write(ctx context.Context, c *client.Client, listed client.Ref, v client.Signal) error {
	return writeOutput(d.File, 0o666, func(w io.Writer) error {
		bar := newProgress("dump " + d.String())
		defer bar.Close()
		return c.DumpMember(ctx, listed, v, io.MultiWriter(w, &d.Bytes), bar.Set)
	})
}

// dumpCheck is dump.Skim or dump.Verify.
type dumpCheck func(file io.ReaderAt, size int64) (*dump.Head, error)

// checkFile makes a check of a plain file.
func checkFile(path string, check dumpCheck) (*dump.Head, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return check(file, stat.Size())
}

// holdsDump reports whether a file passes a check as the dump of a version, and would load with the owner and the embargoes that it has now.
// If the file is named for the version, it refuses to give up the dump of another, which may be that one's only copy.
func holdsDump(path string, v *client.Signal, namedForIt bool, check dumpCheck) (bool, error) {
	stat, err := os.Stat(path)
	if isStdout(path) || err == nil && !stat.Mode().IsRegular() {
		return false, errs.Invalid.Errorf("--if-stale must read what %s has, which is not a plain file: name one, or leave the option out", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	head, flaw := checkFile(path, check)
	if flaw != nil && !errors.Is(flaw, errs.Invalid) {
		return false, flaw
	} else if head == nil {
		return false, nil
	}
	had := &head.Signal
	same := had.Ref() == v.Ref() && had.Checksum == v.Checksum && had.Created.Equal(v.Created)
	if !same && namedForIt {
		return false, errs.Exists.Errorf("%s is the dump of another version (%s, made at %s), and is kept: move it away, or use a folder for each cluster",
			path, had.Ref(), timeText(had.Created))
	}
	if same && flaw != nil {
		fmt.Fprintf(os.Stderr, "note: %s is damaged or cut short, and is written again\n", path)
	}
	samePlace := had.Extracted == nil || v.Extracted == nil || math.Abs(had.Extracted.RecordingStart.Sub(v.Extracted.RecordingStart)) < 1e-9
	return same && flaw == nil && samePlace && had.Owner == v.Owner && slices.EqualFunc(had.Embargoes, v.Embargoes, func(a, b api.Embargo) bool {
		return a.Owner == b.Owner && a.Project == b.Project && a.PublicFrom.Equal(b.PublicFrom.Time)
	}), nil
}

// counter counts the bytes that are written to it.
type counter int64

func (c *counter) Write(data []byte) (int, error) {
	*c += counter(len(data))
	return len(data), nil
}
