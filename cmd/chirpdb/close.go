package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "close NAME",
		Short: "End an interrupted ingest, so that jobs can use what was saved",
		Long: `End an open ingest at its unbroken prefix, so that jobs can use it.
Batches that were saved beyond a missing one are discarded. If the source
is a file, running the same ingest again keeps everything.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			closed, err := c.CloseIngest(ctx, args[0])
			if err != nil {
				return err
			}
			return report(closed, func(w io.Writer) {
				fmt.Fprintf(w, "%s is closed: %s, %s\n", closed.Ref(), shapeText(closed.Meta), sizeText(closed.Bytes))
				if closed.Discarded > 0 {
					fmt.Fprintf(w, "%d samples beyond a missing batch were discarded.\n", closed.Discarded)
				}
			})
		}),
	}
	root.AddCommand(cmd)
}
