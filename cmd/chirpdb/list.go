package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() { root.AddCommand(listCommand()) }

func listCommand() *cobra.Command {
	var request client.ListRequest
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List signals",
		Args:  cobra.MaximumNArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if len(args) > 0 {
				request.Prefix = args[0]
			}
			list := api.SignalList{Signals: []client.Signal{}}
			for s, err := range c.List(ctx, request) {
				if err != nil {
					return err
				}
				list.Signals = append(list.Signals, s)
			}
			return report(list, func(w io.Writer) {
				header := "NAME\tVERSION\tKIND\tSAMPLES\tCHAN\tPOL\tSIZE\tOWNER"
				if request.Trash {
					header += "\tKEPT UNTIL"
				}
				fmt.Fprintln(w, header)
				for _, s := range list.Signals {
					version := fmt.Sprint(s.Version)
					if s.Open {
						version += " (open)"
					}
					fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s", s.Name, version, s.Kind, s.Samples, s.NChan, s.NPol, sizeText(s.Bytes), s.Owner)
					if request.Trash {
						fmt.Fprint(w, "\t", s.Expires.Format(time.RFC3339))
					}
					fmt.Fprintln(w)
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&request.Versions, "versions", false, "list every version, not only the latest")
	cmd.Flags().BoolVar(&request.Trash, "trash", false, "list the dropped recordings that undrop can bring back")
	return cmd
}
