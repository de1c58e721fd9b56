package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "dump NAME -o FILE",
		Short: "Write a version as it is stored, for load to bring back",
		Long: `Write a version bit for bit, with its gaps, header, provenance, owner, project, date and checksum.
FILE may be a pipe or a device, and - is standard output. A file appears whole or not at all.
A dump is not encrypted: whoever can read it has the samples.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			var ref client.Ref
			var out counter
			write := func(w io.Writer) (err error) {
				bar := newProgress("dump " + args[0])
				defer bar.Close()
				ref, err = c.Dump(ctx, args[0], io.MultiWriter(w, &out), bar.Set)
				return err
			}
			if err := writeOutput(path, 0o666, write); err != nil || isStdout(path) {
				return err
			}
			return report(map[string]any{"name": ref.Name, "version": ref.Version, "file": path, "bytes": out}, func(w io.Writer) {
				fmt.Fprintf(w, "wrote %s to %s (%s)\n", ref, path, sizeText(int64(out)))
			})
		}),
	}
	outputFlag(cmd, &path, "the `file` to write, or - for standard output")
	root.AddCommand(cmd)
}

// counter counts the bytes that are written to it.
type counter int64

func (c *counter) Write(data []byte) (int, error) {
	*c += counter(len(data))
	return len(data), nil
}
