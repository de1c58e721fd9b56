package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var discard bool
	cmd := &cobra.Command{
		Use:   "close NAME",
		Short: "End an interrupted ingest, so that jobs can use what was saved",
		Long: `End an open ingest, so that jobs can use it. Every saved batch is kept, and those
that are missing between them become gaps. If you still have the source, run the
same ingest again instead: a closed one takes no more.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			end := c.CloseIngest
			if discard {
				end = c.CloseIngestAndDiscard
			}
			closed, err := end(ctx, args[0])
			if err != nil {
				return err
			}
			return report(closed, func(w io.Writer) {
				fmt.Fprintf(w, "%s is closed: %s, %s\n", closed.Ref(), shapeText(closed.Meta), sizeText(closed.Bytes))
				if closed.Missing > 0 {
					fmt.Fprintf(w, "%d of the samples never came, and are gaps.\n", closed.Missing)
				}
				if closed.Discarded > 0 {
					fmt.Fprintf(w, "%d samples beyond a missing batch were discarded.\n", closed.Discarded)
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&discard, "discard", false, "end at the first missing batch, and delete for good those saved beyond it")
	cmd.Flags().Bool("gaps", false, "keep every saved batch, which is the default")
	cmd.MarkFlagsMutuallyExclusive("discard", "gaps")
	root.AddCommand(cmd)
}
