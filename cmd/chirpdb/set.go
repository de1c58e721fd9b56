package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var owner string
	var access client.Access
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Change a signal's owner, project or date of becoming public",
		Long: `Change the owner, the project or the date of all of a signal's versions.
What is not given stays as it is. Every result that was made from the signal
follows the change, even if the signal is in the trash or has been deleted.
Once another signal has taken its name, give the ID that info shows.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.RunE = connected(func(ctx context.Context, c *client.Client, args []string) error {
		r := client.SetRequest{Signal: args[0], Owner: owner}
		if cmd.Flags().Changed("project") {
			r.Project = &access.Project
		}
		if cmd.Flags().Changed("public-from") {
			r.PublicFrom = &access.PublicFrom
		}
		terms, err := c.Set(ctx, r)
		if err != nil {
			return err
		}
		return report(terms, func(w io.Writer) {
			fmt.Fprintf(w, "signal\t%s\nowner\t%s\n", terms.Name, terms.Owner)
			describeAccess(w, terms.Embargoes)
		})
	})
	cmd.Flags().StringVar(&owner, "owner", "", "give the signal to this `user`")
	cmd.Flags().StringVar(&access.Project, "project", "", "keep the samples private to this `project`, or with none make them public")
	dateFlag(cmd.Flags(), &access.PublicFrom)
	root.AddCommand(cmd)
}

func dateFlag(f *pflag.FlagSet, d *client.Date) {
	f.Var(d, "public-from", "the day in UTC, such as 2028-07-01, from which everyone may read a project's samples, or never")
}

func describeAccess(w io.Writer, embargoes []client.Embargo) {
	if len(embargoes) == 0 {
		fmt.Fprintln(w, "access\tpublic")
	}
	for _, e := range embargoes {
		fmt.Fprintf(w, "access\t%s, by the embargo on %s's %s\n", e.Access, e.Owner, e.Signal)
	}
}
