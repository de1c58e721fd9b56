package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() { root.AddCommand(listCommand()) }

func listCommand() *cobra.Command {
	var request client.ListRequest
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List signals, or find observations by source, position, date or any header key",
		Args:  cobra.MaximumNArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if len(args) > 0 {
				request.Prefix = args[0]
			}
			signals, err := listAll(ctx, c, request)
			if err != nil {
				return err
			}
			return report(api.SignalList{Signals: signals}, func(w io.Writer) {
				header := "NAME\tVERSION\tKIND\tSAMPLES\tCHAN\tPOL\tSIZE\tOWNER\tSOURCE\tSTART\tSECONDS\tMHZ\tDM\tPROJECT"
				if request.Trash {
					header += "\tKEPT UNTIL"
				}
				fmt.Fprintln(w, header)
				for _, s := range signals {
					version := fmt.Sprint(s.Version)
					if s.Open {
						version += " (open)"
					}
					fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s", s.Name, version, s.Kind, s.Samples, s.NChan, s.NPol, sizeText(s.Bytes), s.Owner)
					dm, seconds := "-", "-"
					if !s.Withheld {
						seconds = fmt.Sprintf("%.4g", s.Seconds())
					}
					if s.Dedispersed != nil {
						dm = fmt.Sprint(s.Dedispersed.DM)
					}
					source := strings.Join(strings.FieldsFunc(s.Header["SOURCE"], unicode.IsControl), " ")
					fmt.Fprintf(w, "\t%s\t%s\t%s\t%.6g\t%s\t%s", cmp.Or(source, "-"), timeText(s.Start.UTC()), seconds, s.FreqMHz, dm, cmp.Or(s.Project, "-"))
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
	whereFlags(cmd.Flags(), &request.Where)
	return cmd
}
