package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() {
	var owner string
	var access client.Access
	var keep keepFlag
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Change a signal's owner, project, date of becoming public or expiry",
		Long: `Change the owner, the project or the date of all of a signal's versions.
What is not given stays as it is. Every result that was made from the signal
follows the change, even if the signal is in the trash or has been deleted.
Once another signal has taken its name, give the ID that info shows.

--keep counts from now, for the versions that NAME has now, or only for NAME@VERSION.
An expired recording goes to the trash, and an expired result is deleted.
Neither expires while a job or a join needs it.`,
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
		if cmd.Flags().Changed("keep") {
			r.Keep = (*float64)(&keep.secondsFlag)
		}
		terms, err := c.Set(ctx, r)
		if err != nil {
			return err
		}
		return report(terms, func(w io.Writer) {
			fmt.Fprintf(w, "signal\t%s\nowner\t%s\n", terms.Name, terms.Owner)
			describeAccess(w, terms.Embargoes)
			if r.Keep != nil {
				fmt.Fprintf(w, "expiry\t%s\n", terms.Lifetime())
			}
		})
	})
	cmd.Flags().StringVar(&owner, "owner", "", "give the signal to this `user`")
	cmd.Flags().StringVar(&access.Project, "project", "", "keep the samples private to this `project`, or with none make them public")
	dateFlag(cmd.Flags(), &access.PublicFrom)
	cmd.Flags().Var(&keep, "keep", "have it expire after this `duration`, such as 90d, or keep it forever")
	root.AddCommand(cmd)
}

// keepFlag is a duration, or the word for one of 0.
type keepFlag struct{ secondsFlag }

func (k *keepFlag) Set(text string) error {
	if text == api.Forever {
		k.secondsFlag = 0
	} else if err := k.secondsFlag.Set(text); err != nil {
		return fmt.Errorf("%w, or %s", err, api.Forever)
	}
	return nil
}

func dateFlag(f *pflag.FlagSet, d *client.Date) {
	f.Var(d, "public-from", "the day in UTC, such as 2028-07-01, from which everyone may read a project's samples, or never")
}

func describeAccess(w io.Writer, embargoes []client.Embargo) {
	if len(embargoes) == 0 {
		fmt.Fprintln(w, "access\tpublic")
	}
	for _, e := range embargoes {
		fmt.Fprintf(w, "access\t%s, by the embargo on %s's %s\n", e.Access, cmp.Or(e.Owner, "an unknown owner"), e.Signal)
	}
}
