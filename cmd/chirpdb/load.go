package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var options client.LoadOptions
	cmd := &cobra.Command{
		Use:   "load [NAME] FILE",
		Short: "Store a dump",
		Long: `Store what dump wrote, under NAME or else the name that it had. - reads standard input.
The version is as private as it was. It keeps its owner if an administrator loads it, and is otherwise yours.
An administrator must give --owner for another cluster's private dump.
A dump that is cut short or damaged stores nothing.

A .join file, which dump writes beside the dumps of a join's members, makes that join again. A member that
is not stored yet is loaded too, as NAME.vVERSION.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) (err error) {
			in, path := os.Stdin, args[len(args)-1]
			if len(args) == 2 {
				options.Name = args[0]
			}
			if isJoinFile(path) {
				info, err := loadJoin(ctx, c, path, options)
				if err != nil {
					return err
				}
				return report(info, func(w io.Writer) {
					fmt.Fprintf(w, "%s: a join of %d members, which belongs to %s and is %s\n", info.Ref(), len(info.Members), info.Owner, info.Access)
				})
			}
			if path != "-" {
				if in, err = os.Open(path); err != nil {
					return errs.Invalid.Errorf("%w: name a dump, or - for standard input", err)
				}
				defer in.Close()
			}
			began, bar := time.Now(), newProgress("load "+path)
			info, err := c.Load(ctx, disk.PipeReader(in), options, bar.Set)
			if bar.Close(); err != nil {
				return err
			}
			return report(info, func(w io.Writer) {
				fmt.Fprintf(w, "%s: %s, %s, in %.2f s\n", info.Ref(), shapeText(info.Meta), sizeText(info.Bytes), time.Since(began).Seconds())
				fmt.Fprintf(w, "It belongs to %s and is %s, with checksum %s.\n", info.Owner, info.Access, info.Checksum)
			})
		}),
	}
	cmd.Flags().StringVar(&options.Owner, "owner", "", "the `user` who is to own it; another than you needs an administrator")
	distributionFlags(cmd.Flags(), &options.Distribution)
	root.AddCommand(cmd)
}
