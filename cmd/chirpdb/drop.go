package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var purge bool
	var label string
	cmd := &cobra.Command{
		Use:   "drop {NAME | --label LABEL}",
		Short: "Remove a signal, or with NAME@VERSION one version of it",
		Long: `Remove a signal, or with NAME@VERSION one version of it.
A recording goes to the trash for 7 days, and undrop brings it back.
A job's result is deleted at once.`,
		Args: nameUnless(&label),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if label != "" {
				return dropLabel(ctx, c, label)
			}
			drop := c.Drop
			if purge {
				drop = c.Purge
			}
			dropped, err := drop(ctx, args[0])
			if err != nil {
				return err
			}
			return report(dropped, func(w io.Writer) {
				fmt.Fprintf(w, "dropped %s\n", args[0])
				if !dropped.TrashUntil.IsZero() {
					fmt.Fprintf(w, "It is in the trash until %s: `chirpdb undrop %s` brings it back.\n", dropped.TrashUntil.Format(time.DateOnly), args[0])
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&purge, "purge", false, "delete it for good, with any of its versions that are in the trash")
	cmd.Flags().StringVar(&label, "label", "", "remove the results of all your jobs with this `label`")
	root.AddCommand(cmd)
}

func dropLabel(ctx context.Context, c *client.Client, label string) error {
	done, err := c.DropResults(ctx, label)
	if err != nil || len(done.Dropped)+len(done.Kept) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results of their own jobs with the label %q", c.User(), label))
	}
	return report(done, func(w io.Writer) {
		fmt.Fprintf(w, "dropped %d results\n", len(done.Dropped))
		for _, ref := range done.Kept {
			fmt.Fprintf(w, "%s only loses the label, since another request counts on it\n", ref)
		}
	})
}
