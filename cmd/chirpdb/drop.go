package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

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
		Args: func(cmd *cobra.Command, args []string) error {
			if label != "" {
				return cobra.ExactArgs(0)(cmd, args)
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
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

// dropLabel removes the user's versions that have a label. Those are results, and never recordings.
func dropLabel(ctx context.Context, c *client.Client, label string) error {
	active, err := c.Jobs(ctx, client.JobFilter{User: c.User(), Label: label, Active: true})
	if err != nil {
		return err
	} else if len(active) > 0 {
		return errs.Conflict.Errorf("%d jobs with this label have not ended, so nothing is dropped: %s", len(active), seeLabel(active[0]))
	}
	results, err := listAll(ctx, c, client.ListRequest{Versions: true, Where: client.Where{Label: label, Owner: c.User()}})
	if err != nil || len(results) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results with the label %q", c.User(), label))
	}
	const atOnce = 8 // each drop mostly waits for the catalog's disks
	refs := make([]client.Ref, len(results))
	byName := map[string][]client.Ref{} // drops of one name would conflict
	for i, result := range results {
		refs[i], byName[result.Name] = result.Ref(), append(byName[result.Name], result.Ref())
	}
	drops, ctx := errgroup.WithContext(ctx)
	drops.SetLimit(atOnce)
	for _, versions := range byName {
		drops.Go(func() error {
			for _, ref := range versions {
				if _, err := c.Drop(ctx, ref.String()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := drops.Wait(); err != nil {
		return fmt.Errorf("some of the results remain: %w", err)
	}
	return report(map[string]any{"dropped": refs}, func(w io.Writer) { fmt.Fprintf(w, "dropped %d results\n", len(refs)) })
}
